package roost.store.reconcile;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import roost.wire.proto.BlockState;
import roost.wire.proto.Manifest;

/** Offsets in a block from {@code start} up to {@code end}. Lists are sorted and don't overlap. */
public record Range(long start, long end) {
  static List<Range> live(BlockState block) {
    return between(block.getLiveList());
  }

  static List<Range> freed(BlockState block) {
    return between(block.getFreedList());
  }

  private static List<Range> between(List<Long> bounds) {
    List<Range> ranges = new ArrayList<>();
    for (int i = 0; i + 1 < bounds.size(); i += 2) {
      ranges.add(new Range(bounds.get(i), bounds.get(i + 1)));
    }
    return ranges;
  }

  public static Map<Long, List<Range>> liveByBlock(Manifest manifest) {
    Map<Long, List<Range>> byBlock = new HashMap<>();
    manifest.getBlocksList().forEach(block -> byBlock.put(block.getBlock(), live(block)));
    return byBlock;
  }

  /** What the ranges leave uncovered of a file of this length. */
  static List<Range> gaps(List<Range> ranges, long length) {
    List<Range> gaps = new ArrayList<>();
    long covered = 0;
    for (Range range : ranges) {
      addIfAny(gaps, covered, Math.min(range.start, length));
      covered = Math.max(covered, range.end);
    }
    addIfAny(gaps, covered, length);
    return gaps;
  }

  static List<Range> common(List<Range> some, List<Range> others) {
    List<Range> common = new ArrayList<>();
    for (int i = 0, j = 0; i < some.size() && j < others.size(); ) {
      Range one = some.get(i);
      Range other = others.get(j);
      addIfAny(common, Math.max(one.start, other.start), Math.min(one.end, other.end));
      if (one.end < other.end) {
        i++;
      } else {
        j++;
      }
    }
    return common;
  }

  static long bytes(List<Range> ranges) {
    return ranges.stream().mapToLong(range -> range.end - range.start).sum();
  }

  public boolean contains(long offset) {
    return start <= offset && offset < end;
  }

  private static void addIfAny(List<Range> ranges, long start, long end) {
    if (start < end) {
      ranges.add(new Range(start, end));
    }
  }
}
