package roost.meta;

import static org.assertj.core.api.Assertions.assertThat;
import static roost.meta.Refusals.assertRefused;
import static roost.meta.TestLog.remove;
import static roost.wire.proto.ErrorCode.ALREADY_EXISTS;
import static roost.wire.proto.ErrorCode.BLOCK_SEALED;
import static roost.wire.proto.ErrorCode.FENCED;
import static roost.wire.proto.ErrorCode.INVALID;
import static roost.wire.proto.ErrorCode.NOT_FOUND;
import static roost.wire.proto.Phase.FINISH;
import static roost.wire.proto.Phase.MAP;
import static roost.wire.proto.Phase.REDUCE;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import roost.meta.jobs.History;
import roost.meta.jobs.JobRecords;
import roost.meta.tables.Table;
import roost.wire.Layout;
import roost.wire.Runs;
import roost.wire.proto.AttemptId;
import roost.wire.proto.Boundaries;
import roost.wire.proto.Command;
import roost.wire.proto.EndJob;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.FileData;
import roost.wire.proto.JobRecord;
import roost.wire.proto.JobReport;
import roost.wire.proto.JobReportsRequest;
import roost.wire.proto.JobSpec;
import roost.wire.proto.JobState;
import roost.wire.proto.NamedFile;
import roost.wire.proto.NotesRequest;
import roost.wire.proto.Phase;
import roost.wire.proto.RecordResults;
import roost.wire.proto.RedoOpenWork;
import roost.wire.proto.Rewind;
import roost.wire.proto.SetBoundaries;
import roost.wire.proto.StageInput;
import roost.wire.proto.TaskRange;
import roost.wire.proto.TaskResult;
import roost.wire.proto.Upkeep;

class JobsTest {
  private final TestLog log = TestLog.withBlock();
  private final JobRecords records = new JobRecords(log.store);
  private int attempts;
  private int outputs;

  JobsTest() throws IOException {}

  @Test
  void submissionChecksItsPaths() throws IOException {
    log.put("/a/ref", "/b/ref");

    assertRefused(NOT_FOUND, "/none", () -> log.submit(spec().setInput("/none")));
    assertRefused(NOT_FOUND, "/none", () -> log.submit(spec().addReferences("/none")));
    assertRefused(INVALID, "is a folder", () -> log.submit(spec().addReferences("/a")));
    assertRefused(ALREADY_EXISTS, "/a", () -> log.submit(spec().setOutput("/a")));
    assertRefused(ALREADY_EXISTS, "is a file", () -> log.submit(spec().setOutput("/a/ref/out")));
    assertRefused(INVALID, "job.jar", () -> log.submit(spec().setJar("job.jar")));
    assertRefused(
        INVALID, "named ref", () -> log.submit(spec().addReferences("/a/ref"), log.file("ref", 1)));
    assertThat(log.jobChanges).isEmpty();
  }

  @Test
  void stagedFilesLiveAsLongAsTheJob() throws IOException {
    log.put("/data/ref");
    JobRecord job = log.submit(spec().addReferences("/data/ref"), log.file("tool.py", 12));
    log.run(remove("/data", true));
    log.reap(100);

    assertThat(job.getStagedList())
        .extracting(NamedFile::getPath)
        .containsExactly("ref", "tool.py");
    assertThat(log.liveBytes()).isEqualTo(108 + 20);
    log.cancel(job.getId());
    log.reap(100);
    assertThat(log.liveBytes()).isZero();
    assertThat(log.jobChanges)
        .extracting(JobRecord::getState)
        .containsExactly(JobState.RUNNING, JobState.CANCELLED);
  }

