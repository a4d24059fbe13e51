package roost.runner.task;

import java.util.List;
import java.util.function.ToIntBiFunction;
import java.util.zip.CRC32C;
import roost.api.Bytes;
import roost.api.Partitioner;
import roost.shuffle.records.Keys;
import roost.wire.Layout;

/** Chooses each key's reducer, given the key and its encoding. For one thread at a time. */
record Partitions<K>(int count, ToIntBiFunction<K, Bytes> choice) {
  private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

  static <K> Partitions<K> of(Partitioner<K> partitioner, Layout layout) {
    int count = layout.notices();
    return new Partitions<>(
        count,
        switch (partitioner) {
          case Partitioner.ByHash<K> _ -> byHash(count);
          case Partitioner.ByRange<K> _ ->
              byRange(
                  layout.partitionKeys().stream().map(key -> Bytes.of(key.toByteArray())).toList());
          case Partitioner.Custom<K> custom ->
              (key, _) -> check(custom.choose().applyAsInt(key, count), count);
        });
  }

  int of(K key, Bytes encoded) {
    return choice.applyAsInt(key, encoded);
  }

  static int check(int partition, int count) {
    if (partition < 0 || partition >= count) {
      throw new IllegalArgumentException(
          "The job chose reducer %d, and has only 0 to %d".formatted(partition, count - 1));
    }
    return partition;
  }

  private static <K> ToIntBiFunction<K, Bytes> byHash(int count) {
    CRC32C crc = new CRC32C();
    return (_, key) -> {
      crc.reset();
      crc.update(key.array(), key.offset(), key.length());
      // A CRC is linear, so keys with a pattern would crowd into a few reducers unless it is mixed.
      long mixed = (crc.getValue() * GOLDEN_RATIO) >>> 32;
      return (int) ((mixed * count) >>> 32);
    };
  }

  /** The partition is the number of boundaries that are not above the key. */
  private static <K> ToIntBiFunction<K, Bytes> byRange(List<Bytes> boundaries) {
    if (boundaries.isEmpty()) {
      return (_, _) -> 0;
    }
    long[] prefixes = boundaries.stream().mapToLong(Keys::prefix).toArray();
    return (_, key) -> {
      long prefix = Keys.prefix(key);
      int low = countBelow(prefixes, prefix);
      if (low == prefixes.length || prefixes[low] != prefix) {
        return low;
      }
      for (int high = prefixes.length; low < high; ) {
        int middle = (low + high) >>> 1;
        if (prefixes[middle] == prefix && Keys.compare(boundaries.get(middle), key) <= 0) {
          low = middle + 1;
        } else {
          high = middle;
        }
      }
      return low;
    };
  }

  /** A binary search that compiles without branches, which random keys would mispredict. */
  private static int countBelow(long[] sorted, long value) {
    int base = 0;
    for (int size = sorted.length; size > 1; size -= size / 2) {
      base += sorted[base + size / 2 - 1] < value ? size / 2 : 0;
    }
    return base + (sorted[base] < value ? 1 : 0);
  }
}
