package roost.runner.task;

import java.io.IOException;
import java.util.Objects;
import roost.api.Bytes;
import roost.api.Pipeline;
import roost.api.Reducer;
import roost.runner.attempt.Attempt;
import roost.runner.sort.ExternalSorter;
import roost.runner.sort.KeyGroups;
import roost.runner.sort.SortBuffer;

/**
 * Runs the reducer over one partition. The maps' runs arrive in any order. Sorting them all again,
 * by (key, map, emission), is a merge whose cost does not grow with the maps.
 */
final class ReduceTask<K, V> {
  private static final int VALUES_PER_REPORT = 1024;

  private final Attempt attempt;
  private final Pipeline<?, K, V> pipeline;
  private long records;
  private long valuesRead;

  private ReduceTask(Attempt attempt, Pipeline<?, K, V> pipeline) {
    this.attempt = attempt;
    this.pipeline = pipeline;
  }

  static <K, V> void run(Attempt attempt, Pipeline<?, K, V> pipeline, SortBuffer buffer)
      throws IOException {
    try (ExternalSorter sorter = new ExternalSorter(buffer, attempt.spillSpace(), null)) {
      new ReduceTask<>(attempt, pipeline).reduce(sorter);
    }
    attempt.result().setDigest(attempt.launch().getDigest());
  }

  private void reduce(ExternalSorter sorter) throws IOException {
    records = attempt.faults().call(() -> ReduceInput.receive(attempt, sorter));
    KeyGroups<V> groups = new KeyGroups<>(sorter.sorted(), this::decodeValue);
    Reducer<K, V> reducer =
        attempt.create(Objects.requireNonNull(pipeline.reducer(), "The job has no reducer"));
    while (groups.nextKey()) {
      attempt.progress().step();
      reducer.reduce(pipeline.keys().decode(groups.key()), groups);
    }
    reducer.finish();
  }

  private V decodeValue(Bytes value) {
    attempt.progress().advance();
    if (++valuesRead % VALUES_PER_REPORT == 0) {
      attempt.progress().reached(0.5 + 0.5 * (double) valuesRead / (double) records);
    }
    return pipeline.values().decode(value);
  }
}
