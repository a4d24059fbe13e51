package roost.runner.attempt;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import roost.api.BadInputException;
import roost.api.Codec;
import roost.api.Job;
import roost.api.Pipeline;
import roost.api.TaskContext;
import roost.api.Trailer;
import roost.folders.SpaceLedger;
import roost.runner.task.Tasks;
import roost.wire.RoostException;
import roost.wire.proto.AttemptEnded;
import roost.wire.proto.AttemptFailure;
import roost.wire.proto.AttemptFailure.Blame;
import roost.wire.proto.AttemptId;
import roost.wire.proto.Counter;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.InputSplit;
import roost.wire.proto.JobSpec;
import roost.wire.proto.Launch;
import roost.wire.proto.NamedFile;
import roost.wire.proto.Phase;
import roost.wire.proto.RunnerJob;

class AttemptTest {
  private static final String NO_SPACE = "No space left on device";

  @TempDir Path scratch;
  private RunningJob job;

  @BeforeEach
  void defineJob() {
    RunnerJob.Builder setup = RunnerJob.newBuilder().setReduces(1).addScratchFolders("" + scratch);
    setup.getJobBuilder().getSpecBuilder().setInput("/_in/");
    Job idle = _ -> Pipeline.map((_, _) -> {}, Codec.LONG, Codec.LONG, _ -> (_, _) -> {});
    job = new RunningJob(setup.build(), _ -> idle, SharedHeap.ofThisJvm());
  }

  @Test
  void blameFollowsTheCauseHoweverItIsWrapped() {
    AttemptEnded badInput = failWith(new IllegalStateException(new BadInputException("line 3")));
    assertThat(badInput.getFailure().getBlame()).isEqualTo(Blame.INPUT);
    assertThat(badInput.getFailure().getMessage()).isEqualTo("line 3");

    AttemptEnded bug = failWith(new ArithmeticException("by zero"));
    assertThat(bug.hasFailure()).isTrue();
    assertThat(bug.getFailure().getBlame()).isEqualTo(Blame.TASK);
    assertThat(bug.getLog()).contains("by zero", "AttemptTest.java");
  }

  @Test
  void aJobIsRefusedIfItsSpecWouldSkipAStep() {
    Job finishing = _ -> plain().finish((_, _) -> "");

    assertThat(submit(finishing, JobSpec.newBuilder()).getFailure().getMessage())
        .contains("Upgrade");
    assertThat(submit(finishing, JobSpec.newBuilder().setHasFinisher(true)).hasResult()).isTrue();
  }

  @Test
  void keptWorkSeesNothingThatTheCheckLeftInTheJobsOwnObjects() {
    List<String> seen = new ArrayList<>();
    Job leaking =
        _ -> {
          List<String> table = new ArrayList<>();
          return plain()
              .keep("1")
              .check(_ -> table.add("a reference"))
              .gather(
                  _ -> {
                    seen.add("gatherer saw " + table);
                    throw new BadInputException("enough");
                  });
        };
    var _ = submit(leaking, JobSpec.newBuilder().setHasGatherer(true));
    var _ = attempt().run(Tasks::check);
    Launch.Builder gather = Launch.newBuilder();
    gather.getAttemptBuilder().setPhase(Phase.GATHER);
    var _ = new Attempt(attempt().machine(), job, gather.build()).run(Tasks::run);

    assertThat(seen).containsExactly("gatherer saw []");
  }

  @Test
  void aSwallowedDiskErrorFailsTheAttemptWithoutBlame() {
    AttemptEnded ended = attempt().run((attempt, _) -> swallowDiskError(attempt));
    assertThat(ended.getFailure().getBlame()).isEqualTo(Blame.CLUSTER);
  }

  @Test
  void aWorkFolderThatTheTaskReplacedIsNoFaultOfTheCluster() {
    Attempt.Work replace =
        (attempt, _) -> {
          Path work = attempt.context().workFolder();
          Files.delete(work);
          Files.createFile(work);
          Files.createFile(attempt.context().workFolder().resolve("file"));
        };
    assertThat(attempt().run(replace).getFailure().getBlame()).isEqualTo(Blame.TASK);
  }

