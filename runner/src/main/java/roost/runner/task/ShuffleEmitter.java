package roost.runner.task;

import com.google.protobuf.ByteString;
import java.io.IOException;
import roost.api.Bytes;
import roost.api.Emitter;
import roost.api.Pipeline;
import roost.runner.attempt.Attempt;

/** Encodes a mapper's pairs, and chooses their partitions. */
record ShuffleEmitter<K, V>(
    Attempt attempt,
    Pipeline<?, K, V> pipeline,
    Partitions<K> partitions,
    Sink records,
    ShuffleWriter shuffle)
    implements Emitter<K, V> {

  interface Sink {
    void add(int partition, Bytes key, Bytes value) throws IOException;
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
    shuffle.post(
        ByteString.copyFrom(notice.array(), notice.offset(), notice.length()),
        attempt.context().source());
  }

  private void add(int partition, Bytes key, V value) throws IOException {
    attempt.progress().step();
    records.add(partition, key, pipeline.values().encode(value));
  }
}
