package roost.meta;

import static org.assertj.core.api.Assertions.assertThat;
import static roost.meta.Refusals.assertRefused;
import static roost.meta.TestLog.by;
import static roost.meta.TestLog.chown;
import static roost.meta.TestLog.createFiles;
import static roost.meta.TestLog.job;
import static roost.meta.TestLog.makeFolder;
import static roost.meta.TestLog.move;
import static roost.meta.TestLog.purge;
import static roost.meta.TestLog.restore;
import static roost.meta.TestLog.share;
import static roost.meta.TestLog.toTrash;
import static roost.wire.proto.ErrorCode.DENIED;
import static roost.wire.proto.ErrorCode.INVALID;
import static roost.wire.proto.ErrorCode.NOT_FOUND;

import java.io.IOException;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import roost.meta.jobs.JobRecords;
import roost.meta.namespace.Rights;
import roost.meta.tables.Table;
import roost.wire.JobTrust;
import roost.wire.RoostException;
import roost.wire.proto.ChangeGroup;
import roost.wire.proto.Command;
import roost.wire.proto.EndJob;
import roost.wire.proto.JobRecord;
import roost.wire.proto.JobSpec;
import roost.wire.proto.JobState;
import roost.wire.proto.NamedFile;
import roost.wire.proto.Priority;
import roost.wire.proto.RemovedPart;
import roost.wire.proto.SubmitJob;
import roost.wire.proto.Withdraw;

/** Shares, groups and withdrawals, in the replicated state. */
class RightsTest {
  private final TestLog log = TestLog.withBlock();

  RightsTest() throws IOException {
    log.countAll();
    put("ann", "/ann/cohort/a", "/ann/private/b");
    put("bob", "/bob/c");
  }

  @Test
  void aRefusalIsTheSameWhetherOrNotSomethingIsThere() {
    for (String path : List.of("/ann/cohort", "/ann/cohort/a", "/ann/none", "/ann/cohort/a/b")) {
      for (Command.Builder command :
          List.of(
              createFiles(log.file(path, 1)),
              makeFolder(path),
              toTrash(path),
              purge(path),
              move(path, "/bob/x"),
              move("/bob/c", path),
              share(path, it -> it.addRead("bob")),
              job(path, ""),
              job("/bob", path))) {
        assertRefused(
            DENIED, path + ": you are bob, and lack that right", () -> log.run(by("bob", command)));
      }
      assertRefused(DENIED, "lack that right", () -> log.seenBy("bob", path));
    }
    assertRefused(NOT_FOUND, "does not exist", () -> log.seenBy("bob", "/none"));
  }

  @Test
  void aFoldersOwnerIsFoundAmongAnyNumberOfSiblings() throws IOException {
    log.put(IntStream.range(0, 10_001).mapToObj(i -> "/" + i).toArray(String[]::new));
    log.run(by("ann", toTrash("/ann/cohort/a")));
    log.run(by("ann", move("/ann", "/anna")));

    assertThat(Rights.of(log.store, "ann").ofFolder(log.link("/anna").getFolder(), "").read())
        .isTrue();
    log.run(by("ann", restore(log.trash("/").getFirst(), "/anna/a")));
  }

  @Test
  void aShareHoldsBelowItsFolderAndShowsOnlyTheWayThere() throws IOException {
    assertThat(log.seenBy("bob", "/")).containsExactly("/bob", "/bob/c");
    group(it -> it.addAdd("bob"));
    log.run(by("ann", share("/ann/cohort", it -> it.addRead("@lab"))));
    put("ann", "/ann/cohort/later/d");

    assertThat(log.seenBy("bob", "/ann"))
        .containsExactly(
            "/ann/cohort", "/ann/cohort/a", "/ann/cohort/later", "/ann/cohort/later/d");
    assertRefused(DENIED, "write to", () -> put("bob", "/ann/cohort/stray"));
    assertRefused(DENIED, "read /ann:", () -> log.run(by("bob", job("/ann", ""))));
    log.run(by("ann", move("/ann/cohort", "/ann/private/moved")));
    assertThat(log.seenBy("bob", "/ann/private"))
        .contains("/ann/private/moved/a")
        .doesNotContain("/ann/private/b");
    group(it -> it.addRemove("bob"));
    assertThat(log.seenBy("bob", "/")).containsExactly("/bob", "/bob/c");
  }