  @Test
  void whatTheClusterWillAlwaysRefuseUsesUpATry() {
    RoostException refusal = new RoostException(ErrorCode.INVALID, "too large");
    AttemptEnded ended = attempt().run((attempt, _) -> attempt.faults().record(refusal));
    assertThat(ended.getFailure().getBlame()).isEqualTo(Blame.TASK);
  }

  @Test
  void anInterruptThatTheJobLeftUsesUpATry() {
    AttemptEnded ended =
        attempt()
            .run(
                (attempt, _) -> {
                  try (FileChannel file =
                      FileChannel.open(Files.createFile(scratch.resolve("f")))) {
                    Thread.currentThread().interrupt();
                    attempt.faults().run(file::size);
                  }
                });
    assertThat(ended.getFailure().getBlame()).isEqualTo(Blame.TASK);
    assertThat(ended.getFailure().getMessage()).contains("interrupted");
  }

  @Test
  void aFullLocalDiskIsALackOfSpace() {
    Attempt.Work fill =
        (a, _) -> {
          Files.write(a.context().workFolder().resolve("copy"), new byte[1000]);
          a.faults().run(() -> Files.writeString(Path.of("/dev/full"), "x"));
        };
    AttemptFailure failure = attempt().run(fill).getFailure();
    assertThat(failure.getBlame()).isEqualTo(Blame.SPACE);
    assertThat(failure.getWrittenBytes()).isEqualTo(1000);
  }

  @Test
  void anotherDisksWordsProveNothingThoughTheWorkFolderIsInUse() {
    Attempt.Work fill =
        (a, _) -> {
          Files.write(a.context().workFolder().resolve("copy"), new byte[1000]);
          Files.writeString(Path.of("/dev/full"), "x");
        };
    assertThat(attempt().run(fill).getFailure())
        .extracting(AttemptFailure::getBlame, AttemptFailure::hasUnprovenBytes)
        .containsExactly(Blame.TASK, true);
  }

