package roost.runner.task;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import roost.api.Pipeline;
import roost.client.RoostClient;
import roost.runner.attempt.Attempt;
import roost.wire.proto.FileData;
import roost.wire.proto.GroupLocation;
import roost.wire.proto.InputSplit;

/** Runs the mapper on small windows of the input, to learn which keys it emits. */
final class Sampling<R, K, V> {
  /** Long records may cost the sample this fraction of the files that it draws from. */
  private static final int SHARE_FOR_LONG_RECORDS = 32;

  private final Attempt attempt;
  private final Pipeline<R, K, V> pipeline;
  private final List<InputSplit> windows;
  private final long budget;
  private long spent;

  /** A window lay within one record, so the next probably will. */
  private boolean longRecords;

  private Sampling(Attempt attempt, Pipeline<R, K, V> pipeline) {
    this.attempt = attempt;
    this.pipeline = pipeline;
    windows = attempt.launch().getSplitsList();
    budget =
        attempt.splits().stream()
                .map(InputSplit::getFile)
                .distinct()
                .mapToLong(file -> file.getData().getSize())
                .sum()
            / SHARE_FOR_LONG_RECORDS;
  }

  static <R, K, V> void run(Attempt attempt, Pipeline<R, K, V> pipeline) throws IOException {
    new Sampling<>(attempt, pipeline).sampleAll();
  }

  private void sampleAll() throws IOException {
    Set<String> accepted = new HashSet<>(attempt.context().inputs());
    if (accepted.isEmpty()) {
      attempt.create(pipeline.mapper()); // If that fails, it does so before any map has started.
    }
    SampledFile file = null;
    long fileIndex = 0;
    SampledWindow.Keys costly = null;
    for (int i = 0; i < windows.size(); i++) {
      InputSplit window = windows.get(i);
      SampledWindow.Keys keys = SampledWindow.Keys.NONE;
      if (costly != null && fileIndex == window.getFileIndex()) {
        keys = costly;
      } else if (accepted.contains(window.getFile().getPath())
          && (!longRecords || spent <= budget * i / windows.size())) {
        if (file == null || fileIndex != window.getFileIndex()) {
          file = open(window.getFile().getData());
          fileIndex = window.getFileIndex();
        }
        long before = spent;
        keys = sample(window, file);
        // One costly window stands for the task's others in its file.
        costly = spent > before ? keys : null;
      }
      List<ByteString> sent = thinned(keys.keys(), attempt.launch().getKeysPerSplit());
      attempt
          .result()
          .addAllSampledKeys(sent)
          .addKeysPerSplit(sent.size())
          .addOutputPerByte(keys.outputPerByte());
    }
  }

  /** The middle ones of equal stretches. */
  private static List<ByteString> thinned(List<ByteString> keys, int most) {
    return most == 0 || keys.size() <= most
        ? keys
        : IntStream.range(0, most)
            .mapToObj(i -> keys.get((2 * i + 1) * keys.size() / (2 * most)))
            .toList();
  }

  private SampledWindow.Keys sample(InputSplit window, SampledFile file) throws IOException {
    // Only a kept pipeline must emit as it reads, so that where to stop doesn't depend on timing.
    boolean readsOn = pipeline.keptVersion() != null && pipeline.input().splittable();
    SampledWindow.Keys keys =
        longRecords ? SampledWindow.Keys.NONE : sampleFrom(window.getStart(), window, file, false);
    if (readsOn && keys.keys().isEmpty()) {
      keys = sampleFrom(window.getStart(), window, file, true);
    }
    // Plain gzip can be read only from its start.
    return keys.keys().isEmpty() && window.getStart() > 0
        ? sampleFrom(0, window, file, readsOn)
        : keys;
  }

  private SampledWindow.Keys sampleFrom(
      long start, InputSplit window, SampledFile file, boolean readsOn) throws IOException {
    long enough = start + window.getEnd() - window.getStart();
    long end = readsOn ? window.getFile().getData().getSize() : enough;
    SampledWindow<R, K, V> sampled =
        new SampledWindow<>(
            attempt,
            pipeline,
            window.toBuilder().setStart(start).setEnd(end).build(),
            enough,
            readsOn);
    SampledWindow.Keys keys = sampled.keys(file);
    if (readsOn && sampled.wasCostly()) {
      longRecords = true;
      spent += sampled.bytesRead();
    }
    return keys;
  }

  private SampledFile open(FileData data) {
    RoostClient client = attempt.machine().client();
    List<GroupLocation> locations = attempt.launch().getLocationsList();
    return new SampledFile(
        data.getSize(), () -> client.reader(data, locations, attempt.inputBytes(), false));
  }
}
