package roost.shuffle.source;

import com.google.protobuf.Message;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import roost.shuffle.files.PlatformThreads;
import roost.shuffle.files.ShuffleFolder;
import roost.shuffle.records.Batch;
import roost.shuffle.streams.Payloads;
import roost.wire.RoostException;
import roost.wire.proto.BatchIndex;
import roost.wire.proto.Empty;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.Traffic;
import roost.wire.rpc.Exchange;

/**
 * All the outputs of which a worker is the source, and the memory for their latest batches.
 *
 * <p>A batch leaves memory for its log only when another needs the room, and not while a home that
 * keeps up has yet to pull it. So maps go at the pace of the links, and a log is read only for a
 * home that is new or has stalled. Thread-safe.
 */
public final class Outputs {
  private static final Logger LOG = LoggerFactory.getLogger(Outputs.class);
  private static final long RECHECK_MILLIS = 100;

  /** Reading this much costs a disk about as much as a few seeks. */
  private static final int BYTES_VERIFIED_TO_ADOPT = 8 << 20;

  /** Announces slices, before their bytes are sent. */
  public interface Announcer {
    Message announce(BatchIndex slices);
  }

  private record Resident(Output output, int number, int bytes, BooleanSupplier awaited) {}

  private final Map<Long, Output> byId = new ConcurrentHashMap<>();
  private final Deque<Resident> residents = new ArrayDeque<>();
  private final long capacity;
  private final IndexMemory indexes;
  private long used;

  public Outputs(long capacity) {
    this.capacity = capacity;
    indexes = new IndexMemory(capacity / 4);
  }

  /** See {@link Shelf#notices}. */
  public Shelf shelf(ShuffleFolder folder, int notices) {
    return new Shelf(folder, indexes, notices);
  }

  public @Nullable Output get(long id) {
    return byId.computeIfPresent(id, (_, output) -> output.dropped() ? null : output);
  }

  public void add(Output output) throws RoostException {
    if (byId.putIfAbsent(output.id(), output) != null) {
      throw new RoostException(ErrorCode.INVALID, "Map output %x exists".formatted(output.id()));
    }
  }

  /**
   * Sends a batch's slices for some partitions. An output that can't give them is dropped.
   *
   * @return false if it has been dropped, and nothing was sent
   * @throws RoostException NOT_FOUND if the damage shows only while long slices are being sent
   */
  public boolean send(
      Output output,
      int number,
      IntPredicate partitions,
      Traffic traffic,
      Exchange to,
      Announcer announcer)
      throws IOException {
    boolean begun = false;
    try {
      Slices slices = output.slices(number, partitions, traffic);
      byte[] few = slices.bytes() <= Slices.WINDOW_BYTES ? slices.toBatch().bytes() : null;
      // A dropped output reads as empty.
      if (output.dropped()) {
        return false;
      }
      begun = true;
      Payloads.send(
          to, announcer.announce(slices.index), ByteBuffer.wrap(few == null ? new byte[0] : few));
      if (few == null) {
        slices.copyTo(piece -> Payloads.send(to, Empty.getDefaultInstance(), piece));
      }
      return true;
    } catch (RoostException e) {
      dropIfDamaged(output, e);
      if (begun) {
        throw new RoostException(ErrorCode.NOT_FOUND, "The output is damaged", e);
      }
      return false;
    }
  }

  /**
   * Drops a kept output if the start of its log is damaged. A map then decodes those cells at once,
   * where it would otherwise run twice.
   */
  void verifyFor(long job, Output output) throws IOException {
    try {
      output.verifyFor(job, BYTES_VERIFIED_TO_ADOPT);
    } catch (RoostException e) {
      dropIfDamaged(output, e);
    }
  }

  private void dropIfDamaged(Output output, RoostException failure) throws RoostException {
    if (failure.code() != ErrorCode.CORRUPT) {
      throw failure;
    }
    LOG.warn("Dropping map output {}: {}", Long.toHexString(output.id()), failure.getMessage());
    drop(output);
  }

  /** Puts a copy in an output's place, unless that has been dropped. */
  public boolean replace(Output output, Output copy) {
    boolean replaced = byId.replace(output.id(), output, copy);
    drop(replaced ? output : copy);
    return replaced;
  }

  public void drop(Output output) {
    dropAll(List.of(output));
  }

  public void dropAll(Collection<Output> outputs) {
    for (Output output : outputs) {
      byId.remove(output.id(), output);
      output.drop();
    }
    forgetEvicted();
  }

  /** Takes note of batches that have left memory by being saved or dropped. */
  public synchronized void forgetEvicted() {
    for (Iterator<Resident> all = residents.iterator(); all.hasNext(); ) {
      Resident resident = all.next();
      if (!resident.output.inMemory(resident.number)) {
        all.remove();
        giveBack(resident.bytes);
      }
    }
  }

  /** Waits for room, and takes it. One batch is let in however large it is. */
  void take(int bytes) throws IOException, InterruptedException {
    for (Resident victim = takeOrChooseVictim(bytes);
        victim != null;
        victim = takeOrChooseVictim(bytes)) {
      evict(victim);
    }
  }

  private synchronized @Nullable Resident takeOrChooseVictim(int bytes)
      throws InterruptedException {
    while (used > 0 && used + bytes > capacity) {
      for (Iterator<Resident> all = residents.iterator(); all.hasNext(); ) {
        Resident resident = all.next();
        if (!resident.awaited.getAsBoolean()) {
          all.remove();
          return resident;
        }
      }
      wait(RECHECK_MILLIS);
    }
    used += bytes;
    return null;
  }

  private void evict(Resident victim) throws IOException {
    try {
      PlatformThreads.run(() -> victim.output.evict(victim.number, Traffic.FOREGROUND));
      giveBack(victim.bytes);
    } catch (IOException e) {
      synchronized (this) {
        residents.addLast(victim);
      }
      forgetEvicted();
      throw e;
    }
  }

  /** Hands the room that was taken for a batch over to it. */
  synchronized void settle(Output output, Batch batch, BooleanSupplier awaited) {
    residents.add(new Resident(output, batch.number(), batch.bytes().length, awaited));
  }

  synchronized void giveBack(int bytes) {
    used -= bytes;
    notifyAll();
  }

  /** A home has pulled something, so a batch may no longer be awaited. */
  synchronized void recheck() {
    notifyAll();
  }
}