  @ParameterizedTest
  @ValueSource(strings = {NO_SPACE, "sort: write failed: " + NO_SPACE})
  void aTaskThatHasTidiedUpTellsItsWorkerWhatItsProgramsWrote(String message) {
    Attempt.Work tidy =
        (a, _) -> {
          new ProcessBuilder("sh", "-c", "head -c 20M /dev/zero >file; rm file")
              .directory(a.context().workFolder().toFile())
              .start()
              .onExit()
              .join();
          throw new IOException(message);
        };
    assertThat(attempt().run(tidy).getFailure().getUnprovenBytes())
        .isBetween(20L << 20, 1000L << 20);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFullDiskThatIsNotTheWorkersCostsATry(boolean used) {
    assertThat(verdict(new IOException(NO_SPACE), used, 300).getBlame()).isEqualTo(Blame.TASK);
    assertThat(verdict(new IOException(NO_SPACE), used, 50).getBlame()).isEqualTo(Blame.TASK);
    assertThat(verdict(new IOException(NO_SPACE), used, 2).getBlame()).isEqualTo(Blame.SPACE);
  }

  @ParameterizedTest
  @CsvSource({"12, 1000, SPACE", "12, 50, TASK", "900, 9000, TASK"})
  void aTaskThatWroteMoreThanADisksLastBytesIsBelievedUnseen(
      long freeMib, long totalMib, Blame blame) throws IOException {
    OwnFiles files = new OwnFiles();
    Files.delete(Files.write(scratch.resolve("file"), new byte[13 << 20]));
    var disk = new SpaceLedger.Gauge(totalMib << 20, freeMib << 20);
    assertThat(
            files
                .complete(AttemptFailure.newBuilder().setUnprovenBytes(0), List.of(disk))
                .getBlame())
        .isEqualTo(blame);
  }

  @Test
  void norIsALargeDiskWithATenthFreeToBlame() {
    var large = new SpaceLedger.Gauge(2000L << 30, 200L << 30);
    assertThat(verdict(new IOException(NO_SPACE), true, large).getBlame()).isEqualTo(Blame.TASK);
  }

  @Test
  void aDiskOfUnknownSizeIsNotTakenForFull() {
    var unknown = new SpaceLedger.Gauge(0, 0);
    assertThat(verdict(new IOException(NO_SPACE), true, unknown).getBlame()).isEqualTo(Blame.TASK);
  }

  @Test
  void theDiskIsKnownBeforeTheJobHasMadeAnyFolder() {
    assertThat(SpaceLedger.Gauge.of(scratch.resolve("job/attempt")).totalBytes())
        .isEqualTo(scratch.toFile().getTotalSpace());
  }

  @Test
  void aTemporaryFolderIsTheRunnersOwnOnlyIfItLiesBesideItsJobs() throws IOException {
    List<Path> folders = List.of(scratch.resolve("job"));
    assertThat(OwnFiles.ownTemporaryFolders(folders)).isEmpty();
    Path standIn = Files.createSymbolicLink(scratch.resolve("stand-in"), Path.of("/tmp"));
    assertThat(OwnFiles.ownTemporaryFolders(folders)).containsExactly(standIn);
  }

  @ParameterizedTest
  @CsvSource({
    "exited with status 1, 0, SPACE",
    "exited with status 1, 50, TASK",
    "sort: write failed: No space left on device, 2, SPACE",
    "sort: write failed: No space left on device, 50, TASK",
    "cat: /dev/full: No space left on device, 900, TASK"
  })
  void aCommandThatFailsBesideAFullDiskLacksSpace(String message, long freeMib, Blame blame) {
    assertThat(verdict(new IOException(message), true, freeMib).getBlame()).isEqualTo(blame);
  }

  private static AttemptFailure verdict(IOException error, boolean usedFolder, long freeMib) {
    return verdict(error, usedFolder, new SpaceLedger.Gauge(1000L << 20, freeMib << 20));
  }

  private static AttemptFailure verdict(
      IOException error, boolean usedFolder, SpaceLedger.Gauge disk) {
    return Verdict.inViewOf(List.of(disk), usedFolder, Verdict.of(error, null, ""), error);
  }

  @Test
  void keptWorkIsRefusedAValueThatAnotherTaskBuiltFromAReference() {
    RunnerJob.Builder setup = job.setup().toBuilder();
    setup.getJobBuilder().addStagedBuilder().setPath("table");
    job.update(setup.build());
    Attempt.Work table = (a, _) -> tableOf(a.context());
    Attempt.Work derived =
        (a, _) -> a.context().shared(Integer.class, () -> tableOf(a.context()).length());
    Attempt.Work plain = (a, _) -> a.context().shared(Long.class, () -> 1L);
    for (Attempt.Work check : List.of(table, derived, plain)) {
      assertThat(attempt().run(check).hasResult()).isTrue();
    }

    assertThat(runKept(table).getFailure().getMessage()).contains("may not read references");
    assertThat(runKept(derived).getFailure().getMessage()).contains("may not read references");
    assertThat(runKept(plain).hasResult()).isTrue();
  }

  @Test
  void aTaskThatTakesAValueBuiltFromAnOpenedFileHasOpenedItToo() {
    List<Boolean> opened = new ArrayList<>();
    for (int task = 0; task < 2; task++) {
      runKept(
          (a, _) -> {
            a.context().shared(String.class, () -> "plain");
            opened.add(a.hasOpenedFiles());
            // That the file can't be read is something learned from it, too.
            a.context()
                .shared(Throwable.class, () -> catchThrowable(() -> a.context().open("/list")));
            opened.add(a.hasOpenedFiles());
          });
    }
    assertThat(opened).containsExactly(false, true, true, true);
  }

  @Test
  void keptWorkSeesNothingThatOtherTasksPutIntoASharedValue() {
    List<String> seen = new ArrayList<>();
    attempt()
        .run(
            (a, _) ->
                a.context()
                    .shared(StringBuilder.class, StringBuilder::new)
                    .append("of a reference"));
    runKept(
        (a, _) -> seen.add(a.context().shared(StringBuilder.class, StringBuilder::new).toString()));
    assertThat(seen).containsExactly("");
  }

  @Test
  void reducersShareValuesOnlyWithThoseOfTheSameGathering() {
    List<Integer> seen = new ArrayList<>();
    for (long size : List.of(5L, 5L, 0L, 0L)) {
      Launch.Builder launch = Launch.newBuilder();
      launch.getAttemptBuilder().setPhase(Phase.REDUCE);
      launch.getGatheredBuilder().setSize(size);
      new Attempt(new Machine(null, null, "", null), job, launch.build())
          .run((a, _) -> seen.add(a.context().shared(Integer.class, seen::size)));
    }
    assertThat(seen).containsExactly(0, 0, 2, 2);
  }

  private static String tableOf(TaskContext context) throws IOException {
    return context.shared(String.class, () -> "" + context.reference("table"));
  }

  private AttemptEnded runKept(Attempt.Work work) {
    return attempt()
        .run(
            (attempt, pipeline) -> {
              attempt.withholdReferences();
              work.run(attempt, pipeline);
            });
  }

  @Test
  void aValueBuiltDespiteADiskErrorIsNotShared() {
    List<String> seen = new ArrayList<>();
    attempt().run((a, _) -> seen.add(a.context().shared(String.class, () -> swallowDiskError(a))));
    attempt().run((a, _) -> seen.add(a.context().shared(String.class, () -> "first")));
    attempt().run((a, _) -> seen.add(a.context().shared(String.class, () -> "second")));
    assertThat(seen).containsExactly("first", "first");
  }

  @Test
  void badInputInASharedValueReachesEveryAttempt() {
    for (String message : List.of("first", "second")) {
      Attempt.Work work =
          (attempt, _) ->
              attempt
                  .context()
                  .shared(
                      String.class,
                      () -> {
                        throw new BadInputException(message);
                      });
      assertThat(attempt().run(work).getFailure().getMessage()).isEqualTo("first");
    }
  }

  @Test
  void waitingForAnothersSharedValueIsNotStallingButBuildingItCanBe() throws Exception {
    Attempt builder = attempt();
    Attempt waiter = attempt();
    Thread waiting =
        Thread.ofPlatform()
            .unstarted(() -> waiter.run((a, _) -> a.context().shared(String.class, () -> "no")));
    List<Boolean> moving = new ArrayList<>();
    TaskContext.Builder<String> slow =
        () -> {
          waiting.start();
          while (waiting.getState() != Thread.State.WAITING) {
            Thread.onSpinWait();
          }
          for (Attempt attempt : List.of(builder, waiter)) {
            var _ = attempt.progress().takeIfAdvanced();
            moving.add(attempt.progress().takeIfAdvanced() != null);
          }
          return "built";
        };
    builder.run((a, _) -> a.context().shared(String.class, slow));
    waiting.join();
    assertThat(moving).containsExactly(false, true);
    assertThat(waiter.progress().takeIfAdvanced()).isNull();
  }

  @Test
  void aKilledAttemptClosesItsObjectsAndLeavesNoFiles() throws Exception {
    Attempt attempt = attempt();
    CountDownLatch started = new CountDownLatch(1);
    List<String> closed = new ArrayList<>();
    Attempt.Work endless =
        (_, _) -> {
          attempt.<AutoCloseable>create(_ -> () -> closed.add("mapper"));
          Files.writeString(attempt.context().workFolder().resolve("file"), "text");
          started.countDown();
          while (true) {
            attempt.progress().step();
          }
        };
    CompletableFuture<AttemptEnded> ended =
        CompletableFuture.supplyAsync(() -> attempt.run(endless), Thread.ofPlatform()::start);
    started.await();
    attempt.kill();
    assertThat(ended.get().getFailure().getBlame()).isEqualTo(Blame.CLUSTER);
    assertThat(closed).containsExactly("mapper");
    assertThat(scratch).isEmptyDirectory();
  }

  @Test
  void eachFileIsCountedAtItsFirstSplit() {
    AttemptEnded ended =
        attempt(split("/_in/a", 0), split("/_in/a", 9), split("/_in/b", 9), split("/_in/_x/c", 0))
            .run((a, _) -> assertThat(a.context().inputs()).containsExactly("/_in/a", "/_in/b"));
    assertThat(ended.getResult().getCountersList())
        .containsExactly(
            Counter.newBuilder().setName("files read").setValue(1).build(),
            Counter.newBuilder().setName("files skipped").setValue(1).build());
  }

  @Test
  void aMapHasAThousandCountersBesideRoostsOwn() {
    Attempt.Work count =
        (a, _) -> IntStream.range(0, 1000).forEach(i -> a.context().count("c" + i, 1));
    assertThat(attempt(split("/_in/a", 0)).run(count).getResult().getCountersList()).hasSize(1002);
  }

  @Test
  void loggingIsBoundedAndIsNotProgress() {
    Attempt attempt = attempt();
    for (int i = 0; i < 100_000; i++) {
      attempt.context().log("line " + i);
    }
    assertThat(attempt.log().text())
        .endsWith("line 99999\n")
        .hasSizeLessThan(LogTail.KEPT_BYTES + 99);
    assertThat(attempt.progress().takeIfAdvanced()).isNull();
    attempt.context().status("busy");
    assertThat(attempt.progress().takeIfAdvanced().getStatus()).isEqualTo("busy");
  }

  @Test
  void waitingForTheClusterIsNotAHang() throws IOException {
    Attempt attempt = attempt();
    attempt
        .faults()
        .run(
            () -> {
              assertThat(attempt.progress().takeIfAdvanced()).isNotNull();
              assertThat(attempt.progress().takeIfAdvanced()).isNotNull();
            });
    assertThat(attempt.progress().takeIfAdvanced()).isNull();
  }

  @Test
  void aPartThatOnlyOnePieceWroteToGetsNoTrailer() {
    Launch.Builder launch = Launch.newBuilder();
    launch.getAttemptBuilder().setPhase(Phase.JOIN);
    for (long size : List.of(0L, 18L)) {
      launch.addPiecesBuilder().setPath("part-00000").getDataBuilder().setSize(size);
    }
    launch.addPiecesBuilder().setPath("rejects").getDataBuilder().setSize(7);
    Trailer counting = (context, _, _) -> context.count("trailers", 1);

    AttemptEnded ended =
        new Attempt(new Machine(null, null, "", null), job, launch.build())
            .run((attempt, pipeline) -> Tasks.run(attempt, pipeline.trailer(counting)));

    assertThat(ended.hasResult()).as("It ends without opening a file: %s", ended).isTrue();
    assertThat(ended.getResult().getCountersList()).isEmpty();
  }

  @Test
  void partNamesSortAsTasksDoAndNothingElseMayTakeThem() {
    assertThat(OutputFiles.partName(7, 100_000)).isEqualTo("part-00007");
    assertThat(OutputFiles.partName(7, 100_001)).isEqualTo("part-000007");
    for (String path : List.of("", "/a", "a/../..", "a//b", "part-00001")) {
      assertThatThrownBy(() -> OutputFiles.checkPath(path)).hasMessageContaining("relative path");
    }
  }

  private static String swallowDiskError(Attempt attempt) {
    assertThatThrownBy(() -> attempt.faults().run(() -> Files.size(Path.of("no such file"))))
        .isInstanceOf(IOException.class);
    return "partial";
  }

  private AttemptEnded failWith(RuntimeException error) {
    return attempt()
        .run(
            (_, _) -> {
              throw error;
            });
  }

  private Attempt attempt(InputSplit... splits) {
    Launch.Builder launch = Launch.newBuilder().addAllSplits(List.of(splits));
    launch.setAttempt(AttemptId.newBuilder().setPhase(Phase.MAP));
    return new Attempt(new Machine(null, null, "", null), job, launch.build());
  }

  private static InputSplit split(String path, long start) {
    return InputSplit.newBuilder()
        .setFile(NamedFile.newBuilder().setPath(path))
        .setStart(start)
        .build();
  }

  private static Pipeline<Long, Long, Long> plain() {
    return Pipeline.map((_, _) -> {}, Codec.LONG, Codec.LONG, _ -> (_, _) -> {});
  }

  private AttemptEnded submit(Job code, JobSpec.Builder spec) {
    RunnerJob.Builder setup = job.setup().toBuilder();
    setup.getJobBuilder().setSpec(spec);
    job = new RunningJob(setup.build(), _ -> code, SharedHeap.ofThisJvm());
    return attempt().run((_, _) -> {});
  }
}