  @Test
  void aGuestCannotMakeHerRightToWriteOutlastHerGroup() throws IOException {
    group(it -> it.addAdd("bob"));
    log.run(by("ann", share("/ann/cohort", it -> it.addWrite("@lab"))));
    put("bob", "/ann/cohort/bobs/d");
    for (String who : List.of("bob", "@everyone")) {
      assertRefused(
          DENIED,
          "only for reading",
          () -> log.run(by("bob", share("/ann/cohort/bobs", it -> it.addWrite(who)))));
    }
    log.run(by("bob", share("/ann/cohort/bobs", it -> it.addRead("carl"))));
    group(it -> it.addRemove("bob"));
    assertRefused(DENIED, "lack that right", () -> log.seenBy("bob", "/ann/cohort/bobs/d"));

    log.run(by("admin", chown("bob", "/ann/cohort/bobs")));
    put("bob", "/ann/cohort/bobs/sub/e");
    log.run(by("bob", share("/ann/cohort/bobs/sub", it -> it.addWrite("carl"))));
    put("carl", "/ann/cohort/bobs/sub/f");
  }

  @ParameterizedTest
  @ValueSource(strings = {"revoke", "move", "withdraw"})
  void aGuestsShareEndsWithHerOwnRightUnlessTheOwnerGaveItToo(String loss) throws IOException {
    log.run(by("ann", share("/ann/cohort", it -> it.addWrite("bob"))));
    put("bob", "/ann/cohort/in/bobs/d");
    log.run(by("bob", share("/ann/cohort/in/bobs", it -> it.addRead("carl").addRead("dora"))));
    log.run(by("ann", share("/ann/cohort/in/bobs", it -> it.addRead("dora"))));
    log.run(by("ann", move("/ann/cohort/in", "/ann/cohort/still")));
    log.run(by("carl", job("/ann/cohort/still/bobs", "")));

    log.run(
        by(
            "admin",
            switch (loss) {
              case "revoke" -> share("/ann/cohort", it -> it.addRevoke("bob"));
              case "move" -> move("/ann/cohort/still", "/ann/private/in");
              default -> Command.newBuilder().setWithdraw(Withdraw.newBuilder().setAnalyst("bob"));
            }));

    assertThat(log.seenBy("carl", "/")).isEmpty();
    assertThat(log.jobChanges.getLast().getState()).isEqualTo(JobState.FAILED);
    assertThat(log.seenBy("dora", "/").getLast()).endsWith("/bobs/d");
  }

  @Test
  void anAdminsRestoreGivesMissingParentsToTheirFormerOwners() throws IOException {
    log.run(by("admin", chown("bob", "/ann/cohort")));
    log.run(by("ann", toTrash("/ann")));
    log.run(by("admin", restore(log.trash("/ann/cohort/a").getFirst(), "/ann/cohort/a")));

    put("ann", "/ann/new");
    assertThat(log.seenBy("bob", "/ann")).containsExactly("/ann/cohort", "/ann/cohort/a");
  }

  @Test
  void aMoveToTheTopGivesNobodyElseTheFolder() throws IOException {
    log.run(by("ann", share("/ann/cohort", it -> it.addWrite("bob"))));
    put("bob", "/ann/cohort/batch/bobs");
    put("ann", "/ann/cohort/batch/anns");
    log.run(by("ann", share("/ann", it -> it.addRevoke("bob"))));

    assertRefused(
        DENIED, "a folder of yours", () -> log.run(by("ann", move("/ann/cohort/batch", "/batch"))));
    log.run(by("ann", toTrash("/ann/cohort/batch")));
    RemovedPart removed = log.trash("/").getFirst();
    assertRefused(
        DENIED, "a folder of yours", () -> log.run(by("ann", restore(removed, "/batch"))));
    log.run(by("ann", restore(removed, "/new/batch")));
    log.run(by("ann", move("/ann/private", "/private")));
    assertThat(log.seenBy("bob", "/")).containsExactly("/bob", "/bob/c");
  }

