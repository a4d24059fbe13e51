package roost.runner.task;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import roost.api.Bytes;
import roost.api.Pipeline;
import roost.api.ReduceInput;
import roost.runner.attempt.Attempt;
import roost.shuffle.records.KeyRange;
import roost.shuffle.records.MergeCursor;
import roost.shuffle.records.RecordCursor;
import roost.wire.KeyRanges;
import roost.wire.Layout;
import roost.wire.proto.ReadPartition;

/** Gives a reducer its records from their homes, through one stream at a time. */
final class ReduceReader<K, V> implements ReduceInput<K, V>, AutoCloseable {
  /** More would make the request too long, and are hardly in runs of their own. */
  private static final int MOST_LABELS_SENT = 1 << 14;

  private final Attempt attempt;
  private final Pipeline<?, K, V> pipeline;
  private final List<Layout.Read> reads;
  private final AtomicReference<@Nullable Section> ahead = new AtomicReference<>();

  ReduceReader(Attempt attempt, Pipeline<?, K, V> pipeline, List<Layout.Read> reads) {
    this.attempt = attempt;
    this.pipeline = pipeline;
    this.reads = reads;
  }

  /** Starts on the first bytes, in case all records will be wanted. */
  void readAhead(int bytes) throws IOException {
    ahead.set(reads.isEmpty() ? null : Section.of(attempt, reads, 0, bytes));
  }

  @Override
  public void read(Taker<K, V> taker) throws IOException {
    boolean going = true;
    for (int i = 0; going && i < reads.size(); i++) {
      Section begun = ahead.getAndSet(null);
      Section section = begun == null ? Section.of(attempt, reads, i, 0) : begun;
      going = feed(section, UnaryOperator.identity(), taker);
    }
  }

  @Override
  public void read(Bytes from, @Nullable Bytes to, @Nullable Set<Long> labels, Taker<K, V> taker)
      throws IOException {
    if (pipeline.keptVersion() == null) {
      throw new IllegalStateException("Only a kept pipeline's reducer can read a range of keys");
    }
    close();
    KeyRanges.Range wanted =
        new KeyRanges.Range(
            ByteString.copyFrom(from.copy()), to == null ? null : ByteString.copyFrom(to.copy()));
    for (Layout.Read read : reads) {
      KeyRanges.Range keys = read.keys().and(wanted).orElse(null);
      if (keys != null && !feed(new Layout.Read(read.partition(), keys), labels, taker)) {
        return;
      }
    }
  }

  private boolean feed(Layout.Read read, @Nullable Set<Long> labels, Taker<K, V> taker)
      throws IOException {
    ReadPartition.Builder request = Section.request(attempt, read);
    if (labels != null && labels.size() <= MOST_LABELS_SENT) {
      request.addAllLabels(labels);
    }
    return feed(
        new Section(attempt, request.build(), 0, _ -> attempt.progress().step()),
        all ->
            labels == null
                ? all
                : new MergeCursor(List.of(all), of -> labels.contains(of.label()), KeyRange.ALL),
        taker);
  }

  private boolean feed(Section section, UnaryOperator<RecordCursor> filter, Taker<K, V> taker)
      throws IOException {
    return section.read(
        filter,
        value -> {
          attempt.progress().advance();
          return pipeline.values().decode(value);
        },
        key -> {
          if (pipeline.keptVersion() != null) {
            attempt.valuesComeFrom(key);
          }
          return taker.take(pipeline.keys().decode(key.key()), key);
        });
  }

  /** Drops what was read ahead, which holds its home's memory. Any thread may call it. */
  @Override
  public void close() {
    Section begun = ahead.getAndSet(null);
    if (begun != null) {
      begun.close();
    }
  }
}
