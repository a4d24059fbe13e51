package roost.meta;

import static org.assertj.core.api.Assertions.assertThat;
import static roost.meta.Refusals.assertRefused;
import static roost.meta.TestLog.by;
import static roost.meta.TestLog.createFiles;
import static roost.meta.TestLog.move;
import static roost.meta.TestLog.purge;
import static roost.meta.TestLog.restore;
import static roost.meta.TestLog.toTrash;
import static roost.wire.proto.ErrorCode.DENIED;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import roost.meta.jobs.Accounts;
import roost.meta.namespace.FilePath;
import roost.testing.KnownBug;
import roost.wire.Frames;
import roost.wire.Layout;
import roost.wire.RoostException;
import roost.wire.Runs;
import roost.wire.proto.Account;
import roost.wire.proto.AttemptId;
import roost.wire.proto.ChangeObject;
import roost.wire.proto.Command;
import roost.wire.proto.Empty;
import roost.wire.proto.EndJob;
import roost.wire.proto.JobRecord;
import roost.wire.proto.JobSpec;
import roost.wire.proto.JobState;
import roost.wire.proto.NamedFile;
import roost.wire.proto.Phase;
import roost.wire.proto.Quota;
import roost.wire.proto.RecordResults;
import roost.wire.proto.RemovedPart;
import roost.wire.proto.SetQuota;
import roost.wire.proto.SubmitJob;

class QuotaTest {
  private final TestLog log = TestLog.withBlock();

  QuotaTest() throws IOException {
    log.countAll();
    put("/q/sub/a", 30);
    put("/q/sub/b", 30);
    limit(Account.newBuilder().setPath("/q"), Quota.newBuilder().setBytes(100).setFiles(4));
  }

  @Test
  void nothingEntersAFullFolderByAnyWay() throws IOException {
    put("/other/big", 41);
    put("/other/removed", 41);
    log.run(by("ann", toTrash("/other/removed")));

    assertRefused(DENIED, "/q past its quota of 100 bytes", () -> put("/q/new/c", 41));
    assertRefused(DENIED, "quota", () -> log.run(by("ann", move("/other", "/q/other"))));
    assertRefused(
        DENIED, "quota", () -> log.run(by("ann", restore(log.trash("/").getFirst(), "/q/c"))));
    put("/q/c", 40);
    put("/q/d", 0);
    assertRefused(DENIED, "4 files", () -> put("/q/e", 0));
    assertRefused(DENIED, "quota", () -> submit("/q/out"));
  }

  @Test
  void aFolderThatAnS3KeyImpliedKeepsItsQuotaWhenItsLastObjectGoes() throws IOException {
    String key = "/ann/incoming/batch/a";
    log.run(by("ann", createFiles(log.file(key, 1).toBuilder().setImpliesFolders(true).build())));
    limit(Account.newBuilder().setPath("/ann/incoming"), Quota.newBuilder().setBytes(100));

    ChangeObject.Builder delete =
        ChangeObject.newBuilder().setPath(key).setDeleteFile(Empty.getDefaultInstance());
    log.run(by("ann", Command.newBuilder().setChangeObject(delete)));

    assertRefused(DENIED, "/ann/incoming past its quota", () -> put("/ann/incoming/b", 101));
  }

  @Test
  void savesThatShareALogEntryCountTogether() {
    Command.Builder entry = Command.newBuilder();
    for (String path : List.of("/q/c", "/q/d")) {
      entry.getJoinedBuilder().addSaves(log.stamp(by("ann", createFiles(log.file(path, 30)))));
    }
    assertRefused(DENIED, "quota", () -> log.run(entry));
  }

  @Test
  void theTrashCountsUntilItIsPurgedAlsoInParts() throws IOException {
    log.run(by("ann", toTrash("/q/sub")));
    assertRefused(DENIED, "quota", () -> put("/q/c", 41));
    log.run(by("ann", move("/q", "/renamed")));
    log.run(by("ann", purge("/q/sub/a")));
    assertThat(used("/renamed")).isEqualTo(30);
    log.run(by("ann", restore(log.trash("/").getFirst(), "/elsewhere")));
    assertThat(used("/renamed")).isZero();
  }

  @Test
  @KnownBug("What a purge leaves to keep imports out counts in no quota")
  void purgesCannotLeaveMoreRecordsThanTheQuotaHasFiles() {
    assertRefused(
        DENIED,
        "quota",
        () -> {
          for (int i = 0; i < 20; i++) {
            put("/q/" + i, 0);
            log.run(by("ann", purge("/q/" + i)));
          }
        });
  }

