package roost.shuffle.source;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;
import roost.shuffle.files.ShuffleFolder;
import roost.shuffle.records.Batch;
import roost.shuffle.records.Slice;
import roost.shuffle.streams.Payloads;
import roost.shuffle.task.MapOutput;
import roost.wire.RoostException;
import roost.wire.proto.BatchIndex;
import roost.wire.proto.Empty;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.KeptCells;
import roost.wire.proto.OutputEnd;
import roost.wire.proto.PutPart;
import roost.wire.rpc.Exchange;

/** Takes the output of one job's maps from their runners. Thread-safe. */
public final class JobSource implements AutoCloseable {
  /** A full batch and the largest record fit well within this. */
  private static final int MOST_BATCH_BYTES = 2 * Slice.MOST_RECORD_BYTES;

  /** Is offered the output of each attempt that the scheduler has accepted. */
  public interface Keeper {
    /** Returns whether the output is now the keeper's to drop. */
    boolean keep(Output output, KeptCells cells);
  }

  private final Outputs outputs;
  private final Shelf shelf;
  private final Shelf noticeShelf;
  private final int lastPartition;
  private final Keeper keeper;
  private final JobLog log;

  /** By partition, without the attempts that failed. */
  private final AtomicLongArray mappedBytes;

  private final Set<Output> own = new HashSet<>();
  private final List<Output> kept = new ArrayList<>();
  private final Map<Long, KeptCells> cellsByOutput = new HashMap<>();
  private boolean closed;

  public JobSource(
      Outputs outputs, Shelf shelf, ShuffleFolder scratch, int lastPartition, Keeper keeper) {
    this.outputs = outputs;
    this.shelf = shelf;
    noticeShelf = new Shelf(scratch, Shelf.NO_NOTICES);
    this.lastPartition = lastPartition;
    this.keeper = keeper;
    mappedBytes = new AtomicLongArray(lastPartition + 1);
    log = new JobLog(shelf, outputs.passMemory);
  }

  public JobLog log() {
    return log;
  }

  public List<Long> mappedBytes() {
    return IntStream.rangeClosed(0, lastPartition).mapToObj(mappedBytes::get).toList();
  }

  /** So many partitions have homes, among so many workers. */
  public void expect(int housedPartitions, int workers) {
    log.followers.expect(housedPartitions, workers);
    shelf.readBy(workers);
  }

  /** From now on, homes ask only for what they lack, by name. */
  public void outputsNamed() {
    log.followers.outputsNamed();
  }

  /** Holds the conversation of {@link roost.wire.proto.PutMapOutput}. */
  public void put(long id, Exchange runner) throws IOException, InterruptedException {
    Output output = new Output(id, shelf, noticeShelf);
    begin(output);
    long[] counted = new long[lastPartition + 1];
    try {
      PutPart part = runner.receive(PutPart.parser());
      for (; part.hasBatch(); part = runner.receive(PutPart.parser())) {
        putBatch(output, part, runner);
        count(part.getBatch(), counted);
      }
      requireAtMost(MapOutput.MOST_CELLS_BYTES, part);
      KeptCells cells = KeptCells.parseFrom(receive(part, runner));
      if (part.getEnd().getBatches() != output.batches()) {
        throw new RoostException(ErrorCode.CORRUPT, "A map's output lacks some of its batches");
      }
      finish(output, part.getEnd(), cells);
    } catch (IOException | InterruptedException | RuntimeException e) {
      IntStream.range(0, counted.length)
          .forEach(each -> mappedBytes.addAndGet(each, -counted[each]));
      abandon(output);
      throw e;
    }
    runner.send(Empty.getDefaultInstance());
  }

  private void count(BatchIndex batch, long[] counted) {
    for (int slice = 0; slice < batch.getPartitionsCount(); slice++) {
      int bytes = batch.getEnds(slice) - Batch.startOf(batch, slice);
      counted[batch.getPartitions(slice)] += bytes;
      mappedBytes.addAndGet(batch.getPartitions(slice), bytes);
    }
  }

  private synchronized void begin(Output output) throws RoostException {
    check(output);
    outputs.add(output);
    own.add(output);
  }

  private synchronized void abandon(Output output) {
    own.remove(output);
    outputs.drop(output);
  }

  private void putBatch(Output output, PutPart part, Exchange runner)
      throws IOException, InterruptedException {
    check(output);
    requireAtMost(MOST_BATCH_BYTES, part);
    long room = part.getBytes() + (long) SliceHeader.BYTES * part.getBatch().getPartitionsCount();
    outputs.memory.take(room);
    Batch batch;
    try {
      batch = new Batch(output.id(), output.batches(), part.getBatch(), receive(part, runner));
      batch.verifyForm();
      if (batch.index().getPartitionsList().stream().anyMatch(each -> each > lastPartition)) {
        throw new RoostException(ErrorCode.INVALID, "A map handed over an unknown partition");
      }
    } catch (IOException | RuntimeException e) {
      outputs.memory.giveBack(room);
      throw e;
    }
    append(output, batch, room);
    outputs.memory.spillAhead();
  }

  /** As one step, so that the log is in the order of serials. */
  private synchronized void append(Output output, Batch batch, long room) {
    HeldBatch held = output.add(batch, outputs.nextSerial());
    log.add(held);
    outputs.memory.settle(held, room, log.followers);
  }

  private static void requireAtMost(int bytes, PutPart part) throws RoostException {
    if (part.getBytes() < 0 || part.getBytes() > bytes) {
      throw new RoostException(
          ErrorCode.INVALID, "A map handed over " + part.getBytes() + " bytes at once");
    }
  }

  private static byte[] receive(PutPart part, Exchange runner) throws RoostException {
    runner.send(Empty.getDefaultInstance());
    byte[] bytes = Payloads.receive(runner, part.getBytes());
    runner.receive(Empty.parser());
    return bytes;
  }

  private synchronized void finish(Output output, OutputEnd end, KeptCells cells)
      throws RoostException {
    check(output);
    output.finish(end);
    log.addEnd(output);
    cellsByOutput.put(output.id(), cells);
  }

  /** An attempt may yet fail or lose after it has handed everything over, so this comes later. */
  public synchronized void accepted(long id) {
    KeptCells cells = cellsByOutput.remove(id);
    Output output = outputs.get(id);
    if (!closed && cells != null && output != null && keeper.keep(output, cells)) {
      own.remove(output);
      kept.add(output);
    }
  }

  /** Frees the finished outputs that lost to others, as all do of a worker that was cut off. */
  public synchronized void dropAllBut(Set<Long> counting) {
    List<Output> lost =
        own.stream().filter(each -> each.end() != null && !counting.contains(each.id())).toList();
    for (Output output : lost) {
      own.remove(output);
      cellsByOutput.remove(output.id());
    }
    outputs.dropAll(lost);
  }

  private synchronized void check(Output output) throws RoostException {
    if (closed || output.dropped()) {
      throw new RoostException(
          ErrorCode.UNAVAILABLE,
          closed ? "The job has ended" : "This worker's disk damaged the map's output");
    }
  }

  @Override
  public synchronized void close() {
    closed = true;
    log.pass.close();
    kept.forEach(Output::dropNotices);
    outputs.dropAll(own);
    own.clear();
  }
}
