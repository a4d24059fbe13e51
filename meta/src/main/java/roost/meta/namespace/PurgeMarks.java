package roost.meta.namespace;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import roost.consensus.Transaction;
import roost.consensus.View;
import roost.meta.stored.Link;
import roost.meta.tables.Digests;
import roost.meta.tables.Table;

/**
 * Remembers purged paths, so that an import doesn't bring them back unasked. A mark is a digest of
 * the path from the nearest folder that stayed. So it follows that folder's moves, and goes with
 * it. The view must not change meanwhile.
 */
public final class PurgeMarks {
  /** Bounds a look-up. A path that lies further below all that stays gets no mark. */
  private static final int MOST_NAMES = 16;

  /** Any others stay, and do no harm, since no folder gets that id again. */
  private static final int MOST_DROPPED = 10_000;

  private final View view;
  private final Map<Long, Boolean> markedFolders = new HashMap<>();
  private @Nullable FilePath lastParent;
  private List<Long> lastWay = List.of();

  public PurgeMarks(View view) {
    this.view = view;
  }

  public static void add(Transaction store, FilePath path) {
    if (!path.isRoot()) {
      List<Long> way = new PurgeMarks(store).foldersAbove(path);
      if (path.names().size() - way.size() < MOST_NAMES) {
        store.put(key(way, way.size() - 1, path), new byte[0]);
      }
    }
  }

  /** For a path that was stored again, and is now merely removed. */
  public static void lift(Transaction store, FilePath path) {
    PurgeMarks marks = new PurgeMarks(store);
    marks.stored(marks.foldersAbove(path), path).forEach(store::delete);
  }

  /** For a folder that is being freed. */
  static void forget(Transaction store, long folder) {
    try (View.Cursor marks = Table.PURGE_MARKS.scan(store, folder, new byte[0])) {
      for (int i = 0; i < MOST_DROPPED && marks.next(); i++) {
        store.delete(marks.key());
      }
    }
  }

  /** Whether a free path was purged, by itself or with a folder below {@code top}. */
  public boolean cover(FilePath path, FilePath top) {
    List<Long> way = foldersAbove(path);
    int first = Math.max(way.size(), top.names().size() + 1);
    return IntStream.rangeClosed(first, Math.min(path.names().size(), way.size() + MOST_NAMES))
        .anyMatch(depth -> !stored(way, path.prefix(depth)).isEmpty());
  }

  private List<byte[]> stored(List<Long> way, FilePath path) {
    return IntStream.range(Math.max(0, path.names().size() - MOST_NAMES), way.size())
        .filter(depth -> markedFolders.computeIfAbsent(way.get(depth), this::hasMarks))
        .mapToObj(depth -> key(way, depth, path))
        .filter(key -> view.get(key) != null)
        .toList();
  }

  private boolean hasMarks(long folder) {
    try (View.Cursor marks = Table.PURGE_MARKS.scan(view, folder, new byte[0])) {
      return marks.next();
    }
  }

  /** The ids of those that exist, the root first. */
  private List<Long> foldersAbove(FilePath path) {
    if (!path.parent().equals(lastParent)) {
      lastParent = path.parent();
      Stream<Long> below =
          Tree.current(view).way(lastParent).stream().filter(Link::hasFolder).map(Link::getFolder);
      lastWay = Stream.concat(Stream.of(Tree.ROOT), below).toList();
    }
    return lastWay;
  }

  private static byte[] key(List<Long> way, int depth, FilePath path) {
    String below = String.join("/", path.names().subList(depth, path.names().size()));
    return Table.PURGE_MARKS.key(way.get(depth), Digests.of(below.getBytes(UTF_8)));
  }
}
