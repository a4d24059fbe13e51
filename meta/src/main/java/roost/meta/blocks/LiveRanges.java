package roost.meta.blocks;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import roost.meta.stored.BlockRecord;

/** The stored ranges of a block that files use. Neighbours merge, so a full block has one. */
final class LiveRanges {
  private final TreeMap<Long, Long> endsByStart = new TreeMap<>();
  private final boolean wasEmpty;

  LiveRanges(BlockRecord record) {
    long end = 0;
    for (int i = 0; i < record.getRunsCount(); i += 2) {
      long start = end + record.getRuns(i);
      end = start + record.getRuns(i + 1);
      endsByStart.put(start, end);
    }
    wasEmpty = isEmpty();
  }

  boolean isEmpty() {
    return endsByStart.isEmpty();
  }

  boolean wasEmpty() {
    return wasEmpty;
  }

  /** Returns false, and changes nothing, if a part of the range is live already. */
  boolean add(long start, long end) {
    Map.Entry<Long, Long> before = endsByStart.lowerEntry(end);
    if (before != null && before.getValue() > start) {
      return false;
    }
    Long followingEnd = endsByStart.remove(end);
    endsByStart.put(
        before != null && before.getValue() == start ? before.getKey() : start,
        followingEnd == null ? end : followingEnd);
    return true;
  }

  void remove(long start, long end) {
    Map.Entry<Long, Long> around = endsByStart.floorEntry(start);
    if (around == null || around.getValue() < end) {
      throw new IllegalStateException("Bytes " + start + " to " + end + " are not live");
    }
    if (around.getKey() == start) {
      endsByStart.remove(start);
    } else {
      endsByStart.put(around.getKey(), start);
    }
    if (around.getValue() > end) {
      endsByStart.put(end, around.getValue());
    }
  }

  /** Start, end, start, end. */
  List<Long> bounds() {
    List<Long> bounds = new ArrayList<>();
    endsByStart.forEach(
        (start, end) -> {
          bounds.add(start);
          bounds.add(end);
        });
    return bounds;
  }

  BlockRecord toRecord() {
    BlockRecord.Builder record = BlockRecord.newBuilder();
    long previous = 0;
    for (long bound : bounds()) {
      record.addRuns(bound - previous);
      previous = bound;
    }
    return record.build();
  }
}
