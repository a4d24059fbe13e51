package roost.shuffle.source;

import java.io.IOException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import roost.shuffle.files.ShuffleFile;
import roost.shuffle.records.Batch;
import roost.wire.RoostException;
import roost.wire.proto.Traffic;

/**
 * Merges kept segments into one, as background work, without the records of dropped outputs and
 * purged cells. The old files stay until it is closed. One thread does all of a shelf's rewrites
 * and purges.
 */
public final class Rewrite implements AutoCloseable {
  private static final int FEWEST_WAYS = 4;
  private static final int MOST_WAYS = 16;
  private static final int BUFFERS_BYTES = 32 << 20;

  private final Shelf shelf;
  private final List<Segment> segments;

  private Rewrite(Shelf shelf, List<Segment> chosen) {
    this.shelf = shelf;
    segments = chosen.stream().filter(Segment::retain).toList();
  }

  /** Of a segment with records that must go, if there is one. */
  public static Optional<Rewrite> ofDirty(Shelf shelf) {
    return shelf.segments().stream()
        .filter(segment -> segment.dirty)
        .findFirst()
        .map(segment -> new Rewrite(shelf, List.of(segment)));
  }

  /**
   * Of small neighbours, if there are enough. None has over half of their bytes, so a byte is
   * merged only a few times. A mirror's segments are left alone, since they are only ever read
   * whole.
   */
  public static Optional<Rewrite> ofSmall(Shelf shelf) {
    List<Segment> own =
        shelf.segments().stream()
            .filter(
                each -> each.batches.values().stream().noneMatch(held -> held.output.isMirror()))
            .toList();
    for (int from = 0; from < own.size(); from++) {
      long total = 0;
      long largest = 0;
      int ways = 0;
      for (int count = 1; count <= Math.min(MOST_WAYS, own.size() - from); count++) {
        long bytes = own.get(from + count - 1).bytes();
        total += bytes;
        largest = Math.max(largest, bytes);
        ways = total <= shelf.mostSegmentBytes() && 2 * largest <= total ? count : ways;
      }
      if (ways >= FEWEST_WAYS) {
        return Optional.of(new Rewrite(shelf, own.subList(from, from + ways)));
      }
    }
    return Optional.empty();
  }

  private List<HeldBatch> batches() {
    return segments.stream().flatMap(segment -> segment.batches.values().stream()).toList();
  }

  /** Those that have batches in the old segments. */
  public Set<Output> outputs() {
    return batches().stream().map(batch -> batch.output).collect(Collectors.toSet());
  }

  private long bytes() {
    return segments.stream().mapToLong(Segment::bytes).sum();
  }

  /** Its buffers, and a slice with its copies. */
  public long memoryBytes() {
    return Math.min(BUFFERS_BYTES + ShuffleFile.REQUEST_BYTES, 2 * bytes())
        + 3L * batches().stream().mapToInt(batch -> batch.bytes).max().orElse(0);
  }

  /** Drops the outputs that it finds damaged. */
  public void run() throws IOException {
    List<HeldBatch> batches = batches();
    Map<Long, UnaryOperator<Batch>> purging = new HashMap<>();
    batches.forEach(
        batch -> purging.computeIfAbsent(batch.output.id(), _ -> batch.output.purging()));
    Queue<SliceCursor> cursors =
        new PriorityQueue<>(Comparator.comparingLong(cursor -> cursor.header().key()));
    for (Segment segment : segments) {
      int bufferBytes = Math.min(ShuffleFile.REQUEST_BYTES, BUFFERS_BYTES / segments.size());
      advance(segment.scan(bufferBytes, Traffic.REPAIR), cursors);
    }
    try (SegmentWriter writer = new SegmentWriter(shelf.folder, bytes(), Traffic.REPAIR)) {
      for (SliceCursor cursor = cursors.poll(); cursor != null; cursor = cursors.poll()) {
        Batch slice = cursor.verified();
        if (slice != null) {
          Batch left = Objects.requireNonNull(purging.get(slice.output())).apply(slice);
          if (left.bytes().length > 0) {
            writer.add(left, 0, cursor.header().serial());
          }
        }
        advance(cursor, cursors);
      }
      shelf.move(batches, writer.finish().orElse(null));
    }
  }

  private static void advance(SliceCursor cursor, Queue<SliceCursor> cursors)
      throws RoostException {
    try {
      if (cursor.next()) {
        cursors.add(cursor);
      }
    } catch (RoostException e) {
      cursor.segment.condemn(e);
    }
  }

  @Override
  public void close() {
    segments.forEach(Segment::release);
  }
}
