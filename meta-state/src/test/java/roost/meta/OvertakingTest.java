package roost.meta;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static roost.meta.TestLog.by;
import static roost.meta.TestLog.createFiles;
import static roost.meta.TestLog.move;
import static roost.meta.TestLog.restore;
import static roost.meta.TestLog.share;
import static roost.meta.TestLog.toTrash;

import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import roost.wire.Frames;
import roost.wire.JobTrust;
import roost.wire.proto.ChangeObject;
import roost.wire.proto.Command;
import roost.wire.proto.CreateFiles;
import roost.wire.proto.Empty;
import roost.wire.proto.JobSpec;
import roost.wire.proto.NamedFile;
import roost.wire.proto.Replaces;
import roost.wire.proto.Withdraw;

class OvertakingTest {
  private TestLog log;

  @BeforeEach
  void start() throws IOException {
    log = TestLog.withBlock();
    log.put("/d/old");
    log.countAll();
  }

  @Test
  void aLateRemovalSparesTheFileThatCameAfterItsRepeat() throws IOException {
    Command late = heldUp(toTrash("/d/old"));
    log.run(toTrash("/d/old"));
    log.put("/d/old");

    assertThat(log.apply(late).getOvertaken()).isTrue();
    assertThat(log.paths()).contains("/d/old");
  }

  @Test
  void aLateSaveDoesNotBringBackWhatWasRemovedWithItsFolder() throws IOException {
    Command late = heldUp(createFiles(log.file("/d/new", 5)));
    log.put("/d/new");
    log.run(move("/d", "/e"));

    assertThat(log.apply(late).getOvertaken()).isTrue();
    assertThat(log.paths()).doesNotContain("/d/new");
  }

  @Test
  void aLateJobDoesNotMakeAPurgedOutputAgain() throws IOException {
    Command late = heldUp(TestLog.job("/d", "/out"));
    log.put("/out/part-00000");
    log.run(TestLog.purge("/out"));

    assertThat(log.apply(late).getOvertaken()).isTrue();
    assertThat(log.apply(heldUp(TestLog.job("/d", "/out"))).hasJob()).isTrue();
  }

  @Test
  void aLateSaveOfManyFilesBringsNoneBack() throws IOException {
    Command late = heldUp(manyFiles());
    log.put("/d/f7");
    log.run(toTrash("/d/f7"));

    assertThat(log.apply(late).getOvertaken()).isTrue();
    assertThat(log.paths()).doesNotContain("/d/f7");
  }

  @Test
  void manyChangesElsewhereDoNotHoldBackASaveOfManyFiles() throws IOException {
    Command slow = heldUp(manyFiles());
    log.put("/0");
    for (int i = 0; i < 1000; i++) {
      log.run(move("/" + i, "/" + (i + 1)));
    }

    assertThat(log.apply(slow).getOvertaken()).isFalse();
    assertThat(log.paths()).contains("/d/f7");
  }

  private static Command.Builder manyFiles() {
    return createFiles(
        IntStream.range(0, 2000)
            .mapToObj(i -> NamedFile.newBuilder().setPath("/d/f" + i).build())
            .toArray(NamedFile[]::new));
  }

  @Test
  void aRemovalThatFoundNothingHoldsBackALateSave() throws IOException {
    Command late = heldUp(createFiles(log.file("/d/new", 5)));
    assertThatThrownBy(() -> log.run(toTrash("/d/new"))).hasMessageContaining("does not exist");

    assertThat(log.apply(late).getOvertaken()).isTrue();
  }

  @Test
  void aLateRestoreDoesNotUndoALaterRemoval() throws IOException {
    log.run(toTrash("/d/old"));
    Command.Builder restore = restore(log.trash("/d/old").getFirst(), "/d/old");
    restore.getRestoreBuilder().setOrLater(true);
    Command late = heldUp(restore.clone());
    log.run(restore);
    log.run(toTrash("/d/old"));

    assertThat(log.apply(late).getOvertaken()).isTrue();
    assertThat(log.paths()).doesNotContain("/d/old");
  }

  @Test
  void aLateReplacementSparesNewerBytes() throws IOException {
    Command late =
        heldUp(
            createFiles(log.file("/d/new", 5).toBuilder().setReplaces(Replaces.ANY_FILE).build()));
    log.put("/d/new");

    assertThat(log.apply(late).getOvertaken()).isTrue();
    assertThat(log.link("/d/new").getFile().getSize()).isEqualTo(100);
  }

  @Test
  void aLateShareDoesNotFollowALaterChangeOfTheShares() throws IOException {
    Command late = heldUp(by("admin", share("/d", change -> change.addRead("ann"))));
    log.run(by("admin", share("/d", change -> change.addRead("ann"))));

    assertThat(log.apply(late).getOvertaken()).isTrue();
  }

  @Test
  void askingForAFolderAgainHoldsBackNoChangeOfRights() throws IOException {
    Command revocation = heldUp(TestLog.share("/d", share -> share.addRevoke("bob")));
    Command chown = heldUp(TestLog.chown("ann", "/d/sub"));
    log.run(TestLog.makeFolder("/d"));
    assertThat(log.apply(revocation).getOvertaken()).isFalse();

    log.run(TestLog.makeFolder("/d/sub"));
    assertThat(log.apply(chown).getOvertaken()).isTrue();
    chown = heldUp(TestLog.chown("ann", "/d/sub"));
    log.run(TestLog.makeFolder("/d/sub"));
    assertThat(log.apply(chown).getOvertaken()).isFalse();
  }