  @Test
  void outputAppearsWholeWithOneAttemptOfEachTask() throws IOException {
    long job = log.submit(spec()).getId();
    record(job, result(REDUCE, 0, 1, "part-0", "extra/only-first"));
    TaskResult winner = result(REDUCE, 0, 2, "part-0");
    record(job, winner, result(REDUCE, 1, 2, "part-1"));
    assertThat(log.paths()).isEmpty();

    assertThat(succeed(job, 5, 2).getState()).isEqualTo(JobState.SUCCEEDED);
    log.reap(3);

    assertThat(log.paths()).containsExactly("/o/", "/o/out/", "/o/out/part-0", "/o/out/part-1");
    assertThat(log.entries()).containsEntry("/o/out/part-0", winner.getFiles(0).getData());
    assertThat(log.liveBytes()).isEqualTo(2 * 108);
    assertThat(log.rows(Table.RESULTS)).isZero();
  }

  @Test
  void whatWasGatheredLivesAsLongAsTheJobAndIsNoPartOfItsOutput() throws IOException {
    long job = log.submit(spec().setHasGatherer(true)).getId();
    record(job, result(Phase.GATHER, 0, 1, "part-0"));
    record(job, result(REDUCE, 0, 1, "part-0"));
    assertThat(log.liveBytes()).isEqualTo(2 * 108);

    succeed(job, 5, 1);
    log.reap(3);

    assertThat(log.paths()).containsExactly("/o/", "/o/out/", "/o/out/part-0");
    assertThat(log.liveBytes()).isEqualTo(108);
  }

  @Test
  void gatheringAgainDropsTheResultsThatReadTheEarlierFile() throws IOException {
    long job = log.submit(spec().setHasGatherer(true)).getId();
    record(job, result(Phase.GATHER, 0, 1, "part-0"));
    record(job, result(REDUCE, 0, 1, "part-0"));

    record(job, result(Phase.GATHER, 0, 2, "part-0"));
    log.reap(3);
    assertThat(resultsOf(job)).hasSize(1);
    assertThat(log.liveBytes()).isEqualTo(108);

    record(job, result(REDUCE, 0, 1, "part-0"));
    assertRefused(INVALID, "its gatherer", () -> succeed(job, 5, 1));
    log.cancel(job);
    log.reap(3);
    assertThat(log.liveBytes()).isZero();
  }

  @Test
  void resultsFromBeforeALossOfChangesMakeNoOutput() throws IOException {
    long job = log.submit(spec()).getId();
    record(job, result(REDUCE, 0, 1, "part-0"));

    log.run(Command.newBuilder().setRedoOpenWork(RedoOpenWork.getDefaultInstance()));

    assertRefused(INVALID, "0 of its 1 REDUCE tasks", () -> succeed(job, 5, 1));
    assertRefused(
        ErrorCode.BLOCK_SEALED, "sealed", () -> record(job, result(REDUCE, 0, 1, "part-0")));
    log.reap(3);
    assertThat(log.liveBytes()).isZero();
  }

  @Test
  void successNeedsEveryPartFromOneSetOfMapsAndTheFinisher() throws IOException {
    long job = log.submit(spec().setHasFinisher(true)).getId();
    record(job, result(REDUCE, 0, 1, "part-0"));
    assertRefused(INVALID, "1 of its 2 REDUCE tasks", () -> succeed(job, 5, 2));
    record(job, result(REDUCE, 1, 2, "part-1"), result(FINISH, 0, 0, "plot"));
    assertRefused(INVALID, "different map outputs", () -> succeed(job, 5, 2));
    assertRefused(INVALID, "so do 1 others", () -> succeed(job, 5, 1));
    record(job, result(REDUCE, 0, 2, "part-0"));
    assertRefused(INVALID, "finisher", () -> succeed(job, 5, 2));
    record(job, result(FINISH, 0, 0, "plot"));

    assertThat(succeed(job, 5, 2).getState()).isEqualTo(JobState.SUCCEEDED);
  }

  @Test
  void aJobWithoutTasksMakesAnEmptyFolder() throws IOException {
    succeed(log.submit(spec()).getId(), 0, 0);

    assertThat(log.paths()).containsExactly("/o/", "/o/out/");
  }