  @Test
  void anImportNeedsTheRightToWriteForAsLongAsItRuns() throws IOException {
    JobSpec.Builder spec =
        JobSpec.newBuilder().setJobClass(JobTrust.IMPORT).addArgs("/mnt").addArgs("/ann/cohort");
    Supplier<Command.Builder> submit =
        () -> by("bob", Command.newBuilder().setSubmitJob(SubmitJob.newBuilder().setSpec(spec)));
    assertRefused(DENIED, "write to /ann/cohort", () -> log.run(submit.get()));
    log.run(by("ann", share("/ann/cohort", it -> it.addWrite("bob"))));
    long id = log.run(submit.get()).getJob().getId();

    log.run(by("ann", share("/ann", it -> it.addRevoke("bob"))));
    assertThat(new JobRecords(log.store).get(id).getState()).isEqualTo(JobState.FAILED);
  }

  @Test
  void aGuestHasHerOwnFilesOnlyWhileSheMayWrite() throws IOException {
    log.run(by("ann", share("/ann/cohort", it -> it.addWrite("bob"))));
    put("bob", "/ann/cohort/bobs/d");
    log.run(by("ann", share("/ann/cohort/bobs", it -> it.addWrite("bob"))));
    assertThat(log.seenBy("bob", "/ann/cohort"))
        .containsExactly("/ann/cohort/bobs", "/ann/cohort/bobs/d");
    assertRefused(
        DENIED, "lack that right", () -> log.run(by("bob", move("/ann/cohort/a", "/bob/a"))));
    assertRefused(
        DENIED, "bob", () -> log.run(by("bob", share("/ann/cohort", it -> it.addRead("bob")))));

    log.run(by("ann", share("/ann", it -> it.addRevoke("bob"))));
    assertRefused(DENIED, "lack that right", () -> put("bob", "/ann/cohort/bobs/e"));
    assertRefused(DENIED, "lack that right", () -> log.seenBy("bob", "/ann/cohort/bobs/d"));
  }

  @Test
  void whatIsInheritedIsNotRevokedFurtherDown() throws IOException {
    log.run(by("ann", share("/ann", it -> it.addRead("bob"))));
    assertRefused(
        INVALID,
        "from the share of /ann.",
        () -> log.run(by("ann", share("/ann/private", it -> it.addRevoke("bob")))));
    assertRefused(
        INVALID,
        "only folders",
        () -> log.run(by("ann", share("/ann/private/b", it -> it.addRead("bob")))));
    assertRefused(
        INVALID,
        "not an analyst's name",
        () -> log.run(by("ann", share("/ann", it -> it.addRead("Bob B")))));
  }

  @Test
  void aFoldersOwnerPurgesAllBelowItWhereverThatHasGone() throws IOException {
    log.run(by("ann", share("/ann/cohort", it -> it.addWrite("bob"))));
    put("bob", "/ann/cohort/note", "/ann/cohort/removed");
    log.run(by("bob", toTrash("/ann/cohort/removed")));
    log.run(by("ann", move("/ann", "/renamed")));
    log.run(by("ann", toTrash("/renamed")));
    log.run(by("ann", purge("/renamed")));
    log.reap(100);

    assertThat(log.trash("/")).isEmpty();
    assertThat(log.rows(Table.SHARES)).isZero();
  }

  @Test
  void takingOverANameGivesNothingOfTheTrash() throws IOException {
    log.run(by("ann", toTrash("/ann/private/b")));
    log.run(by("ann", toTrash("/ann")));
    put("bob", "/ann/private/mine");

    assertThat(log.trashOf("bob")).isEmpty();
    assertThat(log.trashOf("ann")).containsExactly("/ann/private/b", "/ann");
    for (RemovedPart part : log.trash("/")) {
      assertRefused(
          DENIED, "not shared with bob", () -> log.run(by("bob", restore(part, "/bob/x"))));
      assertRefused(DENIED, "not shared with bob", () -> log.run(by("bob", purge(part))));
    }
    assertRefused(
        DENIED,
        "lack that right",
        () -> log.run(by("ann", restore(log.trash("/").getFirst(), "/ann/b"))));
  }

  @Test
  void anAdminGivesAFolderInsideHerOwn() throws IOException {
    log.run(by("admin", makeFolder("/home/x")));
    for (String owner : List.of("ann", "bob")) {
      log.run(by("admin", chown(owner, "/home/x")));
      put(owner, "/home/x/" + owner);
    }
    assertThat(log.seenBy("bob", "/home")).hasSize(3);
    assertRefused(DENIED, "lack that right", () -> put("ann", "/home/x/again"));
  }

