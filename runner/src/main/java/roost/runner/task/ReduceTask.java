package roost.runner.task;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.StreamSupport;
import roost.api.Bytes;
import roost.api.Gatherer;
import roost.api.Pipeline;
import roost.api.Reducer;
import roost.runner.attempt.Attempt;
import roost.runner.attempt.ClusterFaults;
import roost.runner.input.Poster;
import roost.shuffle.records.KeyGroups;
import roost.shuffle.records.SectionReader;
import roost.shuffle.task.SectionInput;
import roost.wire.Layout;
import roost.wire.methods.RunnerMethods;
import roost.wire.proto.ReadPartition;
import roost.wire.rpc.Exchange;

/** Runs the reducer or the gatherer over what the partitions' homes have merged for it. */
final class ReduceTask {
  private interface KeyConsumer<V> {
    void accept(KeyGroups<V> key) throws IOException;
  }

  private ReduceTask() {}

  static <K, V> void reduce(Attempt attempt, Pipeline<?, K, V> pipeline) throws IOException {
    Layout layout = attempt.job().layout();
    if (!layout.isCut()) {
      throw new IllegalStateException("A reduce was launched before its part was known");
    }
    Reducer<K, V> reducer =
        attempt.create(Objects.requireNonNull(pipeline.reducer(), "The job has no reducer"));
    List<Layout.Read> reads =
        reducer.needsInput() ? layout.readsOf(attempt.id().getTask()) : List.of();
    Function<Bytes, V> decode =
        value -> {
          attempt.progress().advance();
          return pipeline.values().decode(value);
        };
    for (int i = 0; i < reads.size(); i++) {
      int done = i;
      read(
          attempt,
          request(attempt, reads.get(i)),
          fraction -> attempt.progress().reached((done + fraction) / reads.size()),
          decode,
          key -> {
            if (pipeline.keptVersion() != null) {
              attempt.valuesComeFrom(key);
            }
            reducer.reduce(pipeline.keys().decode(key.key()), key);
          });
    }
    reducer.finish();
    attempt.result().setDigest(attempt.launch().getDigest());
  }

  static void gather(Attempt attempt, Pipeline<?, ?, ?> pipeline) throws IOException {
    if (pipeline.keptVersion() != null) {
      attempt.withholdReferences();
    }
    Gatherer gatherer =
        attempt.create(Objects.requireNonNull(pipeline.gatherer(), "The job has no gatherer"));
    ReadPartition request = request(attempt).setPartition(attempt.job().layout().notices()).build();
    read(
        attempt,
        request,
        attempt.progress()::reached,
        Poster::decode,
        notice -> {
          Poster least =
              StreamSupport.stream(notice.spliterator(), false).reduce(Poster.LEAST).orElseThrow();
          attempt.inputFiles().learn(least.id(), least.path());
          gatherer.gather(notice.key(), least.id());
        });
    gatherer.finish();
    attempt
        .result()
        .setDigest(request.getDigest())
        .setOpenedFiles(attempt.job().setup().getJob().hasKeptInput() && attempt.hasOpenedFiles());
  }

  private static ReadPartition.Builder request(Attempt attempt) {
    return ReadPartition.newBuilder()
        .setJob(attempt.id().getJob())
        .setDigest(attempt.launch().getDigest());
  }

  private static ReadPartition request(Attempt attempt, Layout.Read read) {
    ReadPartition.Builder request = request(attempt).setPartition(read.partition());
    if (!read.keys().from().isEmpty()) {
      request.setFromKey(read.keys().from());
    }
    Optional.ofNullable(read.keys().to()).ifPresent(request::setToKey);
    return request.build();
  }

  private static <V> void read(
      Attempt attempt,
      ReadPartition request,
      SectionInput.Listener progress,
      Function<Bytes, V> decode,
      KeyConsumer<V> keys)
      throws IOException {
    ClusterFaults faults = attempt.faults();
    try (Exchange worker =
        faults.call(() -> attempt.machine().openShuffle(RunnerMethods.READ_PARTITION, request))) {
      InputStream section =
          faults.watch(new SectionInput(worker, progress), _ -> attempt.progress().step());
      KeyGroups<V> groups =
          new KeyGroups<>(
              faults.call(
                  () ->
                      new SectionReader(
                          section, SectionInput.identityOf(request), 0, faults::record)),
              decode);
      while (groups.nextKey()) {
        attempt.progress().step();
        keys.accept(groups);
      }
      section.transferTo(OutputStream.nullOutputStream());
    }
  }
}
