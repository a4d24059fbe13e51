package roost.runner.task;

import java.io.IOException;
import java.io.OutputStream;
import org.jspecify.annotations.Nullable;
import roost.api.Bytes;
import roost.api.Pipeline;
import roost.runner.attempt.Attempt;
import roost.shuffle.task.CombinerBuffer;

/** Runs the mapper over a task's splits. */
final class MapTask {
  private MapTask() {}

  static <R, K, V> void runToShuffle(Attempt attempt, Pipeline<R, K, V> pipeline)
      throws IOException {
    try (SplitReader<R, K, V> input = new SplitReader<>(attempt, pipeline, attempt.splits());
        ShuffleWriter shuffle = new ShuffleWriter(attempt)) {
      Partitions<K> partitions = Partitions.of(pipeline.partitioner(), attempt.job().layout());
      if (pipeline.combiner() == null) {
        new ShuffleEmitter<>(attempt, pipeline, partitions, shuffle::add, shuffle).takeAll(input);
      } else {
        CombinerBuffer buffer =
            new CombinerBuffer(
                partitions.count(),
                new Combining<>(
                    attempt.create(pipeline.combiner()), pipeline, attempt.progress(), shuffle));
        new ShuffleEmitter<>(attempt, pipeline, partitions, buffer::add, shuffle).takeAll(input);
        buffer.drain();
      }
      shuffle.finish();
    }
  }

  static <R, K, V> void runToText(Attempt attempt, Pipeline<R, K, V> pipeline) throws IOException {
    try (SplitReader<R, K, V> input = new SplitReader<>(attempt, pipeline, attempt.splits())) {
      input.readAll(new TextEmitter<>(attempt, pipeline));
    }
  }

  /** Writes pairs as {@code key TAB value} lines. */
  private static final class TextEmitter<K, V> implements UnpartitionedEmitter<K, V> {
    private final Attempt attempt;
    private final Pipeline<?, K, V> pipeline;
    private @Nullable OutputStream part;

    TextEmitter(Attempt attempt, Pipeline<?, K, V> pipeline) {
      this.attempt = attempt;
      this.pipeline = pipeline;
    }

    @Override
    public void emit(K key, V value) throws IOException {
      if (part == null) {
        part = attempt.context().output();
      }
      pipeline.keys().text(key).writeTo(part);
      Bytes text = pipeline.values().text(value);
      if (text.length() > 0) {
        part.write('\t');
        text.writeTo(part);
      }
      part.write('\n');
    }

    @Override
    public void emitTo(int partition, K key, V value) throws IOException {
      emit(key, value);
    }

    @Override
    public void post(Bytes notice) {}
  }
}
