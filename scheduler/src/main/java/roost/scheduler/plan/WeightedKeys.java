package roost.scheduler.plan;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import roost.wire.KeyRanges;
import roost.wire.proto.GenerationSummary;
import roost.wire.proto.JobSpec;
import roost.wire.proto.TaskResult;

/** Keys that each stand for some of a job's map output, and the way from them to even ranges. */
public final class WeightedKeys {
  /** All keys are held and sorted on the leader. */
  static final int MOST_KEYS = 400_000;

  /** A prefix of a key divides keys too, and keeps the job's record small. */
  private static final int MOST_KEY_BYTES = 256;

  /** Parts then differ by about 5%. See journal/parts-after-maps.md. */
  private static final int KEYS_PER_PART = 1000;

  /** Enough for the pieces of a job with one part. */
  private static final int FEWEST_KEYS = 8000;

  // Roughly what runners make of the input.
  private static final int BYTES_PER_CELL = 4 << 20;
  private static final int KEYS_PER_CELL = 16;

  /** The key's first bytes as a number settle most comparisons, which all reduces wait for. */
  private record Entry(long head, ByteString key, double weight) implements Comparable<Entry> {
    @Override
    public int compareTo(Entry other) {
      int order = Long.compareUnsigned(head, other.head);
      order =
          order != 0
              ? order
              : ByteString.unsignedLexicographicalComparator().compare(key, other.key);
      return order != 0 ? order : Double.compare(weight, other.weight);
    }
  }

  private final List<Entry> entries = new ArrayList<>();

  WeightedKeys() {}

  /**
   * The share of their cells' keys that a kept pipeline's maps should give. It is a power of two,
   * so that the keys which one night drew serve the next.
   */
  static double shareOfCellKeys(long files, long bytes, int reduces) {
    double keys = (files + (double) bytes / BYTES_PER_CELL) * KEYS_PER_CELL;
    double share =
        Math.clamp((long) KEYS_PER_PART * reduces, FEWEST_KEYS, MOST_KEYS) / Math.max(1, keys);
    return Math.scalb(1.0, Math.getExponent(share * Math.sqrt(2)));
  }

  public static WeightedKeys of(GenerationSummary maps) {
    WeightedKeys keys = new WeightedKeys();
    for (int i = 0; i < maps.getKeyWeightsCount(); i++) {
      keys.add(maps.getSampledKeys(i), (double) maps.getKeyWeights(i));
    }
    return keys;
  }

  /** Without the keys that the job's reducers don't get. */
  public static GenerationSummary within(JobSpec job, GenerationSummary all) {
    KeyRanges wanted = new KeyRanges(job);
    GenerationSummary.Builder some = all.toBuilder().clearSampledKeys().clearKeyWeights();
    for (int i = 0; i < all.getKeyWeightsCount(); i++) {
      if (wanted.contain(all.getSampledKeys(i))) {
        some.addSampledKeys(all.getSampledKeys(i)).addKeyWeights(all.getKeyWeights(i));
      }
    }
    return some.build();
  }

  /** The keys of a kept pipeline's maps. */
  public static GenerationSummary.Builder ofMaps(List<TaskResult> results) {
    GenerationSummary.Builder all = GenerationSummary.newBuilder();
    for (TaskResult map : results) {
      // Each addAll would copy the whole list.
      for (int i = 0; i < map.getKeyWeightsCount(); i++) {
        all.addSampledKeys(map.getSampledKeys(i)).addKeyWeights(map.getKeyWeights(i));
      }
    }
    return all;
  }

  void add(ByteString key, double weight) {
    entries.add(entryOf(key, weight));
  }

  private static Entry entryOf(ByteString key, double weight) {
    long head = 0;
    for (int i = 0; i < Long.BYTES; i++) {
      head = head << Byte.SIZE | (i < key.size() ? Byte.toUnsignedLong(key.byteAt(i)) : 0);
    }
    return new Entry(head, key.substring(0, Math.min(key.size(), MOST_KEY_BYTES)), weight);
  }

  /**
   * Where ranges of even weight start, from the second on. Equal ones collapse. The order in which
   * the keys were added makes no difference.
   */
  public List<ByteString> cut(int ranges) {
    Collections.sort(entries);
    double weightLeft = weight();
    List<ByteString> starts = new ArrayList<>();
    double inRange = 0;
    ByteString previous = ByteString.EMPTY;
    for (Entry each : entries) {
      int rangesLeft = ranges - starts.size();
      boolean full = inRange > 0 && inRange + each.weight / 2 >= weightLeft / rangesLeft;
      if (rangesLeft > 1 && full && !each.key.equals(previous)) {
        starts.add(shortestAfter(previous, each.key));
        weightLeft -= inRange;
        inRange = 0;
      }
      inRange += each.weight;
      previous = each.key;
    }
    return starts;
  }

  /** About how many bytes of map output they stand for. */
  double weight() {
    return entries.stream().mapToDouble(Entry::weight).sum();
  }

  /** The keys before the first start, and those from each start on. */
  List<WeightedKeys> splitAt(List<ByteString> starts) {
    Collections.sort(entries);
    List<WeightedKeys> ranges = new ArrayList<>();
    int from = 0;
    for (int i = 0; i <= starts.size(); i++) {
      // By its weight, the probe goes before the keys that equal it.
      int to =
          i == starts.size()
              ? entries.size()
              : -Collections.binarySearch(entries, entryOf(starts.get(i), Double.NEGATIVE_INFINITY))
                  - 1;
      WeightedKeys range = new WeightedKeys();
      range.entries.addAll(entries.subList(from, to));
      ranges.add(range);
      from = to;
    }
    return ranges;
  }

  /** A boundary outlasts the file that it came from, so it holds no more of a key than it must. */
  private static ByteString shortestAfter(ByteString previous, ByteString key) {
    return key.substring(0, Arrays.mismatch(previous.toByteArray(), key.toByteArray()) + 1);
  }
}
