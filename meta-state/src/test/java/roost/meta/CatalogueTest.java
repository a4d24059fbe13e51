package roost.meta;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import roost.meta.jobs.JobRecords;
import roost.meta.tables.Table;
import roost.scheduler.plan.Base;
import roost.testing.KnownBug;
import roost.wire.Frames;
import roost.wire.RoostException;
import roost.wire.Runs;
import roost.wire.proto.Command;
import roost.wire.proto.EndJob;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.GenerationSummary;
import roost.wire.proto.JobRecord;
import roost.wire.proto.JobSpec;
import roost.wire.proto.JobState;
import roost.wire.proto.KeptInput;
import roost.wire.proto.LogGeneration;
import roost.wire.proto.NamedFile;
import roost.wire.proto.Phase;
import roost.wire.proto.RecordResults;
import roost.wire.proto.RemovedPart;
import roost.wire.proto.StageInput;
import roost.wire.proto.SubmitJob;
import roost.wire.proto.TaskResult;
import roost.wire.proto.Upkeep;

class CatalogueTest {
  private TestLog log;

  @BeforeEach
  void start() throws RoostException {
    log = TestLog.withBlock();
    log.countAll();
    log.put("/in/a/1", "/in/a/2", "/in/b/1", "/out/1");
  }

  @Test
  void aBaseAndTheChangesSinceMakeUpTheInputWhateverHappensMeanwhile() throws IOException {
    Random random = new Random(1);
    Map<Long, List<NamedFile>> inputs = new HashMap<>();
    List<JobRecord> running = new ArrayList<>();
    int checked = 0;
    for (int step = 0; step < 4000; step++) {
      try {
        change(random);
        if (random.nextInt(4) == 0 && running.size() < 3) {
          running.add(submit());
          inputs.put(running.getLast().getId(), log.input(running.getLast()));
        }
      } catch (RoostException refused) {
        assertThat(refused.code())
            .isIn(ErrorCode.NOT_FOUND, ErrorCode.ALREADY_EXISTS, ErrorCode.INVALID);
      }
      if (!running.isEmpty() && random.nextInt(4) == 0) {
        JobRecord job =
            new JobRecords(log.store).get(running.remove(random.nextInt(running.size())).getId());
        List<NamedFile> files = new ArrayList<>();
        for (Base base : log.base(job, files).stream().toList()) {
          requireNonNull(inputs.get(base.generation().getId())).stream()
              .filter(
                  file ->
                      base.gone().stream()
                          .noneMatch(gone -> (file.getPath() + "/").startsWith(gone.path() + "/")))
              .forEach(files::add);
          assertThat(files).containsExactlyInAnyOrderElementsOf(inputs.get(job.getId()));
          assertThat(job.getKeptInput().getFiles()).isEqualTo(files.size());
          checked++;
        }
        if (random.nextInt(5) > 0) {
          logGeneration(job);
        }
        log.cancel(job.getId());
        log.upkeep(Upkeep.newBuilder().setReap(random.nextInt(20)));
      }
    }
    assertThat(checked).isGreaterThan(300);
  }

  private void change(Random random) throws RoostException {
    switch (random.nextInt(8)) {
      case 0 -> log.run(TestLog.remove(anyPath(random), true));
      case 1 -> log.run(TestLog.toTrash(anyPath(random)));
      case 2, 3 -> log.run(TestLog.move(anyPath(random), anyPath(random)));
      case 4 -> {
        for (RemovedPart part : log.trash("/").stream().limit(1).toList()) {
          log.run(TestLog.restore(part, anyPath(random)));
        }
      }
      default -> log.put(anyPath(random) + "/f");
    }
  }

  private static String anyPath(Random random) {
    StringBuilder path = new StringBuilder(random.nextInt(4) == 0 ? "/out" : "/in");
    for (int depth = random.nextInt(100) == 0 ? 0 : 1 + random.nextInt(3); depth > 0; depth--) {
      path.append(List.of("/a", "/a.b", "/b").get(random.nextInt(3)));
    }
    return path.toString();
  }