  @Test
  void whoeverIsOverAQuotaCanStillRenameAndRestore() throws IOException {
    limit(Account.newBuilder().setPath("/q"), Quota.newBuilder().setBytes(1));
    log.run(by("ann", move("/q/sub", "/q/moved")));
    log.run(by("ann", toTrash("/q/moved")));
    log.run(by("ann", restore(log.trash("/").getFirst(), "/q/back")));
    assertThat(used("/q")).isEqualTo(60);

    limit(Account.newBuilder().setPath("/q"), Quota.newBuilder().setBytes(-1));
    put("/q/c", 1000);
  }

  @Test
  void aJobsOutputCountsWhileItRunsAndEndsItPastTheQuota() throws IOException {
    long job = submit("/q/out");
    record(job, 0, 30);
    assertRefused(DENIED, "quota", () -> put("/q/c", 11));
    record(job, 1, 11);

    assertThat(log.jobChanges.getLast().getReport().getError()).contains("/q past its quota");
    assertThat(used("/q")).isEqualTo(60);
    log.reap(100);
    assertThat(log.liveBytes()).isEqualTo(2 * Frames.storedLength(30));
  }

  @Test
  void fragmentsOfASlowPieceCountTowardsNoQuota() throws IOException {
    limit(Account.newBuilder().setOwner("ann"), Quota.newBuilder().setBytes(100).setFiles(6));
    long job = submit("/q/out");
    RecordResults.Builder results = RecordResults.newBuilder().setJob(job).setEpoch(log.term);
    for (int i = 0; i < 5; i++) {
      results
          .addResultsBuilder()
          .setAttempt(AttemptId.newBuilder().setJob(job).setPhase(Phase.FRAGMENT).setTask(i))
          .addFiles(log.file(Layout.fragmentsOf(0) + "/" + i, 100));
    }
    log.run(Command.newBuilder().setRecordResults(results));
    assertThat(used("/q")).isEqualTo(60);
    record(job, 0, 40);

    assertThat(finish(job).getState()).isEqualTo(JobState.SUCCEEDED);
    assertThat(used("/q")).isEqualTo(100);
  }

  @Test
  void anOwnersQuotaHoldsInEveryFolder() throws IOException {
    limit(Account.newBuilder().setOwner("ann"), Quota.newBuilder().setBytes(70));
    log.run(by("ann", toTrash("/q")));
    assertRefused(DENIED, "account of ann", () -> put("/fresh/a", 11));
    long job = submit("/fresh/out");
    record(job, 0, 11);
    assertThat(log.jobChanges.getLast().getState()).isEqualTo(JobState.FAILED);
  }

  @Test
  void foldersThatAMoveOrARestoreMakesCountForTheirOwner() throws IOException {
    log.run(by("ann", toTrash("/q/sub/b")));
    RemovedPart removed = log.trash("/").getFirst();
    limit(Account.newBuilder().setOwner("ann"), Quota.newBuilder().setFiles(5));

    assertRefused(DENIED, "of ann", () -> log.run(by("ann", move("/q/sub/a", "/q/1/2/a"))));
    assertRefused(DENIED, "of ann", () -> log.run(by("ann", restore(removed, "/q/1/2/b"))));
    log.run(by("ann", move("/q/sub/a", "/q/1/a")));
    log.run(by("ann", toTrash("/q/sub")));
    assertRefused(DENIED, "of ann", () -> log.run(by("admin", restore(removed, "/q/sub/b"))));
  }

  @Test
  void theFoldersOfAJobsOutputCountAtItsStartAndItsEnd() throws IOException {
    limit(Account.newBuilder().setOwner("ann"), Quota.newBuilder().setFiles(7));
    assertRefused(DENIED, "of ann", () -> submit("/1/2/out"));

    long late = submit("/1/out");
    record(late, 0, 1);
    put("/q/c", 1);
    assertThat(finish(late).getReport().getError()).contains("of ann past its quota");

    log.run(by("ann", purge("/q/c")));
    long fits = submit("/1/out");
    record(fits, 0, 1);
    assertThat(finish(fits).getState()).isEqualTo(JobState.SUCCEEDED);
    assertThat(new Accounts(log.store).ofOwner("ann").getFiles()).isEqualTo(7);
  }

  @Test
  void anOutputMeetsAQuotaThatCameAfterItsLastTask() throws IOException {
    long job = submit("/later/out");
    record(job, 0, 41);
    log.run(by("ann", move("/q", "/later")));

    assertThat(finish(job).getReport().getError()).contains("/later past its quota");
    assertThat(used("/later")).isEqualTo(60);
  }

