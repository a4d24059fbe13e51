package roost.meta.namespace;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.NavigableSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import roost.consensus.View;
import roost.meta.stored.Link;
import roost.meta.tables.Table;
import roost.wire.RoostException;
import roost.wire.proto.Totals;

/** What the expiry of removals frees: all that a sift of the {@link Attic} would not keep. */
public final class TrashGain {
  /** So that a status stays quick. */
  private static final int MOST_LOOKS_FOR_A_STATUS = 20_000;

  /** A file or folder, and where it lies in the trash. */
  record Part(FilePath place, Link link) {}

  private final View view;
  private final Tree tree;
  private long looks;

  TrashGain(View view, long looks) {
    this.view = view;
    this.looks = looks;
    tree = Tree.current(view, Trash.FOLDER);
  }

  /** Of a whole removal, without the copies. */
  public static long bytes(View view, long id) throws RoostException {
    TrashGain gain = new TrashGain(view, Long.MAX_VALUE);
    return gain.freedBytes(gain.removal(id));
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
        held -= gain.freedBytes(new Part(placeOf(Trash.id(top.name)), top.link.parse()));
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

  private long freedBytes(Part removal) {
    AtomicLong bytes = new AtomicLong();
    forEachFreed(
        removal,
        part -> bytes.addAndGet(FolderTotals.of(view, part.link).map(Totals::getBytes).orElse(0L)));
    return bytes.get();
  }

  /** Visits the largest parts of which no snapshot shows anything. */
  void forEachFreed(Part removal, Consumer<Part> action) {
    Deque<Part> mixed = new ArrayDeque<>();
    sort(removal, mixed, action);
    for (Part folder = mixed.poll(); folder != null; folder = mixed.poll()) {
      NavigableSet<Long> holders = FrozenLinks.holders(view, folder.link.getFolder());
      try (Children all = tree.children(folder.link.getFolder(), Tree.FIRST_NAME)) {
        for (Children.Child child = all.next(); child != null && looks-- > 0; child = all.next()) {
          Link link = child.link.parse();
          if (FrozenLinks.sharing(view, holders, link).isEmpty()) {
            FilePath place = folder.place.plus(List.of(new String(child.name, UTF_8)));
            sort(new Part(place, link), mixed, action);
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
    }
  }
}
