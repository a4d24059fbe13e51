package roost.meta.namespace;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import roost.consensus.View;
import roost.meta.stored.Link;
import roost.meta.stored.Removal;
import roost.wire.RoostException;
import roost.wire.proto.Extent;
import roost.wire.proto.Removed;
import roost.wire.proto.RemovedPage;
import roost.wire.proto.RemovedPart;
import roost.wire.proto.RemovedRequest;
import roost.wire.proto.Totals;

/** Reads the {@link Trash}. */
public final class TrashListing {
  private static final int MOST_LOOKED_AT = 10_000;
  private static final int PAGE_BYTES = 256 << 10;
  private static final int SNAPSHOTS_COUNT_SINCE_FORMAT = 8;

  private TrashListing() {}

  /** Empty until {@link FolderTotals} are complete. */
  public static Optional<Totals> totals(View view) {
    return FolderTotals.of(view, Link.newBuilder().setFolder(Trash.FOLDER).build());
  }

  /** Whether the log entry with this index has put something in the trash that is still there. */
  public static boolean has(View view, long id) {
    return Tree.current(view, Trash.FOLDER).storedChild(Trash.FOLDER, Trash.name(id)) != null;
  }

  /** What last went from the path of this part, among the removals on the page that it begins. */
  public static RemovedPart latest(View view, Actor actor, RemovedPart known)
      throws RoostException {
    RemovedRequest.Builder since =
        RemovedRequest.newBuilder().setPath(known.getPath()).setFromId(known.getId());
    boolean asListed = actor.format() >= Rights.GUESTS_SINCE_FORMAT;
    RemovedPage page = page(view, since.build());
    if (asListed) {
      page =
          seenBy(
              Rights.of(view, actor), view, page, actor.format() >= SNAPSHOTS_COUNT_SINCE_FORMAT);
    }
    return page.getRemovedList().stream()
        .filter(removed -> !(asListed && removed.getUnlisted()))
        .map(Removed::getPart)
        .filter(part -> part.getPath().equals(known.getPath()))
        .reduce(known, (_, later) -> later);
  }

  /** Visits the extents that a whole removal's expiry frees. */
  public static void forEachExtent(View view, long id, Consumer<Extent> action) throws IOException {
    TrashGain gain = new TrashGain(view, Long.MAX_VALUE);
    List<FilePath> places = new ArrayList<>();
    gain.forEachFreed(gain.removal(id), part -> places.add(part.place()));
    for (FilePath place : places) {
      Tree.current(view, Trash.FOLDER)
          .walk(place, true, (_, link) -> link.getFile().getExtentsList().forEach(action));
    }
  }

  /** The work for a page is bounded, so one may be empty though more follow. */
  public static RemovedPage page(View view, RemovedRequest request) throws RoostException {
    return page(view, request, MOST_LOOKED_AT);
  }

  /** Leaves out what she may not read. */
  public static RemovedPage page(View view, RemovedRequest request, Rights rights)
      throws RoostException {
    return seenBy(
        rights, view, request.getOnlyKey() ? keyOf(view, request) : page(view, request), true);
  }

  /** What went with one S3 key is a chain of folders, which ends in that key. */
  private static RemovedPage keyOf(View view, RemovedRequest request) throws RoostException {
    RemovedPage first = page(view, request, 1);
    if (first.getRemovedCount() == 0 || !first.getRemoved(0).getByKey()) {
      return RemovedPage.getDefaultInstance();
    }
    Removed.Builder key = first.getRemoved(0).toBuilder();
    Tree tree = Tree.current(view, Trash.FOLDER);
    Link link = tree.get(Trash.placeOf(view, key.getPart()));
    List<String> names = new ArrayList<>(FilePath.parse(key.getPart().getPath()).names());
    while (link.hasFolder()) {
      try (Children children = tree.children(link.getFolder(), Tree.FIRST_NAME)) {
        Children.Child child = children.next();
        if (child == null) {
          return RemovedPage.getDefaultInstance();
        }
        names.add(new String(child.name, UTF_8));
        link = child.link.parse();
      }
    }
    key.setFolder(false).getPartBuilder().setPath(new FilePath(names).toString());
    return RemovedPage.newBuilder().addRemoved(key).build();
  }

  /** A snapshot's files are in no totals, but it is no mere scaffolding. */
  private static RemovedPage seenBy(
      Rights rights, View view, RemovedPage all, boolean listsSnapshots) throws RoostException {
    RemovedPage.Builder visible = all.toBuilder().clearRemoved();
    for (Removed removed : all.getRemovedList()) {
      Link top =
          Tree.current(view, Trash.FOLDER)
              .get(new FilePath(List.of(Trash.name(removed.getPart().getId()))));
      List<String> names = FilePath.parse(removed.getPart().getPath()).names();
      int depth = FilePath.parse(top.getRemoval().getPath()).names().size();
      if (rights
          .reachRemoved(top, names.subList(depth, names.size()))
          .last()
          .clearance()
          .maySee()) {
        boolean unhidden = listsSnapshots && removed.getUnlisted() && holdsSnapshot(view, removed);
        visible.addRemoved(unhidden ? removed.toBuilder().clearUnlisted().build() : removed);
      }
    }
    return visible.build();
  }

  private static boolean holdsSnapshot(View view, Removed folder) throws RoostException {
    Link link = Tree.current(view, Trash.FOLDER).get(Trash.placeOf(view, folder.getPart()));
    return link.getSnapshot() != 0
        || link.getSeenIn() != 0
        || FolderTotals.read(view, link.getFolder()).getSnapshots() > 0;
  }

  public static RemovedPage page(View view, RemovedRequest request, int mostLookedAt)
      throws RoostException {
    FilePath wanted = FilePath.parse(request.getPath());
    Tree tree = Tree.current(view, Trash.FOLDER);
    RemovedPage.Builder page = RemovedPage.newBuilder();
    long clock = TrashClock.millis(view);
    int lookedAt = 0;
    long bytes = 0;
    try (Children all =
        tree.children(Trash.FOLDER, Trash.name(request.getFromId()).getBytes(UTF_8))) {
      for (Children.Child child = all.next(); child != null; child = all.next()) {
        long id = Trash.id(child.name);
        if (lookedAt++ == mostLookedAt || bytes > PAGE_BYTES) {
          return page.setNextId(id).build();
        }
        Removal removal = child.link.parse().getRemoval();
        FilePath path = FilePath.parse(removal.getPath());
        Link link = path.isAtOrBelow(wanted) ? child.link.parse() : null;
        if (wanted.isBelow(path)) {
          link = tree.find(Trash.place(id, path, wanted));
          path = wanted;
        }
        if (link != null) {
          Removed.Builder removed =
              page.addRemovedBuilder()
                  .setPart(RemovedPart.newBuilder().setId(id).setPath(path.toString()))
                  .setRemovedMillis(removal.getMillis())
                  .setAgeMillis(clock - removal.getClockMillis())
                  .setRemovedBy(removal.getBy())
                  .setByKey(removal.getByKey())
                  .setFolder(link.hasFolder());
          FolderTotals.of(view, link).ifPresent(removed::setTotals);
          removed.setUnlisted(
              removal.getUnlistedIfNoFiles()
                  && removed.hasTotals()
                  && removed.getTotals().getFiles() == 0);
          bytes += removed.build().getSerializedSize();
        }
      }
    }
    return page.build();
  }
}
