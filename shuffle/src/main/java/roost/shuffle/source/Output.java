package roost.shuffle.source;

import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import roost.shuffle.files.ShuffleFile;
import roost.shuffle.files.ShuffleFolder;
import roost.shuffle.records.Batch;
import roost.shuffle.records.BitSets;
import roost.shuffle.records.Origin;
import roost.wire.RoostException;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.OutputEnd;
import roost.wire.proto.SavedBatch;
import roost.wire.proto.SavedOutput;
import roost.wire.proto.Traffic;

/**
 * What one attempt of a map has made, at its source. Each batch is in memory or in the output's
 * log. In a kept shuffle the notices have batches and a log of their own, which go with the job.
 * Thread-safe.
 */
public final class Output {
  private final long id;
  private final Shelf shelf;

  /** Null unless this is a mirror, which has the slices of some partitions only. */
  private final @Nullable Set<Integer> only;

  private final List<HeldBatch> batches = new ArrayList<>();
  private final BitSet noticeBatches = new BitSet();
  private final BatchLog log;

  /** Held while a log is written, and taken before the output's own lock. */
  private final Object logging = new Object();

  private @Nullable BatchLog noticeLog;
  private @Nullable OutputEnd end;
  private boolean dropped;
  private volatile long verifiedForJob;

  /** Gives an output's batches in order. */
  public interface Batches {
    Batch get(int number) throws IOException;
  }

  /** Begins one of a running job, which has this scratch folder. */
  public Output(long id, Shelf shelf, ShuffleFolder scratch) {
    this(id, shelf, null, null);
    noticeLog = new BatchLog(scratch, null);
  }

  private Output(long id, Shelf shelf, @Nullable Set<Integer> only, @Nullable ShuffleFile file) {
    this.id = id;
    this.shelf = shelf;
    this.only = only;
    log = new BatchLog(shelf.folder, file);
  }

  /** As it was saved, unless its file is gone. */
  public static Optional<Output> load(SavedOutput saved, Shelf shelf) throws IOException {
    ShuffleFile file = shelf.folder.find(saved.getFile()).orElse(null);
    if (file == null && saved.getBatchesList().stream().anyMatch(batch -> batch.getBytes() > 0)) {
      return Optional.empty();
    }
    Set<Integer> only = saved.getMirror() ? Set.copyOf(saved.getPartitionsList()) : null;
    Output output = new Output(saved.getId(), shelf, only, file);
    output.end = saved.getEnd();
    for (SavedBatch batch : saved.getBatchesList()) {
      shelf.indexes.take(batch.getIndex());
      output.batches.add(new HeldBatch(batch, null, file));
    }
    return Optional.of(output);
  }

  /** Makes a finished output that is all in its log, as background work. */
  public static Output write(
      long id, Shelf shelf, @Nullable Set<Integer> only, OutputEnd end, Batches batches)
      throws IOException {
    Output output = new Output(id, shelf, only, null);
    try {
      for (int number = 0; number < end.getBatches(); number++) {
        output.add(batches.get(number));
        output.evict(number, Traffic.REPAIR);
      }
    } catch (IOException | RuntimeException e) {
      output.drop();
      throw e;
    }
    output.finish(end);
    return output;
  }

  /** Once false, it stays so. */
  public synchronized boolean has(List<Integer> partitions) {
    return (only == null || only.containsAll(partitions))
        && (noticeLog != null || !partitions.contains(shelf.notices));
  }

  public long id() {
    return id;
  }

  public synchronized int batches() {
    return batches.size();
  }

  public synchronized int largestBatchBytes() {
    return batches.stream().mapToInt(batch -> batch.described().getBytes()).max().orElse(0);
  }

  /** Null until the attempt has handed over everything. */
  public synchronized @Nullable OutputEnd end() {
    return end;
  }

  public synchronized boolean dropped() {
    return dropped;
  }

  synchronized void add(Batch batch) {
    noticeBatches.set(
        batches.size(), batch.index().getPartitionsList().equals(List.of(shelf.notices)));
    batches.add(dropped ? HeldBatch.EMPTY : HeldBatch.of(batch));
  }

