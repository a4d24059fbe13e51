package roost.runner.task;

import java.io.IOException;
import roost.api.Bytes;
import roost.api.Combiner;
import roost.api.Emitter;
import roost.api.Pipeline;
import roost.runner.attempt.Progress;
import roost.shuffle.records.KeyGroups;
import roost.shuffle.records.Keys;
import roost.shuffle.records.RecordCursor;
import roost.shuffle.task.CombinerBuffer;

/** Runs a combiner over each partition of a sorted run, and checks that it keeps the order. */
record Combining<K, V>(
    Combiner<K, V> combiner, Pipeline<?, K, V> pipeline, Progress progress, ShuffleWriter shuffle)
    implements CombinerBuffer.Sink {

  @Override
  public void accept(int partition, RecordCursor records) throws IOException {
    KeyGroups<V> groups = new KeyGroups<>(records, pipeline.values()::decode);
    OrderedEmitter out = new OrderedEmitter(partition);
    while (groups.nextKey()) {
      progress.step();
      combiner.combine(pipeline.keys().decode(groups.key()), groups, out);
    }
    combiner.finish(out);
    out.finish.mark();
  }

  private final class OrderedEmitter implements Emitter<K, V> {
    private final int partition;
    private final Bytes last = new Bytes();
    private final Finish finish = new Finish("combiner");

    OrderedEmitter(int partition) {
      this.partition = partition;
    }

    @Override
    public void emit(K key, V value) throws IOException {
      finish.refuseAfter();
      progress.step();
      Bytes keyBytes = pipeline.keys().encode(key);
      if (Keys.compare(keyBytes, last) < 0) {
        throw new IllegalStateException(
            "The combiner emitted a key that sorts before its last one. It must keep keys in order.");
      }
      Keys.copy(keyBytes, last);
      shuffle.add(partition, last, pipeline.values().encode(value));
    }

    @Override
    public void post(Bytes notice) {
      throw new IllegalStateException("Only a mapper can post a notice");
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
