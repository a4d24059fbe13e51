package roost.runner.task;

import java.io.IOException;
import roost.api.Bytes;
import roost.api.Combiner;
import roost.api.Emitter;
import roost.api.Pipeline;
import roost.runner.attempt.Progress;
import roost.runner.sort.ExternalSorter;
import roost.runner.sort.KeyGroups;
import roost.runner.sort.Keys;
import roost.runner.sort.RecordCursor;
import roost.runner.sort.RecordSink;

/** Runs a combiner over each partition of a sorted run, and checks that it keeps the order. */
record Combining<K, V>(Combiner<K, V> combiner, Pipeline<?, K, V> pipeline, Progress progress)
    implements ExternalSorter.RunFilter {

  @Override
  public void filter(RecordCursor run, RecordSink sink) throws IOException {
    KeyGroups<V> groups = new KeyGroups<>(run, pipeline.values()::decode);
    boolean more = groups.nextKey();
    while (more) {
      int partition = groups.partition();
      Emitter<K, V> out = new OrderedEmitter(partition, sink);
      while (more && groups.partition() == partition) {
        progress.step();
        combiner.combine(pipeline.keys().decode(groups.key()), groups, out);
        more = groups.nextKey();
      }
      combiner.finish(out);
    }
  }

  private final class OrderedEmitter implements Emitter<K, V> {
    private final int partition;
    private final RecordSink sink;
    private final Bytes last = new Bytes();

    OrderedEmitter(int partition, RecordSink sink) {
      this.partition = partition;
      this.sink = sink;
    }

    @Override
    public void emit(K key, V value) throws IOException {
      progress.step();
      Bytes keyBytes = pipeline.keys().encode(key);
      Bytes valueBytes = pipeline.values().encode(value);
      ExternalSorter.checkSize(keyBytes, valueBytes);
      if (Keys.compare(keyBytes, last) < 0) {
        throw new IllegalStateException(
            "The combiner emitted a key that sorts before its last one. It must keep keys in order.");
      }
      Keys.copy(keyBytes, last);
      sink.accept(partition, keyBytes, valueBytes);
    }

    @Override
    public int partitionOf(K key) {
      return partition;
    }

    @Override
    public void emitTo(int partition, K key, V value) throws IOException {
      if (partition != this.partition) {
        throw new IllegalArgumentException("A combiner can't move a pair to another reducer");
      }
      emit(key, value);
    }
  }
}
