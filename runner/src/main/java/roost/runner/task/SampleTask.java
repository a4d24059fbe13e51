package roost.runner.task;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import roost.api.Mapper;
import roost.api.Pipeline;
import roost.client.RoostClient;
import roost.runner.attempt.Attempt;
import roost.runner.input.StoredSplit;
import roost.wire.proto.FileData;
import roost.wire.proto.GroupLocation;
import roost.wire.proto.InputSplit;

/** Runs the mapper on small windows of the input, to learn which keys it emits. One per window. */
final class SampleTask<R, K, V> implements UnpartitionedEmitter<K, V> {
  // A format may read far past a window: all of a gzip file, or a long header.
  private static final long ENOUGH_BYTES = 1 << 20;
  private static final long MOST_BYTES = 16 << 20;

  private final Attempt attempt;
  private final Pipeline<R, K, V> pipeline;
  private final InputSplit window;
  private final KeySample sample = new KeySample();
  private long bytesRead;
  private boolean cutShort;

  private SampleTask(Attempt attempt, Pipeline<R, K, V> pipeline, InputSplit window) {
    this.window = window;
    this.attempt = attempt;
    this.pipeline = pipeline;
  }

  static <R, K, V> void run(Attempt attempt, Pipeline<R, K, V> pipeline) throws IOException {
    Set<String> accepted = new HashSet<>(attempt.context().inputs());
    if (accepted.isEmpty()) {
      attempt.create(pipeline.mapper()); // If that fails, it does so before any map has started.
    }
    SampledFile file = null;
    long fileIndex = 0;
    for (InputSplit window : attempt.launch().getSplitsList()) {
      List<ByteString> keys = List.of();
      if (accepted.contains(window.getFile().getPath())) {
        if (file == null || fileIndex != window.getFileIndex()) {
          file = open(attempt, window.getFile().getData());
          fileIndex = window.getFileIndex();
        }
        keys = new SampleTask<>(attempt, pipeline, window).sample(file);
        if (keys.isEmpty() && window.getStart() > 0) {
          // Plain gzip can be read only from its start.
          long length = window.getEnd() - window.getStart();
          InputSplit atStart = window.toBuilder().setStart(0).setEnd(length).build();
          keys = new SampleTask<>(attempt, pipeline, atStart).sample(file);
        }
      }
      attempt.result().addAllSampledKeys(keys).addKeysPerSplit(keys.size());
    }
  }

  private static SampledFile open(Attempt attempt, FileData data) {
    RoostClient client = attempt.machine().client();
    List<GroupLocation> locations = attempt.launch().getLocationsList();
    return new SampledFile(
        data.getSize(), () -> client.reader(data, locations, attempt.inputBytes(), false));
  }

  private List<ByteString> sample(SampledFile file) throws IOException {
    attempt.reading(window.getFile().getPath());
    Mapper<R, K, V> mapper = attempt.create(pipeline.mapper());
    try {
      StoredSplit split = new StoredSplit(window, file::read, attempt.faults(), this::beforeRead);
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
    file.endWindow();
    return sample.keys();
  }

  private void beforeRead(long position, int bytes) throws IOException {
    attempt.progress().step();
    if (sample.isEmpty()
        ? bytesRead > MOST_BYTES
        : bytesRead > ENOUGH_BYTES || position >= window.getEnd() - 1) {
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