  @Test
  void aJobFailsWhenItsOwnerLosesARight() throws IOException {
    log.run(by("ann", share("/ann/cohort", it -> it.addRead("bob"))));
    long reading = log.run(by("bob", job("/ann/cohort", "/bob/out"))).getJob().getId();
    long own = log.run(by("bob", job("/bob", "/bob/other"))).getJob().getId();
    log.run(by("ann", move("/ann/cohort", "/ann/moved")));
    log.run(by("ann", share("/ann", it -> it.addRevoke("bob"))));
    assertThat(log.jobChanges.getLast().getId()).isEqualTo(reading);
    assertThat(log.jobChanges.getLast().getReport().getErrorCode()).isEqualTo(DENIED);
    assertThat(new JobRecords(log.store).running())
        .extracting(JobRecord::getId)
        .containsExactly(own);

    log.run(by("admin", Command.newBuilder().setWithdraw(Withdraw.newBuilder().setAnalyst("bob"))));
    log.failOver();
    assertThat(new JobRecords(log.store).get(own).getState()).isEqualTo(JobState.FAILED);
    assertThat(log.state.revocations().getWithdrawnList()).containsExactly("bob");
    assertRefused(DENIED, "withdrawn", () -> put("bob", "/bob/d"));
  }

  @Test
  void theClustersOwnMendingHasNoRightToLose() throws IOException {
    Command.Builder mending = job("/ann/cohort", "");
    mending.getSubmitJobBuilder().getSpecBuilder().getMendsBuilder();
    log.run(mending);
    log.run(by("ann", share("/ann/cohort", it -> it.addRead("bob"))));

    log.run(by("ann", share("/ann", it -> it.addRevoke("bob"))));

    assertThat(new JobRecords(log.store).running()).hasSize(1);
  }

  @Test
  void anOutputDoesNotLandInAFolderThatAnotherHasMadeMeanwhile() throws IOException {
    long job = log.run(by("bob", job("/bob", "/later/out"))).getJob().getId();
    put("ann", "/later/mine");
    EndJob.Builder end =
        EndJob.newBuilder().setJob(job).setEpoch(log.term).setState(JobState.SUCCEEDED);

    assertThat(log.run(Command.newBuilder().setEndJob(end)).getJob().getState())
        .isEqualTo(JobState.FAILED);
    assertThat(log.seenBy("ann", "/later")).containsExactly("/later/mine");
  }

  @Test
  void anUpgradedClusterIsOpenUntilItsRootIsClosed() throws IOException {
    TestLog old = new TestLog();
    old.format = 4;
    old.run(by("ann", makeFolder("/ann")));
    old.format = 5;
    old.run(by("bob", makeFolder("/ann/bobs")));
    assertThat(Rights.of(old.store, "bob").readsEverything()).isTrue();

    old.run(by("admin", share("/", it -> it.addRevoke("@everyone"))));
    assertRefused(DENIED, "lack that right", () -> old.run(by("bob", makeFolder("/ann/more"))));
  }

  @Test
  void onlyAdminsAndOneGroupUseHighPriority() throws RoostException {
    Command.Builder high = job("/ann/cohort", "");
    high.getSubmitJobBuilder().getSpecBuilder().setPriority(Priority.HIGH);
    group(lab -> lab.addAdd("ann"));
    assertRefused(
        DENIED, "roost group high-priority --add ann", () -> log.run(by("ann", high.clone())));

    group(other -> other.setName("high-priority").addAdd("ann"));

    for (String who : List.of("ann", "admin")) {
      assertThat(log.run(by(who, high.clone())).getJob().getSpec().getPriority())
          .isEqualTo(Priority.HIGH);
    }
  }

  private void put(String who, String... paths) throws RoostException {
    log.run(
        by(
            who,
            createFiles(
                Stream.of(paths).map(path -> log.file(path, 1)).toArray(NamedFile[]::new))));
  }

  private void group(UnaryOperator<ChangeGroup.Builder> change) throws RoostException {
    log.run(
        by(
            "admin",
            Command.newBuilder()
                .setChangeGroup(change.apply(ChangeGroup.newBuilder().setName("lab")))));
  }
}
