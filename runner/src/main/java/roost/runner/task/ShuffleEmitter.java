package roost.runner.task;

import com.google.protobuf.ByteString;
import java.io.IOException;
import roost.api.Bytes;
import roost.api.Emitter;
import roost.api.Pipeline;
import roost.runner.attempt.Attempt;
import roost.runner.input.Poster;
import roost.shuffle.records.Keys;

/** Encodes a mapper's pairs, and chooses their partitions. */
final class ShuffleEmitter<K, V> implements Emitter<K, V> {
  interface Sink {
    void add(int partition, Bytes key, Bytes value) throws IOException;
  }

  private final Attempt attempt;
  private final Pipeline<?, K, V> pipeline;
  private final Partitions<K> partitions;
  private final Sink records;
  private final ShuffleWriter shuffle;
  private final Bytes heldKey = new Bytes();
  private final Finish finish = new Finish("mapper");

  ShuffleEmitter(
      Attempt attempt,
      Pipeline<?, K, V> pipeline,
      Partitions<K> partitions,
      Sink records,
      ShuffleWriter shuffle) {
    this.attempt = attempt;
    this.pipeline = pipeline;
    this.partitions = partitions;
    this.records = records;
    this.shuffle = shuffle;
  }

  /** Takes all that the mapper makes of the input, and nothing later. */
  void takeAll(SplitReader<?, K, V> input) throws IOException {
    input.readAll(this);
    finish.mark();
  }

  @Override
  public void emit(K key, V value) throws IOException {
    Bytes encoded = pipeline.keys().encode(key);
    add(partitions.of(key, encoded), encoded, value);
  }

  @Override
  public int partitionOf(K key) {
    return partitions.of(key, pipeline.keys().encode(key));
  }

  @Override
  public void emitTo(int partition, K key, V value) throws IOException {
    add(Partitions.check(partition, partitions.count()), pipeline.keys().encode(key), value);
  }

  @Override
  public void post(Bytes notice) throws IOException {
    finish.refuseAfter();
    shuffle.post(
        ByteString.copyFrom(notice.array(), notice.offset(), notice.length()),
        new Poster(attempt.context().source(), ""));
  }

  private void add(int partition, Bytes key, V value) throws IOException {
    finish.refuseAfter();
    attempt.progress().step();
    // One codec may encode both into one buffer.
    Keys.copy(key, heldKey);
    records.add(partition, heldKey, pipeline.values().encode(value));
  }
}
