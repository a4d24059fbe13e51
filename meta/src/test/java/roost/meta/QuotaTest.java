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
import roost.wire.Frames;
import roost.wire.RoostException;
import roost.wire.proto.Account;
import roost.wire.proto.AttemptId;
import roost.wire.proto.ChangeObject;
import roost.wire.proto.Command;
import roost.wire.proto.Empty;
import roost.wire.proto.JobSpec;
import roost.wire.proto.JobState;
import roost.wire.proto.Phase;
import roost.wire.proto.Quota;
import roost.wire.proto.RecordResults;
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
  void anOwnersQuotaHoldsInEveryFolder() throws IOException {
    limit(Account.newBuilder().setOwner("ann"), Quota.newBuilder().setBytes(70));
    log.run(by("ann", toTrash("/q")));
    assertRefused(DENIED, "account of ann", () -> put("/fresh/a", 11));
    long job = submit("/fresh/out");
    record(job, 0, 11);
    assertThat(log.jobChanges.getLast().getState()).isEqualTo(JobState.FAILED);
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
