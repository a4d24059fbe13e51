package roost.runner.task;

import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.stream.StreamSupport;
import roost.api.Bytes;
import roost.api.Gatherer;
import roost.api.Pipeline;
import roost.api.Reducer;
import roost.runner.attempt.Attempt;
import roost.runner.input.Poster;
import roost.wire.Layout;
import roost.wire.proto.Fragment;
import roost.wire.proto.ReadPartition;

/** Runs the reducer or the gatherer over what the partitions' homes have merged for it. */
final class ReduceTask {
  /**
   * A kept pipeline's first reducers may take seconds to make, in which disks and links would idle.
   */
  private static final int BYTES_AHEAD = 8 << 20;

  private ReduceTask() {}

  static <K, V> void reduce(Attempt attempt, Pipeline<?, K, V> pipeline) throws IOException {
    Layout layout = attempt.job().layout();
    if (!layout.isCut()) {
      throw new IllegalStateException("A reduce was launched before its part was known");
    }
    List<Layout.Read> reads =
        attempt.launch().hasFragment()
            ? layout.readsOf(attempt.launch().getFragment())
            : layout.readsOf(attempt.id().getTask());
    try (ReduceReader<K, V> input = new ReduceReader<>(attempt, pipeline, reads);
        var _ = attempt.job().heap().onWait(input::close)) {
      if (pipeline.keptVersion() != null && !attempt.job().hasMadeAReducer()) {
        input.readAhead(BYTES_AHEAD);
      }
      Reducer<K, V> reducer =
          attempt.create(Objects.requireNonNull(pipeline.reducer(), "The job has no reducer"));
      attempt.job().madeAReducer();
      attempt.progress().beginReducing();
      reducer.read(input);
      reducer.finish();
    }
    attempt.result().setDigest(attempt.launch().getDigest());
  }

  /** Reads a fragment's records only to find the keys that divide them evenly. */
  static void survey(Attempt attempt) throws IOException {
    Fragment fragment = attempt.launch().getFragment();
    List<Layout.Read> reads = attempt.job().layout().readsOf(fragment);
    EvenCuts cuts = new EvenCuts(fragment.getSurveyInto());
    for (int i = 0; i < reads.size(); i++) {
      Section.of(attempt, reads, i, 0)
          .read(
              Bytes::length,
              key -> {
                long bytes = 0;
                for (int length : key) {
                  bytes += length;
                }
                cuts.add(key.key(), bytes);
                return true;
              });
    }
    attempt.result().addAllSampledKeys(cuts.starts()).setDigest(attempt.launch().getDigest());
  }

  static void gather(Attempt attempt, Pipeline<?, ?, ?> pipeline) throws IOException {
    Gatherer gatherer =
        attempt.create(Objects.requireNonNull(pipeline.gatherer(), "The job has no gatherer"));
    ReadPartition request =
        Section.request(attempt).setPartition(attempt.job().layout().notices()).build();
    new Section(attempt, request, 0, attempt.progress()::reached)
        .read(
            Poster::decode,
            notice -> {
              Poster least =
                  StreamSupport.stream(notice.spliterator(), false)
                      .reduce(Poster.LEAST)
                      .orElseThrow();
              attempt.inputFiles().learn(least.id(), least.path());
              gatherer.gather(notice.key(), least.id());
              return true;
            });
    gatherer.finish();
    attempt
        .result()
        .setDigest(request.getDigest())
        .setOpenedFiles(attempt.job().setup().getJob().hasKeptInput() && attempt.hasOpenedFiles());
  }
}
