package roost.shuffle.source;

import com.google.protobuf.Message;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.FutureTask;
import org.jspecify.annotations.Nullable;
import roost.shuffle.records.Batch;
import roost.shuffle.streams.Payloads;
import roost.throttle.PlatformThreads;
import roost.wire.Priorities;
import roost.wire.RoostException;
import roost.wire.proto.BatchIndex;
import roost.wire.proto.Empty;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.Traffic;
import roost.wire.rpc.Exchange;

/**
 * Sends some partitions' slices of a list of batches, from memory or from their segments. It visits
 * a segment once for many batches, and several segments at once, so that it waits its turn at a
 * busy disk once for them all. An output that can't give its slices is dropped. For one thread.
 */
public final class LogReader implements AutoCloseable {
  private static final int SEGMENTS_AT_ONCE = 8;

  /** So that a visit reads mostly what is wanted, and not its pages' other slices. */
  private static final int LEAST_AHEAD_BYTES = 4 * SegmentWriter.PAGE_BYTES;

  /** Announces slices, before their bytes are sent. */
  public interface Announcer {
    Message announce(BatchIndex slices) throws RoostException;
  }

  private final List<HeldBatch> batches;
  private final BitSet partitions = new BitSet();
  private final int aheadBytes;
  private final Traffic traffic;
  private final @Nullable SharedPass pass;
  private final Map<Long, Slices> ready = new HashMap<>();
  private final List<Segment> retained = new ArrayList<>();
  private int next;

  LogReader(
      List<HeldBatch> batches,
      Collection<Integer> partitions,
      int aheadBytes,
      Traffic traffic,
      @Nullable SharedPass pass) {
    this.batches = batches;
    partitions.forEach(this.partitions::set);
    this.aheadBytes = Math.clamp(aheadBytes, LEAST_AHEAD_BYTES, SegmentRead.MOST_BYTES);
    this.traffic = traffic;
    this.pass = pass;
  }

  /** Sends a whole output as background work. False if it has been dropped on the way. */
  public static boolean sendAll(
      Output output, Set<Integer> partitions, Exchange to, Announcer announcer) throws IOException {
    List<HeldBatch> all = output.batchesFrom(0);
    try (var reader = new LogReader(all, partitions, Integer.MAX_VALUE, Traffic.REPAIR, null)) {
      for (HeldBatch batch : all) {
        if (!send(batch.output, Objects.requireNonNull(reader.next()), to, announcer)) {
          return false;
        }
      }
      return true;
    }
  }

  /** Whether {@link #next} needs no segment. */
  boolean hasNextAtHand() {
    HeldBatch batch = batches.get(next);
    return batch.segment == null || ready.containsKey(batch.serial);
  }

  /** The next batch's slices, good until the next call. Null if the shared pass will bring them. */
  @Nullable Slices next() throws IOException {
    HeldBatch batch = batches.get(next);
    Slices slices = ready.remove(batch.serial);
    while (slices == null) {
      Batch content = batch.content;
      if (content != null) {
        slices = Slices.inMemory(batch, content, partitions);
      } else if (batch.isEmpty()) {
        slices = Slices.none(batch);
      } else if (readAhead()) {
        slices = ready.remove(batch.serial);
      } else {
        return null;
      }
    }
    next++;
    return slices;
  }

  /** False if it must wait for the pass. A batch that has moved meanwhile needs another call. */
  private boolean readAhead() throws IOException {
    close();
    List<FutureTask<Map<Long, Slices>>> visits = new ArrayList<>();
    long left = aheadBytes;
    for (SegmentRead read : comingReads()) {
      long expected = read.trimTo(left);
      boolean first = visits.isEmpty();
      boolean shared = pass != null && !read.readsNothing() && pass.covers(read.segment);
      if ((!first && (shared || expected > left)) || !read.segment.retain()) {
        break;
      }
      retained.add(read.segment);
      SeekableBytes source =
          pass != null && shared ? pass.open(read.segment) : read.segment.onDisk(traffic);
      if (source == null) {
        return false;
      }
      long mostBytes = first ? SegmentRead.MOST_BYTES : expected + LEAST_AHEAD_BYTES;
      visits.add(new FutureTask<>(() -> gather(read, source, mostBytes)));
      left -= expected;
    }
    visits.stream().skip(1).forEach(Priorities.carriedTo(Thread::startVirtualThread)::execute);
    visits.stream().limit(1).forEach(FutureTask::run);
    for (FutureTask<Map<Long, Slices>> visit : visits) {
      ready.putAll(PlatformThreads.await(visit));
    }
    return true;
  }

  private List<SegmentRead> comingReads() {
    Map<Segment, List<HeldBatch>> bySegment = new LinkedHashMap<>();
    for (HeldBatch batch : batches.subList(next, batches.size())) {
      Segment segment = batch.segment;
      if (segment != null) {
        if (bySegment.size() == SEGMENTS_AT_ONCE && !bySegment.containsKey(segment)) {
          break;
        }
        bySegment.computeIfAbsent(segment, _ -> new ArrayList<>()).add(batch);
      }
    }
    return bySegment.entrySet().stream()
        .map(each -> new SegmentRead(each.getKey(), each.getValue(), partitions, traffic))
        .toList();
  }

  private static Map<Long, Slices> gather(SegmentRead read, SeekableBytes source, long mostBytes)
      throws RoostException {
    try {
      return read.gather(source, mostBytes);
    } catch (RoostException e) {
      read.segment.condemn(e);
      return Map.of();
    }
  }

  /**
   * Sends one batch's slices.
   *
   * @return false if the output has been dropped, and nothing was sent
   * @throws RoostException NOT_FOUND if damage shows only while long slices are being sent
   */
  static boolean send(Output output, Slices slices, Exchange to, Announcer announcer)
      throws IOException {
    boolean begun = false;
    try {
      boolean few = slices.bytes() <= Slices.WINDOW_BYTES;
      ByteBuffer first = few ? slices.joined() : ByteBuffer.allocate(0);
      // A dropped output reads as empty.
      if (output.dropped()) {
        return false;
      }
      begun = true;
      Payloads.send(to, announcer.announce(slices.index()), first);
      if (!few) {
        slices.copyTo(piece -> Payloads.send(to, Empty.getDefaultInstance(), piece));
      }
      return true;
    } catch (RoostException e) {
      output.condemn(e);
      if (begun) {
        throw new RoostException(ErrorCode.NOT_FOUND, "The output is damaged", e);
      }
      return false;
    }
  }

  /** Lets go of what it has read ahead. */
  @Override
  public void close() {
    ready.clear();
    retained.forEach(Segment::release);
    retained.clear();
  }
}
