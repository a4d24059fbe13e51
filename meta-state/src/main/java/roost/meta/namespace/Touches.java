package roost.meta.namespace;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import roost.consensus.Transaction;
import roost.consensus.View;
import roost.meta.stored.ClusterRecord;
import roost.meta.tables.Table;
import roost.meta.tables.Values;

/**
 * When paths last had a change that left no new link. Hashes keep the table small, and hold no
 * purged name. So it may report a change that a path has not had, but never misses one.
 */
public final class Touches {
  public static final int SINCE_FORMAT = 6;
  public static final int MARKERS_SINCE_FORMAT = 8;

  private static final int ROWS = 1 << 16;

  /** With one, a save of many names would always meet some other path's change. */
  private static final int MOST_IN_A_ROW = 8;

  /** A row after the others, with the index of the last touch. */
  private static final byte[] LATEST_OF_ALL = Table.TOUCHED.key((long) ROWS);

  private static final int LATEST_IS_KEPT_SINCE_FORMAT = 7;

  private record Touch(int hash, long index) {
    static final int BYTES = Integer.BYTES + Long.BYTES;
  }

  private Touches() {}

  /** A touch of this concerns the name, and nothing below it. */
  public static FilePath nameAlone(FilePath path) {
    return path.plus(List.of("."));
  }

  /** A touch of this concerns only others who would mark the folder. */
  public static FilePath marker(FilePath folder) {
    return folder.plus(List.of(".."));
  }

  public static void note(Transaction store, FilePath path, long index) {
    int hash = hashesOnTheWayTo(path).getLast();
    List<Touch> row = row(store, hash);
    row.removeIf(touch -> touch.hash == hash);
    row.addFirst(new Touch(hash, index));
    if (row.size() > MOST_IN_A_ROW) {
      row.removeLast();
    }
    ByteBuffer value = ByteBuffer.allocate(row.size() * Touch.BYTES);
    row.forEach(touch -> value.putInt(touch.hash).putLong(touch.index));
    store.put(key(hash), value.array());
    if (Values.orEmpty(store, Table.CLUSTER.key(), ClusterRecord.parser()).getFormat()
        >= LATEST_IS_KEPT_SINCE_FORMAT) {
      store.put(LATEST_OF_ALL, ByteBuffer.allocate(Long.BYTES).putLong(index).array());
    }
  }

  /** Whether one of the paths, or a folder above it, has been touched after this log index. */
  public static boolean anyAfter(View view, List<FilePath> paths, long index) {
    return paths.stream()
        .flatMap(path -> hashesOnTheWayTo(path).stream())
        .distinct()
        .anyMatch(hash -> latest(view, hash) > index);
  }

  /** False if no path at all has been touched since, which spares a save a look at each name. */
  public static boolean mayHaveAnyAfter(View view, long index) {
    byte[] latest = view.get(LATEST_OF_ALL);
    if (latest != null) {
      return ByteBuffer.wrap(latest).getLong() > index;
    }
    try (View.Cursor rows = view.scan(key(0), LATEST_OF_ALL)) {
      return rows.next();
    }
  }

  private static long latest(View view, int hash) {
    List<Touch> row = row(view, hash);
    // What a full row has dropped is no newer than its last.
    long dropped = row.size() == MOST_IN_A_ROW ? row.getLast().index : 0;
    return row.stream()
        .filter(touch -> touch.hash == hash)
        .mapToLong(Touch::index)
        .findAny()
        .orElse(dropped);
  }

  /** The newest comes first. */
  private static List<Touch> row(View view, int hash) {
    List<Touch> row = new ArrayList<>();
    byte[] stored = view.get(key(hash));
    if (stored != null) {
      for (ByteBuffer rest = ByteBuffer.wrap(stored); rest.remaining() >= Touch.BYTES; ) {
        row.add(new Touch(rest.getInt(), rest.getLong()));
      }
    }
    return row;
  }

  private static byte[] key(int hash) {
    return Table.TOUCHED.key((long) Math.floorMod(hash, ROWS));
  }

  static List<Integer> hashesOnTheWayTo(FilePath path) {
    List<Integer> hashes = new ArrayList<>(List.of(0));
    CRC32C hash = new CRC32C();
    for (String name : path.names()) {
      hash.update(("/" + name).getBytes(UTF_8));
      hashes.add((int) hash.getValue());
    }
    return hashes;
  }
}
