package roost.meta.namespace;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;
import roost.consensus.Transaction;
import roost.consensus.View;
import roost.meta.stored.Link;
import roost.meta.stored.PastPath;
import roost.meta.tables.Table;
import roost.meta.tables.Values;
import roost.wire.RoostException;
import roost.wire.proto.RemovedPart;

/**
 * One log entry's {@link PurgeMarks} at the {@link PastPaths} of all that a purge takes. A tree
 * that is too large for it is marked by the purge's further rounds, or else by the {@link Reaper}.
 */
public final class PastMarks {
  public static final int IN_ROUNDS_SINCE_FORMAT = 8;

  /** In look-ups. */
  private static final int MOST_WORK = 20_000;

  /** Finding the next one passes the rows that this entry has deleted. */
  private static final int WORK_FOR_A_FOLDER = 100;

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

  /** The look-ups that the last link on the way to a place takes, whatever is below it. */
  static int workFor(FilePath named, List<Link> way, FilePath place) {
    return outside(named, PastPaths.of(way, place)).stream().mapToInt(PastMarks::workFor).sum();
  }

  /** Each folder on it takes two, and a walk from there. */
  private static int workFor(PastPath past) {
    return past.getNamesCount() * (past.getNamesCount() + 5) / 2;
  }

  private void add(List<Link> way, FilePath place) {
    mark(PastPaths.of(way, place), way.getLast());
    if (way.getLast().hasFolder() && !markAllBelow(way.getLast().getFolder())) {
      leaveToReaper(way.getLast().getFolder());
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
    for (PastPath past : outside(named, paths)) {
      PurgeMarks.addPast(store, past, purged);
      work += workFor(past);
    }
  }

  private static List<PastPath> outside(FilePath named, List<PastPath> paths) {
    return paths.stream()
        .filter(
            past ->
                past.getFolders(0) != Tree.ROOT
                    || !new FilePath(past.getNamesList()).isAtOrBelow(named))
        .toList();
  }

  private void leaveToReaper(long folder) {
    store.put(
        Table.UNMARKED_FOLDERS.key(folder),
        PastPath.newBuilder().addAllNames(named.names()).build().toByteArray());
  }

  public static boolean areDue(View view) {
    try (View.Cursor rows = Table.UNMARKED_FOLDERS.scan(view)) {
      return rows.next();
    }
  }

  /** Does one entry's share of what was left to the reaper, which waits for running jobs. */
  public static void catchUp(Transaction store) {
    int work = 0;
    while (work < MOST_WORK) {
      long folder;
      PastPath due;
      try (View.Cursor rows = Table.UNMARKED_FOLDERS.scan(store)) {
        if (!rows.next()) {
          return;
        }
        folder = Table.number(rows.key());
        due = Values.parse(PastPath.parser(), rows.value());
      }
      PastMarks marks = new PastMarks(store, new FilePath(due.getNamesList()));
      marks.work = work + WORK_FOR_A_FOLDER;
      marks.continueIn(folder, due);
      work = marks.work;
    }
  }

  private void continueIn(long folder, PastPath due) {
    try (Children children = Tree.current(store).children(folder, due.getResume().toByteArray())) {
      for (Children.Child child = children.next(); child != null; child = children.next()) {
        if (++work > MOST_WORK) {
          store.put(
              Table.UNMARKED_FOLDERS.key(folder),
              due.toBuilder().setResume(ByteString.copyFrom(child.name)).build().toByteArray());
          return;
        }
        var _ = addLate(child.link.parse());
      }
    }
    forget(store, folder);
  }

  /** Null unless the entries of a folder need {@link #addLate}. */
  static @Nullable PastMarks dueIn(Transaction store, long folder) {
    PastPath named = Values.find(store, Table.UNMARKED_FOLDERS.key(folder), PastPath.parser());
    return named == null ? null : new PastMarks(store, new FilePath(named.getNamesList()));
  }

  /** For an entry that is being freed. Returns the work. */
  int addLate(Link purged) {
    if (purged.hasFolder()) {
      leaveToReaper(purged.getFolder());
    }
    int before = work;
    mark(purged.getPastPathsList(), purged);
    return work - before;
  }

  /** For such a folder, once it is empty. */
  static void forget(Transaction store, long folder) {
    store.delete(Table.UNMARKED_FOLDERS.key(folder));
  }
}
