package roost.shuffle.source;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import roost.shuffle.files.Moved;
import roost.shuffle.files.PlatformThreads;
import roost.shuffle.files.ShuffleFile;
import roost.shuffle.files.ShuffleFolder;
import roost.shuffle.records.Batch;
import roost.shuffle.records.BitSets;
import roost.shuffle.records.Origin;
import roost.wire.RoostException;
import roost.wire.proto.BatchIndex;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.OutputEnd;
import roost.wire.proto.SavedOutput;
import roost.wire.proto.Traffic;

/**
 * What one attempt of a map has made, at its source. Each batch is in memory, in the output's log
 * file, or both. Thread-safe.
 */
public final class Output {
  private static final long NOT_LOGGED = -1;
  private static final Held GONE = new Held(BatchIndex.getDefaultInstance(), null, NOT_LOGGED);

  private final long id;
  private final ShuffleFolder folder;

  /** Null unless this is a mirror, which has the slices of some partitions only. */
  private final @Nullable Set<Integer> only;

  private final List<Held> batches = new ArrayList<>();

  /** For each partition, how many batches are at its home and mate, and no longer here. */
  private final Map<Integer, Integer> released = new HashMap<>();

  /** Held while the file is written, and taken before the output's own lock. */
  private final Object logging = new Object();

  private @Nullable ShuffleFile file;
  private @Nullable OutputEnd end;
  private boolean dropped;

  /** Guarded by {@link #logging}. */
  private boolean unsynced;

  @SuppressWarnings("ArrayRecordComponent")
  private record Held(BatchIndex index, byte @Nullable [] bytes, long position) {}

  /** Gives an output's batches in order. */
  public interface Batches {
    Batch get(int number) throws IOException;
  }

  public Output(long id, ShuffleFolder folder) {
    this(id, folder, null);
  }

  private Output(long id, ShuffleFolder folder, @Nullable Set<Integer> only) {
    this.only = only;
    this.id = id;
    this.folder = folder;
  }

  /** As it was saved, unless its file is gone. */
  public static Optional<Output> load(SavedOutput saved, ShuffleFolder folder) throws IOException {
    Output output =
        new Output(
            saved.getId(),
            folder,
            saved.getMirror() ? Set.copyOf(saved.getPartitionsList()) : null);
    output.end = saved.getEnd();
    for (int i = 0; i < saved.getBatchesCount(); i++) {
      output.batches.add(new Held(saved.getBatches(i), null, saved.getPositions(i)));
    }
    output.file = folder.find(saved.getFile()).orElse(null);
    output.released.putAll(saved.getReleasedMap());
    boolean needsFile = output.batches.stream().anyMatch(held -> held.position != NOT_LOGGED);
    return output.file != null || !needsFile ? Optional.of(output) : Optional.empty();
  }