  @Test
  void aJobWhoseOutputWasTakenFailsAndLeavesNothing() throws IOException {
    long first = log.submit(spec()).getId();
    record(first, result(MAP, 0, 1, "first"));

    log.put("/o/out/second");
    JobRecord loser = succeed(first, 1, 0);
    log.reap(100);

    assertThat(loser.getState()).isEqualTo(JobState.FAILED);
    assertThat(loser.getReport().getErrorCode()).isEqualTo(ALREADY_EXISTS);
    assertThat(log.paths()).containsExactly("/o/", "/o/out/", "/o/out/second");
    assertThat(log.liveBytes()).isEqualTo(108);
  }

  @Test
  void anAttemptMayBeRecordedAgainAfterItsBlockWasSealed() throws IOException {
    long job = log.submit(spec()).getId();
    TaskResult done = result(MAP, 0, 1, "part-0");
    TaskResult late = result(MAP, 0, 1, "part-0");
    record(job, done);
    log.upkeep(Upkeep.newBuilder().addSeal(log.block));
    log.failOver();

    record(job, done);
    assertRefused(BLOCK_SEALED, "sealed", () -> record(job, late));
    assertThat(resultsOf(job)).containsExactly(done);
  }

  private List<TaskResult> resultsOf(long job) {
    List<TaskResult> results = new ArrayList<>();
    records.readResults(job, results::add);
    return results;
  }

  @Test
  void runningJobsArgumentsAreBoundedTogether() {
    JobSpec.Builder spec = spec().clearOutput().addArgs("x".repeat(8 << 20));
    assertRefused(
        ErrorCode.UNAVAILABLE,
        "arguments",
        () -> {
          for (int job = 0; job < 20; job++) {
            log.submit(spec);
          }
        });
  }

  @Test
  void smallJobsPassLargeOnesAndAnEndMakesRoom() throws IOException {
    JobSpec.Builder large = spec().clearOutput().addAllArgs(Collections.nCopies(800_000, ""));
    long first = log.submit(large).getId();
    assertRefused(ErrorCode.UNAVAILABLE, "when one ends", () -> log.submit(large));
    log.submit(spec());

    log.cancel(first);
    log.submit(large);
    assertRefused(
        INVALID, "arguments", () -> log.submit(large.addAllArgs(large.build().getArgsList())));
  }

  @Test
  void largeResultsAreSweptAFewAtATime() throws IOException {
    long job = log.submit(spec()).getId();
    ByteString note = ByteString.copyFrom(new byte[1 << 20]);
    for (int task = 0; task < 40; task++) {
      record(job, result(MAP, task, 1, "part-" + task).toBuilder().setNote(note).build());
    }
    log.cancel(job);

    log.run(Command.newBuilder().setUpkeep(Upkeep.newBuilder().setReap(2000)));
    assertThat(resultsOf(job).size()).isBetween(1, 39);
    log.reap(2000);
    assertThat(resultsOf(job)).isEmpty();
  }

  @Test
  void tasksCannotShareANameOrLeaveTheOutput() throws IOException {
    long job = log.submit(spec()).getId();
    record(job, result(MAP, 0, 1, "same"));

    assertRefused(ALREADY_EXISTS, "same", () -> record(job, result(MAP, 1, 1, "same")));
    assertRefused(INVALID, "'..'", () -> record(job, result(MAP, 1, 1, "../x")));
  }

  @Test
  void anOldSchedulerAndAnEndedJobAreFenced() throws IOException {
    long job = log.submit(spec()).getId();
    log.failOver();

    for (Command.Builder stale :
        List.of(
            Command.newBuilder().setSetBoundaries(boundaries(job, "k").setEpoch(1)),
            Command.newBuilder()
                .setRecordResults(RecordResults.newBuilder().setJob(job).setEpoch(1)),
            Command.newBuilder()
                .setEndJob(
                    EndJob.newBuilder().setJob(job).setEpoch(1).setState(JobState.SUCCEEDED)))) {
      assertRefused(FENCED, "epoch 1", () -> log.run(stale));
    }
    log.cancel(job);
    assertRefused(FENCED, "not running", () -> record(job, result(MAP, 0, 1, "x")));
    assertThat(succeed(job, 0, 0).getState()).isEqualTo(JobState.CANCELLED);
    assertThat(log.paths()).isEmpty();
  }