  synchronized void finish(OutputEnd end) {
    this.end = end;
  }

  synchronized boolean inMemory(int number) {
    return batches.get(number).bytes() != null;
  }

  Slices slices(int number, IntPredicate partitions, Traffic traffic) throws IOException {
    return new Slices(id, number, held(number), partitions, traffic);
  }

  private synchronized HeldBatch held(int number) {
    return batches.get(number);
  }

  /** Reads this much of its start, once for each job. Damage is CORRUPT. */
  void verifyFor(long job, int mostBytes) throws IOException {
    long bytes = 0;
    for (int number = 0; number < batches() && verifiedForJob != job; number++) {
      bytes += held(number).described().getBytes();
      if (bytes > mostBytes) {
        break;
      }
      slices(number, partition -> partition != shelf.notices, Traffic.FOREGROUND).copyTo(_ -> {});
    }
    verifiedForJob = job;
  }

  /** Moves a batch from memory to its log. */
  void evict(int number, Traffic traffic) throws IOException {
    synchronized (logging) {
      HeldBatch held = held(number);
      BatchLog into = logOf(number);
      if (held.bytes() == null || into == null) {
        return;
      }
      boolean appending = false;
      try {
        into.makeFile();
        appending = true;
        settle(number, into.append(held, shelf.indexes, traffic));
      } catch (IOException e) {
        if (!inMemory(number)) {
          return;
        }
        if (appending
            && !(e instanceof RoostException refusal && refusal.code() == ErrorCode.NO_SPACE)) {
          // The log takes no more, so its other batches would hold their memory for good.
          drop();
        }
        throw e;
      }
    }
  }

  private synchronized @Nullable BatchLog logOf(int number) {
    return noticeBatches.get(number) ? noticeLog : log;
  }

  /** Unless the batch has been let go of meanwhile. */
  private synchronized void settle(int number, HeldBatch logged) {
    (inMemory(number) ? batches.set(number, logged) : logged).release(shelf.indexes);
  }

  /** Puts all of a finished output but its notices on the disk, and describes it. */
  public SavedOutput.Builder save() throws IOException {
    SavedOutput.Builder saved = SavedOutput.newBuilder().setId(id);
    if (only != null) {
      saved.setMirror(true).addAllPartitions(only);
    }
    for (int number = 0; number < batches(); number++) {
      if (isNotices(number)) {
        saved.addBatches(HeldBatch.EMPTY.described());
      } else {
        evict(number, Traffic.FOREGROUND);
        saved.addBatches(held(number).described());
      }
    }
    synchronized (logging) {
      try {
        saved.setFile(log.sync());
      } catch (IOException e) {
        if (!dropped()) {
          throw e;
        }
      }
    }
    // With its claims, since its job may still be running, and a home may ask for it.
    return saved.setEnd(Objects.requireNonNull(end()));
  }

  private synchronized boolean isNotices(int number) {
    return noticeBatches.get(number);
  }

  /** A copy of a finished output, in a log of its own, without these cells and all notices. */
  public Output without(BitSet cells) throws IOException {
    OutputEnd last = Objects.requireNonNull(end());
    return write(
        id,
        shelf,
        only,
        last.toBuilder().setPurged(BitSets.union(last.getPurged(), BitSets.bytes(cells))).build(),
        number -> {
          Batch batch =
              slices(number, partition -> partition != shelf.notices, Traffic.REPAIR).toBatch();
          if (dropped()) {
            throw new IOException("It was dropped while it was copied");
          }
          return batch.filter(
              origin -> origin.cell() == Origin.NO_CELL || !cells.get(origin.cell()));
        });
  }

  /** Its job has ended. Doesn't wait for the disk. */
  synchronized void dropNotices() {
    noticeBatches.stream().forEach(this::empty);
    if (noticeLog != null) {
      noticeLog.delete();
      noticeLog = null;
    }
  }

  /** Doesn't wait for the disk. */
  synchronized void drop() {
    dropped = true;
    dropNotices();
    IntStream.range(0, batches.size()).forEach(this::empty);
    log.delete();
  }

  private void empty(int number) {
    batches.set(number, HeldBatch.EMPTY).release(shelf.indexes);
  }
}