  @Test
  void onlyTheLastStageOfAJobCounts() throws IOException {
    Command.Builder staged = TestLog.job("", "/q/out");
    staged
        .getSubmitJobBuilder()
        .getSpecBuilder()
        .addStages(JobSpec.getDefaultInstance())
        .addStages(JobSpec.getDefaultInstance());
    long first = log.run(by("ann", staged)).getJob().getId();
    record(first, 0, 1000);
    JobRecord job = finish(first);
    assertThat(job.getState()).isEqualTo(JobState.RUNNING);
    assertThat(used("/q")).isEqualTo(60);

    record(Runs.currentId(job), 0, 40);
    assertThat(used("/q")).isEqualTo(100);
    assertThat(finish(Runs.currentId(job)).getState()).isEqualTo(JobState.SUCCEEDED);
  }

  @Test
  void aNewQuotaCountsWhatWasRemovedFrozenOrUploadedBefore() throws IOException {
    put("/n/frozen", 1);
    log.run(by("ann", TestLog.snapshot("/n", "/freeze")));
    log.run(by("ann", toTrash("/n/frozen")));
    log.run(purge(log.trash("/").getFirst()));
    put("/n/sub/removed", 20);
    log.run(by("ann", toTrash("/n/sub/removed")));
    log.run(by("ann", toTrash("/q/sub")));
    Command.Builder change = Command.newBuilder();
    change.getChangeObjectBuilder().setPath("/n/big").getBeginUploadBuilder();
    long upload = log.run(by("ann", change)).getUpload();
    NamedFile.Builder part = log.file("/n/big", 300).toBuilder();
    part.getPartBuilder().setUpload(upload).setNumber(1);
    log.run(by("ann", createFiles(part.build())));

    for (long bytes : List.of(1000L, -1L, 2000L, 3000L)) {
      limit(Account.newBuilder().setPath("/n"), Quota.newBuilder().setBytes(bytes));
    }
    assertThat(used("/n")).isEqualTo(321);

    change.getChangeObjectBuilder().setAbortUpload(upload);
    log.run(by("ann", change));
    log.run(by("ann", purge("/n/sub")));
    log.run(by("ann", purge("/freeze")));
    log.reap(100);
    assertThat(used("/n")).isZero();
  }

  @Test
  void aLargeTrashIsCountedInStepsWhileItChanges() throws IOException {
    for (int i = 0; i < 2100; i++) {
      put("/n/" + i, 1);
      log.run(by("ann", toTrash("/n/" + i)));
    }
    RemovedPart last = RemovedPart.newBuilder().setId(log.index).setPath("/n/2099").build();
    limit(Account.newBuilder().setPath("/n"), Quota.newBuilder().setBytes(1));
    log.run(by("ann", purge(log.trash("/").getFirst())));
    log.run(by("ann", purge(last)));
    log.reap(40);

    assertThat(used("/n")).isEqualTo(2098);
  }

  private JobRecord finish(long run) throws RoostException {
    EndJob.Builder end = EndJob.newBuilder().setJob(run).setEpoch(log.term);
    end.setState(JobState.SUCCEEDED).getReportBuilder().setMaps(1).setMapsDone(1);
    return log.run(Command.newBuilder().setEndJob(end)).getJob();
  }

  private void put(String path, long bytes) throws RoostException {
    log.run(by("ann", createFiles(log.file(path, bytes))));
  }

  private void limit(Account.Builder account, Quota.Builder quota) throws RoostException {
    log.run(
        by(
            "admin",
            Command.newBuilder()
                .setSetQuota(SetQuota.newBuilder().setAccount(account).setChange(quota))));
  }

  private long used(String path) throws RoostException {
    return new Accounts(log.store).onTheWayTo(FilePath.parse(path)).getLast().getBytes();
  }

  private long submit(String output) throws RoostException {
    return log.run(
            by(
                "ann",
                Command.newBuilder()
                    .setSubmitJob(
                        SubmitJob.newBuilder().setSpec(JobSpec.newBuilder().setOutput(output)))))
        .getJob()
        .getId();
  }

  private void record(long job, int task, long bytes) throws RoostException {
    RecordResults.Builder results = RecordResults.newBuilder().setJob(job).setEpoch(log.term);
    results
        .addResultsBuilder()
        .setAttempt(AttemptId.newBuilder().setJob(job).setPhase(Phase.MAP).setTask(task))
        .addFiles(log.file("part-" + task, bytes));
    log.run(Command.newBuilder().setRecordResults(results));
  }
}