  @Test
  void allThatIsPutIntoANewFolderIsOneChangeAndNothingElseIsRecorded() throws RoostException {
    night();
    log.put("/in/new/1", "/in/new/deep/2", "/out/2");
    log.put("/in/new/3");
    log.run(TestLog.remove("/in/new/1", false));

    assertThat(log.rows(Table.CHANGES)).isOne();
    night();
    log.reap(1);
    assertThat(log.rows(Table.CHANGES)).isZero();
  }

  @Test
  void whoMayNotReadAFilesSideFilesRecallsNothingThatWasMadeWithThem() throws RoostException {
    log.put("/in/a/g.fam");
    log.run(TestLog.by("admin", TestLog.share("/in/a", folder -> folder.addWrite("bob"))));
    log.run(TestLog.by("bob", TestLog.createFiles(log.file("/in/a/g.bed", 10))));
    assertThat(scanOfBedBy("admin").getRecalls()).isFalse();

    assertThat(scanOfBedBy("bob").getRecalls()).isFalse();

    log.run(TestLog.by("admin", TestLog.share("/in/a", folder -> folder.addRead("bob"))));
    assertThat(scanOfBedBy("bob").getRecalls()).isTrue();
  }

  private KeptInput scanOfBedBy(String owner) throws RoostException {
    JobSpec.Builder scan = spec().setInput("/in/a/g.bed").setJobClass("roost.scan.ScanJob");
    Command.Builder submit =
        Command.newBuilder().setSubmitJob(SubmitJob.newBuilder().setSpec(scan));
    JobRecord job = log.run(TestLog.by(owner, submit)).getJob();
    logGeneration(job);
    log.cancel(job.getId());
    return job.getKeptInput();
  }

  @Test
  void whatWasGatheredServesLaterJobsUntilTheInputChanges() throws RoostException {
    long before = log.liveBytes();
    night();
    JobRecord followUp = submit();

    assertThat(followUp.getKeptInput().getRecalls()).isTrue();
    assertThat(resultsOf(followUp)).singleElement().matches(TaskResult::getKept);

    log.run(TestLog.move("/in/a", "/in/c"));
    log.reap(100);
    assertThat(log.liveBytes()).as("while a job reads it").isGreaterThan(before);
    log.cancel(followUp.getId());

    assertThat(log.liveBytes()).isEqualTo(before);
    assertThat(submit().getKeptInput().getRecalls()).isFalse();
  }

  @Test
  void aSummaryGoesAfterAPurgeThoughNoJobComes() throws RoostException {
    night();
    log.run(TestLog.remove("/in", true));
    log.reap(100);

    assertThat(log.liveBytes()).isEqualTo(Frames.storedLength(100));
    assertThat(log.rows(Table.GENERATIONS)).as("its maps").isOne();
    log.timeMillis += Duration.ofDays(15).toMillis();
    log.upkeep(Upkeep.newBuilder().setReap(100));
    assertThat(log.rows(Table.GENERATIONS) + log.rows(Table.SERIES) + log.rows(Table.CHANGES))
        .isZero();
  }

  @Test
  void aPurgedFilesNameGoesThoughNoJobComes() throws RoostException {
    night();
    log.run(TestLog.remove("/in/a/1", false));
    passADay();

    assertThat(log.rows(Table.CHANGES)).isZero();
  }

  @Test
  void soDoesTheNameThatItHadBeforeAMove() throws RoostException {
    night();
    log.run(TestLog.move("/in/a/1", "/aside/1"));
    log.reap(100);
    log.run(TestLog.purge("/aside"));
    passADay();

    assertThat(log.rows(Table.CHANGES)).isZero();
  }

  @Test
  void itGoesOnceAJobThatHasTheFileEnds() throws IOException {
    JobRecord job = submit();
    log.run(TestLog.toTrash("/in/a/1"));
    log.run(TestLog.purge("/in/a/1"));
    log.reap(100);
    gatherAndLog(job);
    log.cancel(job.getId());
    passADay();
    assertThat(log.rows(Table.CHANGES)).isZero();
  }