  @Test
  void theFirstBoundariesStand() throws IOException {
    long job = log.submit(spec()).getId();
    log.run(Command.newBuilder().setSetBoundaries(boundaries(job, "first")));

    JobRecord record =
        log.run(Command.newBuilder().setSetBoundaries(boundaries(job, "second"))).getJob();

    assertThat(record.getBoundaries().getKeys(0).toStringUtf8()).isEqualTo("first");
  }

  @Test
  void aKeptPipelinesPartsFollowItsPartitionsOnce() throws IOException {
    long job = log.submit(spec()).getId();
    List<String> logged = new ArrayList<>();
    for (String key : List.of("uncut 1", "uncut 2", "first", "second", "uncut 3")) {
      SetBoundaries.Builder command = boundaries(job, key);
      command.getBoundariesBuilder().setUncut(key.startsWith("uncut")).getKeptBuilder().setId(7);
      JobRecord record = log.run(Command.newBuilder().setSetBoundaries(command)).getJob();
      logged.add(record.getBoundaries().getKeys(0).toStringUtf8());
    }

    assertThat(logged).containsExactly("uncut 1", "uncut 1", "first", "first", "first");
  }

  @Test
  void historyIsBoundedAndKeepsRunningJobs() throws IOException {
    long running = log.submit(spec()).getId();
    long oldest = log.cancel(log.submit(spec()).getId()).getId();
    for (int i = 0; i < History.KEPT_ENDED; i++) {
      log.cancel(log.submit(spec()).getId());
    }

    assertRefused(NOT_FOUND, "no job " + oldest, () -> records.get(oldest));
    assertThat(log.rows(Table.JOBS)).isEqualTo(History.KEPT_ENDED + 1);
    List<Long> listed = new ArrayList<>();
    records.list(JobReportsRequest.getDefaultInstance(), job -> listed.add(job.getId()));
    assertThat(listed).hasSize(101).isSorted().startsWith(running);
  }

  @Test
  void aJoinMakesEachFileOfItsPiecesInOrderAndThenTheTrailer() throws IOException {
    long job = log.submit(spec()).getId();
    TaskResult second = piece(1, 1, "a/part-0", "part-0", "b/part-0");
    TaskResult first = piece(0, 1, "part-0", "a/part-0");
    TaskResult join = join("part-0");
    record(job, second);
    assertRefused(INVALID, "Piece 0 has no result", () -> record(job, join));
    record(job, first);
    assertRefused(INVALID, "0 of its 2 pieces are joined", () -> succeedInPieces(job));
    record(job, join);
    assertThat(
            records
                .notes(NotesRequest.newBuilder().setJob(job).setPhase(REDUCE).build())
                .getNotesList())
        .containsExactly(first.getNote(), second.getNote());

    succeedInPieces(job);
    log.reap(100);

    assertThat(log.paths())
        .containsExactly(
            "/o/",
            "/o/out/",
            "/o/out/a/",
            "/o/out/a/part-0",
            "/o/out/b/",
            "/o/out/b/part-0",
            "/o/out/part-0");
    assertThat(log.entries())
        .containsEntry(
            "/o/out/part-0", endToEnd(first.getFiles(0), second.getFiles(1), join.getFiles(0)))
        .containsEntry("/o/out/a/part-0", endToEnd(first.getFiles(1), second.getFiles(0)));
    assertThat(log.liveBytes()).isEqualTo(6 * 108);
    assertThat(log.rows(Table.RESULTS)).isZero();
  }

