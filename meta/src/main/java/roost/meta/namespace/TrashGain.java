package roost.meta.namespace;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import roost.consensus.View;
import roost.meta.stored.FolderRecord;
import roost.meta.stored.Link;
import roost.meta.stored.SnapshotRecord;
import roost.meta.tables.Table;
import roost.wire.RoostException;
import roost.wire.proto.RemovedPart;
import roost.wire.proto.Totals;

/** What the expiry of removals frees: all that a sift of the {@link Attic} would not keep. */
public final class TrashGain {
  /** So that a status stays quick. */
  private static final int MOST_LOOKS_FOR_A_STATUS = 20_000;

  /** So that one purge can name them all. */
  private static final int MOST_LEAVING = 500;

  /** A file or folder, where it lies in the trash, and the removed snapshots that show it. */
  record Part(FilePath place, Link link, Set<Long> shownBy) {
    Part(FilePath place, Link link) {
      this(place, link, Set.of());
    }

    Part alsoShownBy(Collection<Long> snapshots) {
      return snapshots.isEmpty()
          ? this
          : new Part(
              place,
              link,
              Stream.concat(shownBy.stream(), snapshots.stream()).collect(Collectors.toSet()));
    }
  }

  /** The bytes, without their copies, that are freed once all these removals have expired. */
  public record Gain(long bytes, Set<RemovedPart> removals) {}

  /** Tells whether a running job may read a removal. */
  public interface Pinning {
    boolean pins(RemovedPart part) throws RoostException;
  }

  private final View view;
  private final Tree tree;

  /** By a snapshot's id, the removal with which it would go. */
  private final Map<Long, RemovedPart> leaving = new HashMap<>();

  private long looks;

  TrashGain(View view, long looks) {
    this.view = view;
    this.looks = looks;
    tree = Tree.current(view, Trash.FOLDER);
  }

  /** Counts on the snapshots in the trash to go too, unless a job pins them. */
  public static TrashGain withRemovedSnapshots(View view, Pinning jobs) throws RoostException {
    TrashGain gain = new TrashGain(view, Long.MAX_VALUE);
    for (SnapshotRecord snapshot : new Snapshots(view).all()) {
      FolderRecord top = FolderTotals.read(view, snapshot.getFolder());
      while (top.hasParent() && top.getParent() != Trash.FOLDER) {
        top = FolderTotals.read(view, top.getParent());
      }
      if (top.hasParent() && gain.leaving.size() < MOST_LEAVING) {
        RemovedPart part =
            RemovedPart.newBuilder()
                .setId(top.getRemoval())
                .setPath(gain.removal(top.getRemoval()).link.getRemoval().getPath())
                .build();
        if (!jobs.pins(part)) {
          gain.leaving.put(snapshot.getInfo().getId(), part);
        }
      }
    }
    return gain;
  }

  public Gain ofRemoval(RemovedPart whole) throws RoostException {
    return of(removal(whole.getId()), new LinkedHashSet<>(List.of(whole)));
  }

  /** For each removal in the {@link Attic} of which removed snapshots alone keep some. */
  public List<Gain> ofAttic() {
    List<Gain> gains = new ArrayList<>();
    try (Children all = tree.children(Attic.FOLDER, Tree.FIRST_NAME)) {
      for (Children.Child top = all.next(); top != null && !leaving.isEmpty(); top = all.next()) {
        Gain gain = of(top);
        if (!gain.removals.isEmpty()) {
          gains.add(gain);
        }
      }
    }
    return gains;
  }

  /** The bytes of the trash that snapshots hold, with all that there was no time to look at. */
  public static long heldBytes(View view) {
    try (View.Cursor frozen =
        view.scan(Table.FROZEN_COPIES.key(0), Table.FROZEN_COPIES.key(Long.MAX_VALUE))) {
      if (!frozen.next()) {
        return 0;
      }
    }
    TrashGain gain = new TrashGain(view, MOST_LOOKS_FOR_A_STATUS);
    long held = TrashListing.totals(view).map(Totals::getBytes).orElse(0L);
    try (Children all = gain.tree.children(Trash.FOLDER, Tree.FIRST_NAME)) {
      for (Children.Child top = all.next(); top != null && gain.looks-- > 0; top = all.next()) {
        held -= gain.of(top).bytes;
      }
    }
    return Math.max(0, held);
  }

  Part removal(long id) throws RoostException {
    return new Part(placeOf(id), tree.get(placeOf(id)));
  }

  private static FilePath placeOf(long id) {
    return new FilePath(List.of(Trash.name(id)));
  }

  private Gain of(Children.Child top) {
    return of(new Part(placeOf(Trash.id(top.name)), top.link.parse()), new LinkedHashSet<>());
  }

  private Gain of(Part removal, Set<RemovedPart> removals) {
    AtomicLong bytes = new AtomicLong();
    forEachFreed(
        removal,
        part -> {
          long size = FolderTotals.of(view, part.link).map(Totals::getBytes).orElse(0L);
          if (size > 0) {
            bytes.addAndGet(size);
            part.shownBy.stream().sorted().map(leaving::get).forEach(removals::add);
          }
        });
    return new Gain(bytes.get(), removals);
  }

  /** Visits the largest parts of which no snapshot that stays shows anything. */
  void forEachFreed(Part removal, Consumer<Part> action) {
    Deque<Part> mixed = new ArrayDeque<>();
    sort(removal, mixed, action);
    for (Part folder = mixed.poll(); folder != null; folder = mixed.poll()) {
      NavigableSet<Long> holders = FrozenLinks.holders(view, folder.link.getFolder());
      try (Children all = tree.children(folder.link.getFolder(), Tree.FIRST_NAME)) {
        for (Children.Child child = all.next(); child != null && looks-- > 0; child = all.next()) {
          Link link = child.link.parse();
          List<Long> sharing = FrozenLinks.sharing(view, holders, link);
          if (leaving.keySet().containsAll(sharing)) {
            FilePath place = folder.place.plus(List.of(new String(child.name, UTF_8)));
            sort(new Part(place, link, folder.shownBy).alsoShownBy(sharing), mixed, action);
          }
        }
      }
    }
  }

  private void sort(Part part, Deque<Part> mixed, Consumer<Part> freed) {
    if (part.link.getSnapshot() != 0) {
      return;
    }
    if (!Trails.matter(view, part.link)) {
      freed.accept(part);
    } else if (part.link.hasFolder()) {
      mixed.push(part);
    } else {
      Set<Long> holders = FrozenLinks.holders(view, FrozenLinks.identity(part.link));
      if (leaving.keySet().containsAll(holders)) {
        freed.accept(part.alsoShownBy(holders));
      }
    }
  }
}