  @Test
  void aPurgeThatANightHasSeenCostsNoBase() throws RoostException {
    night();
    log.run(TestLog.purge("/in/a/1"));
    night();
    log.put("/in/new");
    log.run(TestLog.purge("/out/1"));
    passADay();

    assertThat(submit().getKeptInput().getBase()).isPositive();
  }

  /** As the leader does. */
  private void passADay() {
    log.timeMillis += Duration.ofDays(1).toMillis();
    if (new JobRecords(log.store).hasOverdueNames(log.timeMillis)) {
      log.upkeep(Upkeep.newBuilder().setReap(100));
    }
    assertThat(new JobRecords(log.store).hasOverdueNames(log.timeMillis)).isFalse();
    log.reap(100);
  }

  @Test
  void aFileBesideAnInputFileMayBeItsSideFile() throws RoostException {
    JobRecord first = log.submit(spec().setInput("/in/a/1"));
    logGeneration(first);
    log.put("/in/b/elsewhere");
    assertThat(log.submit(spec().setInput("/in/a/1")).getKeptInput().getRecalls()).isTrue();

    log.put("/in/a/1.fam");

    assertThat(log.submit(spec().setInput("/in/a/1")).getKeptInput().getRecalls()).isFalse();
  }

  @Test
  void jobsThatStartTogetherWaitOnceForTheFirstOnesMaps() throws RoostException {
    JobRecord first = submit();
    JobRecord second = submit();
    JobRecord third = submit();
    assertThat(List.of(second, third))
        .allMatch(job -> job.getKeptInput().getAwaits() == first.getId());
    assertThat(log.submit(spec().addArgs("other")).getKeptInput().getAwaits()).isZero();
    log.jobChanges.clear();

    logGeneration(first);

    assertThat(log.jobChanges)
        .hasSize(2)
        .allMatch(job -> job.getKeptInput().getAwaits() == 0 && job.getKeptInput().getRecalls());
  }

  @Test
  @KnownBug("A follow-up waits for all maps of a later night that began before it")
  void aFollowUpStartsBesideALaterNightsMaps() throws RoostException {
    night();
    log.put("/in/new/1");
    var _ = submit();
    List<ByteString> keys = List.of(ByteString.copyFromUtf8("c"), ByteString.copyFromUtf8("d"));

    assertThat(log.submit(spec().addAllKeyRanges(keys)).getKeptInput().getAwaits()).isZero();
  }

  @Test
  void laterStagesRecallTheirOwnJobsMapsWhateverHasChangedSince() throws IOException {
    long before = log.liveBytes();
    JobRecord first = nextStage(submitStaged());
    assertThat(first.getKeptInput().getBase()).isZero();
    gatherAndLog(first);
    log.run(TestLog.move("/in/a", "/in/c"));
    JobRecord between = nextStage(first);
    assertThat(between.hasKeptInput()).isFalse();
    assertThat(resultsOf(between)).isEmpty();
    log.reap(100);

    JobRecord later = nextStage(between);
    assertRecalls(later, first);
    JobRecord otherSelection = nextStage(nextStage(later));
    assertThat(otherSelection.hasKeptInput()).isFalse();
    assertThat(resultsOf(otherSelection)).isEmpty();
    assertThat(log.liveBytes()).isEqualTo(before);
  }

  @Test
  void aJobsStagesKeepItsBaseThoughALaterJobHasMappedOtherFiles() throws IOException {
    JobRecord night = nextStage(submitStaged());
    gatherAndLog(night);
    log.cancel(Runs.jobOf(night.getId()));
    JobRecord followUp = submitStaged();
    assertThat(resultsOf(followUp)).isEmpty();
    log.put("/in/new");
    JobRecord next = nextStage(submitStaged());
    List<NamedFile> added = new ArrayList<>();
    log.put("/in/too-late");
    assertThat(log.base(next, added)).isPresent();
    assertThat(added).extracting(NamedFile::getPath).containsExactly("/in/new");
    gatherAndLog(next);
    log.reap(100);

    JobRecord second = nextStage(followUp);
    assertRecalls(second, night);
    assertRecalls(nextStage(nextStage(second)), night);
  }

