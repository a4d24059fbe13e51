package roost.runner.task;

import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import roost.api.Bytes;
import roost.api.Emitter;
import roost.api.InputFormat;
import roost.api.Mapper;
import roost.api.Pipeline;
import roost.client.FileRange;
import roost.client.FileReader;
import roost.client.RangeScan;
import roost.runner.attempt.Attempt;
import roost.runner.attempt.Progress;
import roost.runner.input.StoredSplit;
import roost.runner.input.TaskInput;
import roost.runner.sort.ExternalSorter;
import roost.runner.sort.SortBuffer;
import roost.wire.proto.InputSplit;

/** Runs the mapper over a task's splits. */
final class MapTask {
  private MapTask() {}

  static <R, K, V> void runToShuffle(Attempt attempt, Pipeline<R, K, V> pipeline, SortBuffer buffer)
      throws IOException {
    Partitions<K> partitions = Partitions.of(pipeline.partitioner(), attempt.job().setup());
    Combining<K, V> combining =
        pipeline.combiner() == null
            ? null
            : new Combining<>(attempt.create(pipeline.combiner()), pipeline, attempt.progress());
    try (ExternalSorter sorter = new ExternalSorter(buffer, attempt.spillSpace(), combining)) {
      map(
          attempt,
          pipeline,
          new SortingEmitter<>(pipeline, partitions, sorter, attempt.progress()));
      attempt.faults().check();
      MapOutput.send(attempt, sorter);
    }
  }

  static <R, K, V> void runToText(Attempt attempt, Pipeline<R, K, V> pipeline) throws IOException {
    map(
        attempt,
        pipeline,
        new UnpartitionedEmitter<>() {
          private @Nullable OutputStream part;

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
        });
  }

  private static <R, K, V> void map(Attempt attempt, Pipeline<R, K, V> pipeline, Emitter<K, V> out)
      throws IOException {
    TaskInput<R> input = TaskInput.of(attempt, pipeline.input());
    List<InputSplit> splits = input.splits();
    List<FileRange> ranges = new ArrayList<>();
    for (int i = 0; i < splits.size(); i++) {
      InputSplit split = splits.get(i);
      long end = input.needsBytes(i) ? split.getEnd() : split.getStart();
      ranges.add(new FileRange(split.getFile().getData(), split.getStart(), end));
    }
    double total = Math.max(1, splits.stream().mapToLong(MapTask::length).sum());
    Progress progress = attempt.progress();
    // Opened first, so that reading ahead overlaps the mapper's set-up.
    try (RangeScan scan =
        attempt
            .machine()
            .client()
            .scan(ranges, attempt.launch().getLocationsList(), attempt.inputBytes())) {
      Mapper<R, K, V> mapper = attempt.create(pipeline.mapper());
      InputFormat.Sink<R> records =
          record -> {
            progress.step();
            mapper.map(record, out);
          };
      long done = 0;
      for (int i = 0; i < splits.size(); i++) {
        InputSplit split = splits.get(i);
        long before = done;
        StoredSplit.Listener listener =
            (position, _) -> {
              progress.reached(
                  (before + Math.clamp(position - split.getStart(), 0, length(split))) / total);
              progress.step();
            };
        attempt.reading(split.getFile().getPath());
        FileReader reader = scan.reader(i);
        input.read(i, new StoredSplit(split, reader::read, attempt.faults(), listener), records);
        done += length(split);
        progress.reached(done / total);
      }
      attempt.reading("");
      mapper.finish(out);
    }
  }

  private static long length(InputSplit split) {
    return split.getEnd() - split.getStart();
  }
}
