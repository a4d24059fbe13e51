package roost.runner.task;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import roost.api.Bytes;
import roost.api.Finisher;
import roost.api.KeyRange;
import roost.api.Pipeline;
import roost.api.ReduceCost;
import roost.api.Split;
import roost.api.Trailer;
import roost.runner.attempt.Attempt;
import roost.wire.JobTotals;
import roost.wire.KeyRanges;
import roost.wire.proto.Launch;
import roost.wire.proto.NamedFile;

/** Runs an attempt by its phase. */
public final class Tasks {
  private static final int MOST_RANGE_BYTES = 1 << 20;
  private static final int MOST_SUMMARY_CHARS = 1 << 20;

  private Tasks() {}

  public static void run(Attempt attempt, Pipeline<?, ?, ?> pipeline) throws IOException {
    if (attempt.job().setup().getJob().getSpec().hasMends()) {
      runOnlyKeptWork(attempt, pipeline);
      return;
    }
    switch (attempt.id().getPhase()) {
      case SAMPLE -> {
        if (attempt.id().getTask() == 0) {
          check(attempt, pipeline);
          estimate(attempt, pipeline);
        }
        Sampling.run(attempt, withoutReferencesIfKept(attempt, pipeline));
      }
      case MAP -> {
        if (attempt.job().setup().getReduces() == 0) {
          MapTask.runToText(attempt, pipeline);
        } else if (pipeline.keptVersion() == null) {
          MapTask.runToShuffle(attempt, pipeline);
        } else {
          KeptMapTask.run(attempt, pipeline);
        }
      }
      case GATHER -> ReduceTask.gather(attempt, withoutReferencesIfKept(attempt, pipeline));
      case REDUCE -> {
        if (attempt.launch().getPiecesCount() > 0) {
          FragmentTasks.mend(attempt, Objects.requireNonNull(pipeline.mender(), "No mender"));
        } else {
          ReduceTask.reduce(attempt, pipeline);
        }
      }
      case FRAGMENT -> FragmentTasks.run(attempt, pipeline);
      case JOIN -> join(attempt, pipeline.trailer());
      case FINISH -> finish(attempt, Objects.requireNonNull(pipeline.finisher(), "No finisher"));
      case UNRECOGNIZED -> throw new IllegalArgumentException("Unknown phase in " + attempt.id());
    }
  }

  /**
   * For a job that mends. A reduce is there only to wait until its homes have all their records.
   */
  private static void runOnlyKeptWork(Attempt attempt, Pipeline<?, ?, ?> pipeline)
      throws IOException {
    switch (attempt.id().getPhase()) {
      case SAMPLE -> Sampling.run(attempt, attempt.withholdReferences());
      case MAP -> KeptMapTask.run(attempt, pipeline);
      case GATHER -> ReduceTask.gather(attempt, attempt.withholdReferences());
      case REDUCE, FRAGMENT -> attempt.result().setDigest(attempt.launch().getDigest());
      case JOIN, FINISH, UNRECOGNIZED -> {}
    }
  }

  private static Pipeline<?, ?, ?> withoutReferencesIfKept(
      Attempt attempt, Pipeline<?, ?, ?> pipeline) throws IOException {
    return pipeline.keptVersion() == null ? pipeline : attempt.withholdReferences();
  }

  public static void check(Attempt attempt, Pipeline<?, ?, ?> pipeline) throws IOException {
    if (pipeline.check() != null) {
      pipeline.check().check(attempt.context());
    }
  }

  private static void estimate(Attempt attempt, Pipeline<?, ?, ?> pipeline) throws IOException {
    if (pipeline.reduceCost() != null) {
      ReduceCost cost = attempt.create(pipeline.reduceCost());
      attempt
          .result()
          .getPieceCostBuilder()
          .setStartNanos(cost.start().toNanos())
          .setNanosPerByte(cost.nanosPerByte())
          .setFiles(cost.files())
          .setInKeyOrder(cost.inKeyOrder())
          .setDivisible(pipeline.mender() != null);
    }
  }

  /** Writes only the trailer. The log joins the files, when it records this task's result. */
  private static void join(Attempt attempt, @Nullable Trailer trailer) throws IOException {
    Launch launch = attempt.launch();
    // A part's first piece has a file even if it wrote nothing, so that the part exists.
    List<NamedFile> written =
        launch.getPiecesList().stream()
            .filter(attempt::isMainPart)
            .filter(piece -> piece.getData().getSize() > 0)
            .toList();
    if (trailer != null && written.size() > 1) {
      List<Split> pieces =
          IntStream.range(0, written.size())
              .mapToObj(i -> attempt.open(written.get(i), i, launch.getLocationsList()))
              .toList();
      trailer.append(
          attempt.context(), pieces, attempt.outputFiles().open(pieces.getFirst().path()));
    }
  }

  private static void finish(Attempt attempt, Finisher finisher) throws IOException {
    Finisher.Results results =
        new Finisher.Results() {
          @Override
          public Map<String, Long> counters() {
            Map<String, Long> totals = new TreeMap<>();
            JobTotals.sum(
                    attempt.job().setup().getJob().getEarlierStages().getCountersList(),
                    attempt.launch().getCountersList())
                .forEach(c -> totals.put(c.getName(), c.getValue()));
            return totals;
          }

          @Override
          public List<byte[]> notes() {
            return new LoggedNotes(attempt);
          }

          @Override
          public int parts() {
            return attempt.job().setup().getReduces() == 0
                ? notes().size()
                : attempt.job().layout().parts();
          }

          @Override
          public OutputStream create(String name) throws IOException {
            return attempt.outputFiles().create(name);
          }

          @Override
          public void sizeNextStage(int maps, int reduces) {
            if (maps < 0 || reduces < 0) {
              throw new IllegalArgumentException(
                  "A stage can't have %d maps and %d reduces".formatted(maps, reduces));
            }
            attempt.result().getNextStageBuilder().setMaps(maps).setReduces(reduces);
          }

          @Override
          public void narrowNextStage(List<KeyRange<Bytes>> encoded) {
            List<ByteString> edges =
                KeyRanges.edgesOf(
                    encoded, range -> range.from().copy(), range -> range.to().copy());
            if (edges.stream().mapToLong(ByteString::size).sum() > MOST_RANGE_BYTES) {
              throw new IllegalArgumentException(
                  "A stage's key ranges may take 1 MiB. Join neighbours.");
            }
            attempt.result().getNextStageBuilder().clearKeyRanges().addAllKeyRanges(edges);
          }

          @Override
          public void skipNextStage() {
            attempt.result().getNextStageBuilder().setSkipped(true);
          }
        };
    String summary = finisher.finish(attempt.context(), results);
    if (summary.length() > MOST_SUMMARY_CHARS) {
      throw new IOException("The finisher's summary is over a million characters. Write a file.");
    }
    attempt.result().setSummary(summary);
  }
}
