package roost.runner.task;

import java.io.IOException;
import roost.api.Bytes;
import roost.api.Emitter;
import roost.api.Pipeline;
import roost.runner.attempt.Progress;
import roost.runner.sort.ExternalSorter;

/** Encodes a mapper's pairs into the sort. */
record SortingEmitter<K, V>(
    Pipeline<?, K, V> pipeline, Partitions<K> partitions, ExternalSorter sorter, Progress progress)
    implements Emitter<K, V> {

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

  private void add(int partition, Bytes key, V value) throws IOException {
    progress.step();
    sorter.accept(partition, key, pipeline.values().encode(value));
  }
}