  @Test
  void noFolderHoldsBackAWithdrawal() throws IOException {
    Command withdrawal =
        heldUp(Command.newBuilder().setWithdraw(Withdraw.newBuilder().setAnalyst("bob")));
    log.run(TestLog.makeFolder("/" + Command.WITHDRAW_FIELD_NUMBER));
    assertThat(log.apply(withdrawal).getOvertaken()).isFalse();
  }

  @Test
  void aSenderThatStillWaitsGetsItsChangeOnce() throws IOException {
    Command first = heldUp(toTrash("/d/new"));
    log.put("/d/new");
    assertThat(log.apply(first).getOvertaken()).isTrue();

    Command second = first.toBuilder().setWantedAt(log.state.lastIndex()).build();
    log.apply(second);
    assertThat(log.paths()).doesNotContain("/d/new");
    log.put("/d/new");
    assertThat(log.apply(second).getOvertaken()).isFalse();
    assertThat(log.paths()).contains("/d/new");
  }

  @Test
  void onlyTheFirstMarkerOfAFolderHoldsOthersBack() throws IOException {
    ChangeObject mark =
        ChangeObject.newBuilder().setPath("/d").setMarkFolder(Empty.getDefaultInstance()).build();
    Command rival = heldUp(Command.newBuilder().setChangeObject(mark));
    log.run(Command.newBuilder().setChangeObject(mark));
    assertThat(log.apply(rival).getOvertaken()).isTrue();

    Command slow = heldUp(Command.newBuilder().setChangeObject(mark));
    log.run(Command.newBuilder().setChangeObject(mark));

    assertThat(log.apply(slow).getOvertaken()).isFalse();
  }

  @Test
  void aLateRemovalSparesAFolderThatWasAskedForSinceThoughItWasThere() throws IOException {
    ChangeObject mark =
        ChangeObject.newBuilder().setPath("/d").setMarkFolder(Empty.getDefaultInstance()).build();
    for (Command.Builder again :
        List.of(
            Command.newBuilder().setChangeObject(mark),
            Command.newBuilder().setCreateFiles(CreateFiles.newBuilder().addFolders("/d")))) {
      Command late = heldUp(toTrash("/d"));
      Command inside = heldUp(toTrash("/d/old"));
      log.run(again);

      assertThat(log.apply(late).getOvertaken()).isTrue();
      assertThat(log.apply(inside).getOvertaken()).isFalse();
    }
  }

  @Test
  void andAnEmptyFileThatAGuestHasWrittenAgain() throws IOException {
    NamedFile marker =
        log.file("/ann/_SUCCESS", 0).toBuilder().setReplaces(Replaces.EMPTY_FILE).build();
    log.run(by("ann", createFiles(marker)));
    log.run(by("ann", share("/ann", change -> change.addRead("bob").addWrite("bob"))));
    Command late = heldUp(by("ann", toTrash("/ann/_SUCCESS")));
    log.run(by("bob", createFiles(marker)));

    assertThat(log.apply(late).getOvertaken()).isTrue();
  }

  @Test
  void changesToNeighboursHoldNothingBack() throws IOException {
    Command slow = heldUp(createFiles(log.file("/d/sub/new", 5)));
    log.put("/d/sub/other");
    log.run(toTrash("/d/old"));

    log.apply(slow);
    assertThat(log.paths()).contains("/d/sub/new");
  }

  @Test
  void anImportIsHeldBackByTheStartOfAnother() throws IOException {
    Command slow = heldUp(createFiles(log.file("/d/withdrawn", 5)));
    log.submit(JobSpec.newBuilder().setJobClass(JobTrust.IMPORT).addArgs("/mnt").addArgs("/d"));

    assertThat(log.apply(slow).getOvertaken()).isTrue();
  }

  @Test
  void anImportReplacesNoFileThatCameAfterItsLookUp() throws IOException {
    Command.Builder update = createFiles(log.file("/d/new", 5));
    update.getCreateFilesBuilder().setUpdatesImport(true);
    Command slow = heldUp(update);
    log.put("/d/new");

    assertThat(log.apply(slow).getOvertaken()).isTrue();
  }

  @Test
  void aGuestsRepeatOfAnObjectHoldsBackItsOwnersDelete() throws IOException {
    NamedFile object = log.file("/ann/key", 5);
    log.run(by("ann", createFiles(object)));
    log.run(by("ann", share("/ann", it -> it.addRead("bob").addWrite("bob"))));
    Command late = heldUp(by("ann", toTrash("/ann/key")));
    ChangeObject.Builder repeat = ChangeObject.newBuilder().setPath("/ann/key");
    repeat.getDescribeBuilder().setFirst(Frames.firstExtent(object.getData())).getFactsBuilder();
    log.run(by("bob", Command.newBuilder().setChangeObject(repeat)));

    assertThat(log.apply(late).getOvertaken()).isTrue();
    repeat.getDescribeBuilder().getFactsBuilder().putHeaders("content-type", "other");
    assertThatThrownBy(() -> log.run(by("bob", Command.newBuilder().setChangeObject(repeat))))
        .hasMessageContaining("belongs to ann");
  }

  private Command heldUp(Command.Builder command) {
    return log.stamp(command.setWantedAt(log.state.lastIndex()));
  }
}
