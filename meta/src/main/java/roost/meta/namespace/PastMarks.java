package roost.meta.namespace;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import roost.consensus.Transaction;
import roost.meta.stored.Link;
import roost.meta.stored.PastPath;
import roost.meta.tables.Table;
import roost.wire.RoostException;
import roost.wire.proto.RemovedPart;

/**
 * One log entry's {@link PurgeMarks} at the {@link PastPaths} of all that a purge takes. The {@link
 * Reaper} marks those of a tree that is too large for it.
 */
public final class PastMarks {
  /** In look-ups. */
  private static final int MOST_WORK = 20_000;

  private final Transaction store;
  private final FilePath named;
  private int work;

  /** The path that the purge names may be loaded afresh as a whole, so none below it is marked. */
  public PastMarks(Transaction store, FilePath named) {
    this.store = store;
    this.named = named;
  }

  /** For what is at the named path, and is about to be purged. */
  public void addLive() {
    add(Tree.current(store).way(named), named);
  }

  /** For a part that is about to be purged. */
  public void addRemoved(RemovedPart part) throws RoostException {
    FilePath place = Trash.placeOf(store, part);
    add(Tree.current(store, Trash.folderOf(part.getId())).way(place), place);
  }

  private void add(List<Link> way, FilePath place) {
    mark(PastPaths.of(way, place), way.getLast());
    if (way.getLast().hasFolder() && !markAllBelow(way.getLast().getFolder())) {
      leaveToReaper(store, way.getLast().getFolder());
    }
  }

  private boolean markAllBelow(long top) {
    Deque<Long> left = new ArrayDeque<>(List.of(top));
    for (; !left.isEmpty(); work++) {
      try (Children children = Tree.current(store).children(left.remove(), Tree.FIRST_NAME)) {
        for (Children.Child child = children.next(); child != null; child = children.next()) {
          if (++work > MOST_WORK) {
            return false;
          }
          Link link = child.link.parse();
          mark(link.getPastPathsList(), link);
          if (link.hasFolder()) {
            left.add(link.getFolder());
          }
        }
      }
    }
    return true;
  }

  private void mark(List<PastPath> paths, Link purged) {
    for (PastPath past : paths) {
      if (past.getFolders(0) != Tree.ROOT
          || !new FilePath(past.getNamesList()).isAtOrBelow(named)) {
        work += PurgeMarks.addPast(store, past, purged);
      }
    }
  }

  private static void leaveToReaper(Transaction store, long folder) {
    store.put(Table.UNMARKED_FOLDERS.key(folder), new byte[0]);
  }

  /** Whether the entries of a folder need {@link #addLate}. */
  static boolean areDueIn(Transaction store, long folder) {
    return store.get(Table.UNMARKED_FOLDERS.key(folder)) != null;
  }

  /** For an entry that is being freed. Returns the work. */
  static int addLate(Transaction store, Link purged) {
    if (purged.hasFolder()) {
      leaveToReaper(store, purged.getFolder());
    }
    return purged.getPastPathsList().stream()
        .mapToInt(past -> PurgeMarks.addPast(store, past, purged))
        .sum();
  }

  /** For such a folder, once it is empty. */
  static void forget(Transaction store, long folder) {
    store.delete(Table.UNMARKED_FOLDERS.key(folder));
  }
}
