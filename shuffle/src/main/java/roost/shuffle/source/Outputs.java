package roost.shuffle.source;

import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import roost.shuffle.records.Batch;
import roost.wire.RoostException;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.OutputEnd;
import roost.wire.proto.SavedBatch;
import roost.wire.proto.SavedShuffle;
import roost.wire.proto.Traffic;

/** All the outputs of which a worker is the source. Thread-safe. */
public final class Outputs {
  /** Gives an output's batches in order. */
  public interface Batches {
    Batch get(int number) throws IOException;
  }

  final BatchMemory memory;

  /** See {@link SharedPass}. */
  final Semaphore passMemory;

  private final Map<Long, Output> byId = new ConcurrentHashMap<>();
  private final AtomicLong lastSerial = new AtomicLong();

  public Outputs(long memoryBytes) {
    memory = new BatchMemory(memoryBytes);
    passMemory = new Semaphore(memory.mostSpillBytes());
  }

  long nextSerial() {
    return lastSerial.incrementAndGet();
  }

  public @Nullable Output get(long id) {
    return byId.computeIfPresent(id, (_, output) -> output.dropped() ? null : output);
  }

  public void add(Output output) throws RoostException {
    if (get(output.id()) != null || byId.putIfAbsent(output.id(), output) != null) {
      throw new RoostException(ErrorCode.INVALID, "Map output %x exists".formatted(output.id()));
    }
  }

  /** Adds the saved outputs whose files are all there. Call it before the shelf takes batches. */
  public Set<Long> load(SavedShuffle state, Shelf shelf) throws IOException {
    Stream.concat(
            state.getSegmentsList().stream()
                .flatMap(each -> each.getIndex().getSerialsList().stream()),
            state.getOutputsList().stream()
                .flatMap(each -> each.getBatchesList().stream())
                .map(SavedBatch::getSerial))
        .forEach(serial -> lastSerial.accumulateAndGet(serial, Math::max));
    Map<Long, Output> loaded = shelf.load(state);
    for (Output output : loaded.values()) {
      add(output);
    }
    return loaded.keySet();
  }

  /** Writes some partitions of another worker's output as background work. It is not yet added. */
  public Output mirror(
      long id, Shelf shelf, Set<Integer> partitions, OutputEnd end, Batches batches)
      throws IOException {
    Output output = new Output(id, shelf, null, partitions);
    output.finish(end);
    // Its source may not have rewritten its own segments yet.
    UnaryOperator<Batch> purging = output.purging();
    try {
      long pending = 0;
      for (int number = 0, written = 0; number < end.getBatches(); number++) {
        pending += output.add(purging.apply(batches.get(number)), nextSerial()).bytes;
        if (pending >= SegmentRead.MOST_BYTES / 2 || number + 1 == end.getBatches()) {
          shelf.write(output.batchesFrom(written), Traffic.REPAIR);
          written = number + 1;
          pending = 0;
        }
      }
    } catch (IOException | RuntimeException e) {
      output.drop();
      throw e;
    }
    return output;
  }

  /** Puts all of some finished outputs but their notices on their shelf. */
  public void spill(Shelf shelf, Set<Output> outputs) throws IOException {
    memory.spill(shelf, outputs);
  }

  public void drop(Output output) {
    dropAll(List.of(output));
  }

  public void dropAll(Collection<Output> outputs) {
    for (Output output : outputs) {
      byId.remove(output.id(), output);
      output.drop();
    }
    memory.forgetGone();
  }
}