  @Test
  void aJobWaitsForAnothersMapsOnlyWhileBothAreInTheSeries() throws RoostException {
    JobRecord elsewhere = submitStaged();
    JobRecord mapping = nextStage(submitStaged());
    assertThat(mapping.getKeptInput().getAwaits()).isZero();
    JobRecord waiting = nextStage(submitStaged());
    assertThat(waiting.getKeptInput().getAwaits()).isEqualTo(Runs.jobOf(mapping.getId()));
    assertThat(nextStage(elsewhere).getKeptInput().getAwaits()).isZero();
    log.jobChanges.clear();

    nextStage(mapping);
    assertThat(log.jobChanges)
        .map(Runs::current)
        .anyMatch(run -> run.getId() == waiting.getId() && run.getKeptInput().getAwaits() == 0);
  }

  private void assertRecalls(JobRecord run, JobRecord earlier) throws IOException {
    List<NamedFile> added = new ArrayList<>();
    Base base = log.base(run, added).orElseThrow();
    assertThat(base.generation().getId()).isEqualTo(Runs.jobOf(earlier.getId()));
    assertThat(base.summary()).isNotNull();
    assertThat(base.gone()).isEmpty();
    assertThat(added).isEmpty();
    assertThat(resultsOf(run)).singleElement().matches(TaskResult::getKept);
  }

  private void night() throws RoostException {
    JobRecord job = submit();
    gatherAndLog(job);
    log.cancel(job.getId());
  }

  private void gatherAndLog(JobRecord job) throws RoostException {
    TaskResult.Builder gathered = TaskResult.newBuilder().addFiles(log.file("gathered", 10));
    gathered.getAttemptBuilder().setPhase(Phase.GATHER).setJob(job.getId());
    log.run(
        Command.newBuilder()
            .setRecordResults(
                RecordResults.newBuilder()
                    .setJob(job.getId())
                    .setEpoch(log.term)
                    .addResults(gathered)));
    logGeneration(job);
  }

  private void logGeneration(JobRecord job) throws RoostException {
    LogGeneration.Builder generation =
        LogGeneration.newBuilder().setJob(job.getId()).setEpoch(log.term);
    log.run(
        Command.newBuilder()
            .setLogGeneration(generation.setSummary(GenerationSummary.getDefaultInstance())));
  }

  private JobRecord submit() throws RoostException {
    return log.submit(spec());
  }

  private static JobSpec.Builder spec() {
    return JobSpec.newBuilder().setInput("/in").setKeptForm("form").setRangePartitioned(true);
  }

  /** Its second, fourth and fifth stages are of the series. */
  private JobRecord submitStaged() throws RoostException {
    JobSpec.Builder other = JobSpec.newBuilder().setReads(StageInput.NO_INPUT);
    JobSpec.Builder kept = spec().clearInput().setKeptSelection("all");
    JobSpec.Builder whole = JobSpec.newBuilder().setInput("/in");
    List.of(other, kept, other, kept, kept, kept.clone().setKeptSelection("some"))
        .forEach(whole::addStages);
    return Runs.current(log.submit(whole));
  }

  private JobRecord nextStage(JobRecord run) throws RoostException {
    EndJob.Builder end =
        EndJob.newBuilder().setJob(run.getId()).setEpoch(log.term).setState(JobState.SUCCEEDED);
    return Runs.current(log.run(Command.newBuilder().setEndJob(end)).getJob());
  }

  private List<TaskResult> resultsOf(JobRecord run) {
    List<TaskResult> results = new ArrayList<>();
    new JobRecords(log.store).readResults(run.getId(), results::add);
    return results;
  }
}
