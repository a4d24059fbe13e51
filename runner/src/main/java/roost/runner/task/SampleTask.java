package roost.runner.task;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import roost.api.Mapper;
import roost.api.Pipeline;
import roost.client.FileReader;
import roost.runner.attempt.Attempt;
import roost.wire.proto.InputSplit;

/** Runs the mapper on small windows of the input, to learn which keys it emits. One per window. */
final class SampleTask<R, K, V> implements UnpartitionedEmitter<K, V> {
  // A format may read far past a window: all of a gzip file, or a long header.
  private static final long ENOUGH_BYTES = 1 << 20;
  private static final long MOST_BYTES = 16 << 20;

  private final Attempt attempt;
  private final Pipeline<R, K, V> pipeline;
  private final KeySample sample = new KeySample();
  private long bytesRead;
  private boolean cutShort;

  private SampleTask(Attempt attempt, Pipeline<R, K, V> pipeline) {
    this.attempt = attempt;
    this.pipeline = pipeline;
  }

  static <R, K, V> void run(Attempt attempt, Pipeline<R, K, V> pipeline) throws IOException {
    Set<String> accepted = new HashSet<>(attempt.context().inputs());
    if (accepted.isEmpty()) {
      attempt.create(pipeline.mapper()); // If that fails, it does so before any map has started.
    }
    for (InputSplit window : attempt.launch().getSplitsList()) {
      List<ByteString> keys = List.of();
      if (accepted.contains(window.getFile().getPath())) {
        keys = new SampleTask<>(attempt, pipeline).sample(window);
        if (keys.isEmpty() && window.getStart() > 0) {
          // Plain gzip can be read only from its start.
          long length = window.getEnd() - window.getStart();
          InputSplit atStart = window.toBuilder().setStart(0).setEnd(length).build();
          keys = new SampleTask<>(attempt, pipeline).sample(atStart);
        }
      }
      attempt.result().addAllSampledKeys(keys).addKeysPerSplit(keys.size());
    }
  }

  private List<ByteString> sample(InputSplit window) throws IOException {
    attempt.reading(window.getFile().getPath());
    FileReader reader =
        attempt
            .machine()
            .client()
            .reader(
                window.getFile().getData(),
                attempt.launch().getLocationsList(),
                attempt.inputBytes(),
                false);
    Mapper<R, K, V> mapper = attempt.create(pipeline.mapper());
    try {
      StoredSplit split = new StoredSplit(window, reader, attempt.faults(), this::afterRead);
      pipeline.input().read(split, record -> mapper.map(record, this));
    } catch (IOException | RuntimeException e) {
      if (!cutShort) {
        throw e;
      }
    }
    if (!cutShort || sample.isEmpty()) {
      mapper.finish(this);
    }
    attempt.closeJobObjects();
    return sample.keys();
  }

  private void afterRead(long position, int bytes) throws IOException {
    attempt.progress().step();
    if (bytesRead > (sample.isEmpty() ? MOST_BYTES : ENOUGH_BYTES)) {
      cutShort = true;
      throw new IOException("The sample is complete at byte " + position);
    }
    bytesRead += bytes;
  }

  @Override
  public void emit(K key, V value) throws IOException {
    attempt.progress().step();
    sample.add(pipeline.keys().encode(key));
  }

  @Override
  public void emitTo(int partition, K key, V value) {}
}