  @Test
  void aPieceThatRunsAgainTakesItsJoinBack() throws IOException {
    long job = log.submit(spec()).getId();
    record(job, piece(0, 1, "part-0"), piece(1, 1, "part-0", "only-first/part-0"));
    record(job, join("part-0"));
    TaskResult first = piece(0, 2, "part-0");
    TaskResult second = piece(1, 2, "part-0");
    record(job, first);
    record(job, second);
    assertRefused(INVALID, "0 of its 2 pieces are joined", () -> succeedInPieces(job));
    record(job, join("part-0"));
    record(job, join());

    succeedInPieces(job);
    log.reap(100);

    assertThat(log.paths()).containsExactly("/o/", "/o/out/", "/o/out/part-0");
    assertThat(log.entries())
        .containsEntry("/o/out/part-0", endToEnd(first.getFiles(0), second.getFiles(0)));
    assertThat(log.liveBytes()).isEqualTo(2 * 108);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCancelledJobFreesItsPieces(boolean joined) throws IOException {
    long job = log.submit(spec()).getId();
    record(job, piece(0, 1, "part-0", "a/part-0"), piece(1, 1));
    if (joined) {
      record(job, join("part-0"));
    }

    log.cancel(job);
    log.reap(100);

    assertThat(log.liveBytes()).isZero();
    assertThat(log.rows(Table.RESULTS)).isZero();
  }

  @Test
  void eachStageReadsTheLastOnesFilesAndOnlyTheLastIsCommitted() throws IOException {
    long job = inSecondOfThreeStages(JobSpec.newBuilder());
    long second = Runs.id(job, 1, 0);

    JobRecord run = records.runs().getFirst();
    assertThat(run.getId()).isEqualTo(second);
    assertThat(run.getSpec().getMaps()).isEqualTo(7);
    assertThat(run.getStagedList()).extracting(NamedFile::getPath).containsExactly("index");
    assertThat(records.temporaryFiles(second, List.of("/part-0")).getFirst().getData().getSize())
        .isEqualTo(100);
    assertRefused(
        NOT_FOUND, "index", () -> records.temporaryFiles(second, List.of("/part-0", "/index")));
    assertRefused(FENCED, "not running", () -> record(job, result(REDUCE, 0, 1, "late")));
    assertThat(succeed(job, 1, 1).getStage()).as("an end that is sent again").isEqualTo(1);

    record(second, result(REDUCE, 0, 1, "part-0"), result(FINISH, 0, 0, "index"));
    succeed(second, 7, 1);
    log.reap(100);
    assertThat(log.liveBytes()).isEqualTo(2 * 108);
    assertThat(log.paths()).isEmpty();

    record(Runs.id(job, 2, 0), result(REDUCE, 0, 1, "last"));
    JobRecord ended = succeed(Runs.id(job, 2, 0), 1, 1);
    log.reap(100);
    assertThat(ended.getId()).isEqualTo(job);
    assertThat(ended.getReport().getEndedStagesCount()).isEqualTo(2);
    assertThat(log.paths()).containsExactly("/o/", "/o/out/", "/o/out/last");
    assertThat(log.liveBytes()).isEqualTo(108);
    assertThat(log.rows(Table.RESULTS)).isZero();
  }

  @Test
  void aLastingStagesFilesStayUntilACancellationFreesAll() throws IOException {
    long job = inSecondOfThreeStages(JobSpec.newBuilder().setFilesLast(true));
    record(Runs.id(job, 1, 0), result(REDUCE, 0, 1, "other"));
    succeed(Runs.id(job, 1, 0), 7, 1);
    record(Runs.id(job, 2, 0), result(REDUCE, 0, 1, "last"));
    log.reap(100);
    assertThat(log.liveBytes()).isEqualTo(4 * 108);
    assertThat(records.temporaryFiles(Runs.id(job, 2, 0), List.of("/part-0")).getFirst().getPath())
        .isEqualTo("/part-0");

    log.cancel(job);
    log.reap(100);

    assertThat(log.liveBytes()).isZero();
    assertThat(log.rows(Table.RESULTS)).isZero();
  }

  @Test
  void afterLostChangesAJobBeginsWithItsFirstStageAgain() throws IOException {
    long job = inSecondOfThreeStages(JobSpec.newBuilder());
    record(Runs.id(job, 1, 0), result(REDUCE, 0, 1, "part-0"));

    log.run(Command.newBuilder().setRedoOpenWork(RedoOpenWork.getDefaultInstance()));

    assertThat(log.rows(Table.RESULTS)).isZero();
    assertThat(records.runs()).singleElement().returns(job, JobRecord::getId);
    log.reap(100);
    assertThat(log.liveBytes()).isZero();
  }

  @Test
  void aJobThatYieldsFreesAllAndBeginsANewRunOnceTheOtherHasEnded() throws IOException {
    long ahead = log.submit(spec()).getId();
    long job = inSecondOfThreeStages(JobSpec.newBuilder());
    long old = Runs.id(job, 1, 0);
    record(old, result(REDUCE, 0, 1, "part-0"));

    JobRecord rewound = yieldTo(old, ahead);
    assertThat(yieldTo(old, ahead)).as("when it is sent again").isEqualTo(rewound);
    log.reap(100);
    assertThat(log.liveBytes()).isZero();
    assertThat(log.rows(Table.RESULTS)).isZero();
    assertThat(rewound.getRewind().getBehind()).isEqualTo(ahead);
    assertThat(Runs.changedBy(rewound))
        .extracting(JobRecord::getId)
        .containsExactly(old, Runs.id(job, 0, 1));
    assertRefused(FENCED, "not running", () -> record(job, result(REDUCE, 0, 1, "late")));

    log.cancel(ahead);
    assertThat(records.runs()).singleElement().returns(0L, run -> run.getRewind().getBehind());
    record(Runs.id(job, 0, 1), result(REDUCE, 0, 1, "part-0"));
    assertThat(Runs.currentId(succeed(Runs.id(job, 0, 1), 1, 1))).isEqualTo(Runs.id(job, 1, 1));
  }

  @Test
  void aJobDoesNotWaitBehindOneThatHasEnded() throws IOException {
    long ahead = log.submit(spec()).getId();
    long job = log.submit(spec()).getId();
    log.cancel(ahead);

    assertThat(yieldTo(job, ahead).getRewind())
        .returns(1, Rewind::getCount)
        .returns(0L, Rewind::getBehind);
  }

  private JobRecord yieldTo(long run, long ahead) throws IOException {
    EndJob.Builder end =
        EndJob.newBuilder().setJob(run).setEpoch(log.term).setState(JobState.FAILED);
    return log.run(Command.newBuilder().setEndJob(end.setYieldsTo(ahead))).getJob();
  }

  private long inSecondOfThreeStages(JobSpec.Builder first) throws IOException {
    JobSpec.Builder later = JobSpec.newBuilder().setReads(StageInput.TEMPORARY_FILES);
    long job = log.submit(spec().addStages(first).addStages(later).addStages(later)).getId();
    TaskResult.Builder finisher = result(FINISH, 0, 0, "index").toBuilder();
    finisher.getNextStageBuilder().setMaps(7);
    record(job, result(REDUCE, 0, 1, "part-0"), finisher.build());
    assertThat(succeed(job, 1, 1).getState()).isEqualTo(JobState.RUNNING);
    return job;
  }

  @Test
  void aFinisherMaySkipAnyStageButTheLast() throws IOException {
    JobSpec.Builder stage = JobSpec.newBuilder().setHasFinisher(true);
    long job =
        log.submit(spec().addStages(stage).addStages(stage).addStages(stage).addStages(stage))
            .getId();
    TaskResult.Builder skipping = result(FINISH, 0, 0, "index").toBuilder();
    skipping.getNextStageBuilder().setSkipped(true);
    record(job, skipping.build());
    JobRecord third = succeed(job, 0, 0);
    long run = Runs.id(job, 2, 0);
    assertThat(Runs.changedBy(third)).extracting(JobRecord::getId).containsExactly(job, run);
    assertThat(third.getHandedOnList()).extracting(NamedFile::getPath).containsExactly("index");

    record(run, skipping.clearFiles().build());
    assertRefused(INVALID, "last stage", () -> succeed(run, 0, 0));
  }

  @Test
  void fragmentsGoWithTheirPiecesResultOrWithTheJob() throws IOException {
    long job = log.submit(spec()).getId();
    TaskResult mended = result(Phase.FRAGMENT, 0, 1, Layout.fragmentsOf(0) + "/a");
    record(job, mended, result(Phase.FRAGMENT, 1, 1, Layout.fragmentsOf(1) + "/b"));
    record(job, result(REDUCE, 1, 1, "part-1"));
    record(
        job,
        result(REDUCE, 0, 1, "part-0"),
        result(Phase.FRAGMENT, 2, 1, Layout.fragmentsOf(0) + "/c"));
    record(job, mended);
    log.reap(100);
    long ofParts = log.liveBytes();

    // A new scheduler gives the same numbers to other fragments.
    record(job, result(Phase.FRAGMENT, 0, 1, Layout.fragmentsOf(1) + "/d"));
    record(job, result(Phase.FRAGMENT, 0, 1, Layout.fragmentsOf(1) + "/e"));
    assertThat(log.liveBytes()).isGreaterThan(ofParts);
    succeed(job, 1, 2);
    log.reap(100);

    assertThat(log.liveBytes()).isEqualTo(ofParts);
    assertThat(log.paths())
        .filteredOn(path -> path.startsWith("/o/out/p"))
        .containsExactly("/o/out/part-0", "/o/out/part-1");
  }

  private TaskResult piece(int task, long digest, String... files) {
    return result(REDUCE, task, digest, files).toBuilder()
        .setPieceOf(0)
        .setNote(ByteString.copyFromUtf8("note " + task))
        .build();
  }

  private TaskResult join(String... trailer) {
    return result(Phase.JOIN, 0, 0, trailer).toBuilder()
        .setJoins(TaskRange.newBuilder().setEnd(2))
        .build();
  }

  private static FileData endToEnd(NamedFile... files) {
    FileData.Builder whole = FileData.newBuilder().setSize(100L * files.length);
    List.of(files).forEach(file -> whole.addAllExtents(file.getData().getExtentsList()));
    return whole.build();
  }

  private JobRecord succeedInPieces(long job) throws IOException {
    return succeed(job, JobReport.newBuilder().setReduces(1).setPieces(2));
  }

  private JobSpec.Builder spec() {
    int running = records.index().getRunningCount();
    return JobSpec.newBuilder().setOutput(running == 0 ? "/o/out" : "/o/out" + ++outputs);
  }

  private SetBoundaries.Builder boundaries(long job, String key) {
    return SetBoundaries.newBuilder()
        .setJob(job)
        .setEpoch(log.term)
        .setBoundaries(Boundaries.newBuilder().addKeys(ByteString.copyFromUtf8(key)));
  }

  private TaskResult result(Phase phase, int task, long digest, String... files) {
    return TaskResult.newBuilder()
        .setAttempt(AttemptId.newBuilder().setPhase(phase).setTask(task).setNumber(++attempts))
        .setDigest(digest)
        .addAllFiles(List.of(files).stream().map(name -> log.file(name, 100)).toList())
        .build();
  }

  private void record(long job, TaskResult... results) throws IOException {
    log.run(
        Command.newBuilder()
            .setRecordResults(
                RecordResults.newBuilder()
                    .setJob(job)
                    .setEpoch(log.term)
                    .addAllResults(List.of(results))));
  }

  private JobRecord succeed(long job, int maps, int reduces) throws IOException {
    return succeed(job, JobReport.newBuilder().setMaps(maps).setReduces(reduces));
  }

  private JobRecord succeed(long job, JobReport.Builder report) throws IOException {
    EndJob.Builder end =
        EndJob.newBuilder()
            .setJob(job)
            .setEpoch(log.term)
            .setState(JobState.SUCCEEDED)
            .setReport(report);
    return log.run(Command.newBuilder().setEndJob(end)).getJob();
  }
}
