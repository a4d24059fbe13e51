package roost.runner.task;

import java.io.IOException;
import java.util.List;
import roost.api.Emitter;
import roost.api.InputFormat.Sink;
import roost.api.Mapper;
import roost.api.Pipeline;
import roost.client.FileRange;
import roost.client.FileReader;
import roost.client.RangeScan;
import roost.runner.attempt.Attempt;
import roost.runner.attempt.InputSelection;
import roost.runner.attempt.Progress;
import roost.runner.attempt.StoredSplit;
import roost.runner.input.FileHead;
import roost.wire.EachJobs;
import roost.wire.proto.InputSplit;

/** Runs a pipeline's input format and mapper over a map's splits, in order and reading ahead. */
final class SplitReader<R, K, V> implements AutoCloseable {
  private final Attempt attempt;
  private final Pipeline<R, K, V> pipeline;
  private final List<InputSplit> splits;
  private final RangeScan scan;
  private final FileHead head = new FileHead();
  private final double total;
  private long done;

  SplitReader(Attempt attempt, Pipeline<R, K, V> pipeline, List<InputSplit> splits) {
    this.attempt = attempt;
    this.pipeline = pipeline;
    this.splits = splits;
    total = Math.max(1, splits.stream().mapToLong(SplitReader::length).sum());
    List<FileRange> ranges = splits.stream().map(this::readAheadOf).toList();
    scan =
        attempt
            .machine()
            .client()
            .scan(ranges, attempt.launch().getLocationsList(), attempt.inputBytes());
  }

  /** A program of {@code roost each} reads a large file through a mount, and only what it needs. */
  private FileRange readAheadOf(InputSplit split) {
    boolean mounted =
        attempt.job().setup().getJob().getSpec().hasEach()
            && length(split) > EachJobs.LARGEST_COPY_BYTES;
    return new FileRange(
        split.getFile().getData(), split.getStart(), mounted ? split.getStart() : split.getEnd());
  }

  /** Makes the mapper, whose set-up thus overlaps the first reads. */
  Mapper<R, K, V> mapper() throws IOException {
    return attempt.create(pipeline.mapper());
  }

  void skip(InputSelection.Skipped file, Mapper<R, K, V> mapper, Emitter<K, V> out)
      throws IOException {
    attempt.reading(file.split());
    if (file.named()) {
      mapper.skippedNamed(file.relativePath(), out);
    } else {
      mapper.skipped(file.relativePath(), out);
    }
  }

  void read(int index, Mapper<R, K, V> mapper, Emitter<K, V> out) throws IOException {
    InputSplit split = splits.get(index);
    Progress progress = attempt.progress();
    long before = done;
    StoredSplit.Listener listener =
        (position, _) -> {
          progress.reached(
              (before + Math.clamp(position - split.getStart(), 0, length(split))) / total);
          progress.step();
        };
    Sink<R> records =
        record -> {
          progress.step();
          mapper.map(record, out);
        };
    attempt.reading(split);
    FileReader reader = scan.reader(index);
    pipeline
        .input()
        .read(
            head.around(
                new StoredSplit(
                    split,
                    reader::read,
                    attempt.faults(),
                    listener,
                    attempt.inputFiles().rankOf(split))),
            records);
    attempt.readingNothing();
    done += length(split);
    progress.reached(done / total);
  }

  /** Maps all the splits, and lets the mapper finish. */
  void readAll(Emitter<K, V> out) throws IOException {
    Mapper<R, K, V> mapper = mapper();
    for (InputSelection.Skipped file : attempt.skipped()) {
      skip(file, mapper, out);
    }
    for (int i = 0; i < splits.size(); i++) {
      read(i, mapper, out);
    }
    mapper.finish(out);
  }

  private static long length(InputSplit split) {
    return split.getEnd() - split.getStart();
  }

  @Override
  public void close() throws IOException {
    scan.close();
  }
}
