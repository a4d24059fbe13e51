package roost.meta.blocks;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import roost.consensus.Transaction;
import roost.consensus.View;
import roost.meta.tables.Table;

/**
 * The live ranges of one block, or its freed ones. Neighbours merge, so a full block has one.
 *
 * <p>Each range has its own key, so a change costs the same however fragmented the block is. The
 * key holds the end, because a forward scan from any offset then finds the range around it.
 */
final class StoredRanges {
  /** From {@code start} up to, but without, {@code end}. */
  record Range(long start, long end) {
    static Range at(View.Cursor cursor) {
      return new Range(
          ByteBuffer.wrap(cursor.value()).getLong(),
          ByteBuffer.wrap(cursor.key()).getLong(Table.SUFFIX_AT));
    }
  }

  private final Transaction store;
  private final Table table;
  private final long block;

  private StoredRanges(Transaction store, Table table, long block) {
    this.store = store;
    this.table = table;
    this.block = block;
  }

  static StoredRanges live(Transaction store, long block) {
    return new StoredRanges(store, Table.RANGES, block);
  }

  static StoredRanges freed(Transaction store, long block) {
    return new StoredRanges(store, Table.FREED, block);
  }

  boolean overlaps(long start, long end) {
    try (View.Cursor cursor = endingFrom(start + 1)) {
      Range first = next(cursor);
      return first != null && first.start < end;
    }
  }

  void clear() {
    List<byte[]> keys = new ArrayList<>();
    try (View.Cursor cursor = endingFrom(0)) {
      while (cursor.next()) {
        keys.add(cursor.key());
      }
    }
    keys.forEach(store::delete);
  }

  /** Returns false, and changes nothing, if a part of the range is there already. */
  boolean add(long start, long end) {
    Range before = null;
    Range after;
    try (View.Cursor cursor = endingFrom(start)) {
      after = next(cursor);
      if (after != null && after.end == start) {
        before = after;
        after = next(cursor);
      }
    }
    if (after != null && after.start < end) {
      return false;
    }
    if (before != null) {
      store.delete(key(before.end));
    }
    put(
        before == null ? start : before.start,
        after != null && after.start == end ? after.end : end);
    return true;
  }

  void remove(long start, long end) {
    Range around;
    try (View.Cursor cursor = endingFrom(end)) {
      around = next(cursor);
    }
    if (around == null || around.start > start) {
      throw new IllegalStateException("Bytes " + start + " to " + end + " are not live");
    }
    if (around.start < start) {
      put(around.start, start);
    }
    if (around.end > end) {
      put(end, around.end);
    } else {
      store.delete(key(end));
    }
  }

  private View.Cursor endingFrom(long offset) {
    return table.scan(store, block, bytes(offset));
  }

  private static @Nullable Range next(View.Cursor cursor) {
    return cursor.next() ? Range.at(cursor) : null;
  }

  private void put(long start, long end) {
    store.put(key(end), bytes(start));
  }

  private byte[] key(long end) {
    return table.key(block, bytes(end));
  }

  private static byte[] bytes(long offset) {
    return ByteBuffer.allocate(Long.BYTES).putLong(offset).array();
  }
}