  /** Makes a finished output that is all in its log, as background work. */
  public static Output write(
      long id, ShuffleFolder folder, @Nullable Set<Integer> only, OutputEnd end, Batches batches)
      throws IOException {
    Output output = new Output(id, folder, only);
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

  public boolean has(List<Integer> partitions) {
    return only == null || only.containsAll(partitions);
  }

  /** Slices only ever go, so a true answer also holds for a read that has already ended. */
  synchronized boolean stillHas(int number, List<Integer> partitions) {
    return partitions.stream().allMatch(partition -> stillHas(number, partition));
  }

  private synchronized boolean stillHas(int number, int partition) {
    return released.getOrDefault(partition, 0) <= number;
  }

  /** Lets go of these partitions' slices up to this batch. Returns whether that freed the batch. */
  synchronized boolean release(int number, List<Integer> partitions) {
    partitions.forEach(partition -> released.merge(partition, number + 1, Math::max));
    Held held = batches.get(number);
    boolean frees =
        held.bytes != null
            && held.index.getPartitionsList().stream().noneMatch(each -> stillHas(number, each));
    if (frees) {
      batches.set(number, GONE);
    }
    return frees;
  }

  private synchronized Map<Integer, Integer> released() {
    return Map.copyOf(released);
  }

  public long id() {
    return id;
  }

  public synchronized int batches() {
    return batches.size();
  }

  /** Null until the attempt has handed over everything. */
  public synchronized @Nullable OutputEnd end() {
    return end;
  }

  public synchronized boolean dropped() {
    return dropped;
  }

  synchronized void add(Batch batch) {
    batches.add(new Held(batch.index(), batch.bytes(), NOT_LOGGED));
  }

  synchronized void finish(OutputEnd end) {
    this.end = end;
  }

  synchronized boolean inMemory(int number) {
    return batches.get(number).bytes != null;
  }

  /** A batch's slices for some partitions. Those from the log are verified. */
  Batch read(int number, IntPredicate partitions, Traffic traffic) throws IOException {
    Held held = held(number);
    BatchIndex all = held.index;
    int[] chosen =
        IntStream.range(0, all.getPartitionsCount())
            .filter(slice -> partitions.test(all.getPartitions(slice)))
            .toArray();
    if (chosen.length == 0) {
      return new Batch(id, number, BatchIndex.getDefaultInstance(), new byte[0]);
    }
    int first = Batch.startOf(all, chosen[0]);
    int length = all.getEnds(chosen[chosen.length - 1]) - first;
    ByteBuffer span =
        held.bytes != null
            ? ByteBuffer.wrap(held.bytes).slice(first, length)
            : ByteBuffer.allocate(length);
    if (held.bytes == null) {
      file().read(held.position + first, span.array(), 0, length, traffic);
    }
    BatchIndex.Builder index = BatchIndex.newBuilder();
    ByteBuffer bytes =
        ByteBuffer.allocate(
            IntStream.of(chosen).map(i -> all.getEnds(i) - Batch.startOf(all, i)).sum());
    for (int slice : chosen) {
      int start = Batch.startOf(all, slice);
      bytes.put(span.slice(start - first, all.getEnds(slice) - start));
      index
          .addPartitions(all.getPartitions(slice))
          .addEnds(bytes.position())
          .addRecords(all.getRecords(slice))
          .addChecksums(all.getChecksums(slice));
    }
    Batch batch = new Batch(id, number, index.build(), bytes.array());
    if (held.bytes == null) {
      batch.verify();
    }
    return batch;
  }

  private synchronized Held held(int number) {
    return batches.get(number);
  }

  private synchronized ShuffleFile file() {
    return Objects.requireNonNull(file);
  }

  /** Moves what is left of a batch from memory to the log. */
  void evict(int number, Traffic traffic) throws IOException {
    synchronized (logging) {
      Held held = held(number);
      if (held.bytes == null || dropped()) {
        return;
      }
      Batch left = read(number, partition -> stillHas(number, partition), traffic);
      if (left.bytes().length == 0) {
        synchronized (this) {
          batches.set(number, GONE);
        }
        return;
      }
      if (file == null) {
        ShuffleFile made = folder.create();
        synchronized (this) {
          file = made;
        }
      }
      unsynced = true;
      Moved.LOGGED.add(left.bytes().length);
      long position = append(left.bytes(), traffic);
      synchronized (this) {
        batches.set(number, new Held(left.index(), null, position));
      }
    }
  }

  private long append(byte[] bytes, Traffic traffic) throws IOException {
    try {
      return file().append(bytes, 0, bytes.length, traffic);
    } catch (IOException e) {
      if (!(e instanceof RoostException refusal && refusal.code() == ErrorCode.NO_SPACE)) {
        // The log takes no more, so its other batches would hold their memory for good.
        drop();
      }
      throw e;
    }
  }

  /** Puts all of a finished output on the disk, and describes it. */
  public SavedOutput.Builder save() throws IOException {
    SavedOutput.Builder saved = SavedOutput.newBuilder().setId(id);
    if (only != null) {
      saved.setMirror(true).addAllPartitions(only);
    }
    for (int number = 0; number < batches(); number++) {
      evict(number, Traffic.FOREGROUND);
      saved.addBatches(held(number).index).addPositions(held(number).position);
    }
    synchronized (logging) {
      if (file != null) {
        saved.setFile(file.id());
        if (unsynced && !dropped()) {
          file.sync(Traffic.FOREGROUND);
          unsynced = false;
        }
      }
    }
    // With its claims, since its job may still be running, and a home may ask for it.
    return saved.putAllReleased(released()).setEnd(Objects.requireNonNull(end()));
  }

  /** A copy of a finished output, in a log of its own, without the records of these cells. */
  public Output without(BitSet cells) throws IOException {
    OutputEnd last = Objects.requireNonNull(end());
    Output copy =
        write(
            id,
            folder,
            only,
            last.toBuilder()
                .setPurged(BitSets.union(last.getPurged(), BitSets.bytes(cells)))
                .build(),
            number -> {
              Batch batch = read(number, _ -> true, Traffic.REPAIR);
              if (dropped()) {
                throw new IOException("It was dropped while it was copied");
              }
              return batch.filter(
                  origin -> origin.cell() == Origin.NO_CELL || !cells.get(origin.cell()));
            });
    copy.released.putAll(released());
    return copy;
  }

  /** Doesn't wait for the disk. */
  void drop() {
    synchronized (this) {
      dropped = true;
      batches.replaceAll(_ -> GONE);
    }
    PlatformThreads.start(
        () -> {
          synchronized (logging) {
            if (file != null) {
              file.delete();
            }
          }
        });
  }
}
