package roost.meta;

import static org.assertj.core.api.Assertions.assertThat;
import static roost.meta.Refusals.assertRefused;
import static roost.meta.TestLog.by;
import static roost.meta.TestLog.createFiles;
import static roost.meta.TestLog.job;
import static roost.meta.TestLog.makeFolder;
import static roost.meta.TestLog.move;
import static roost.meta.TestLog.purge;
import static roost.meta.TestLog.restore;
import static roost.meta.TestLog.share;
import static roost.meta.TestLog.snapshot;
import static roost.meta.TestLog.toTrash;
import static roost.wire.proto.ErrorCode.DENIED;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import roost.meta.namespace.Rights;
import roost.meta.namespace.TrashListing;
import roost.wire.RoostException;
import roost.wire.proto.Command;
import roost.wire.proto.Removed;
import roost.wire.proto.RemovedRequest;

/** No upgrade hands one analyst another's files. */
class UpgradedRightsTest {
  @Test
  void anUpgradeLetsNobodyRemoveOthersFilesFromACommonFolder() throws IOException {
    TestLog old = new TestLog();
    old.format = 4;
    old.run(by("ann", makeFolder("/results/anns")));
    old.run(by("bob", makeFolder("/results/bobs")));
    old.countAll();
    old.format = 6;
    assertRefused(DENIED, "of bob", () -> old.run(by("ann", purge("/results"))));
    assertRefused(DENIED, "belongs to bob", () -> old.run(by("ann", purge("/results/bobs"))));
    old.run(by("ann", purge("/results/anns")));
  }

  @Test
  void theFirstWriterOfACommonFolderNeitherReadsNorSharesTheOthersFiles() throws IOException {
    TestLog old = closedAfterAnUpgrade();
    old.run(by("ann", share("/results", it -> it.addRead("carl").addRead("ann"))));

    for (String who : List.of("ann", "carl")) {
      assertThat(old.seenBy(who, "/results")).containsExactly("/results/anns");
      assertRefused(DENIED, "lack", () -> old.run(by(who, job("/results", ""))));
      assertRefused(DENIED, "lack", () -> old.run(by(who, snapshot("/results", "/mine"))));
    }
    assertRefused(
        DENIED,
        "only for reading",
        () -> old.run(by("ann", share("/results", it -> it.addWrite("carl")))));
    old.run(by("admin", toTrash("/results")));
    old.run(by("admin", restore(old.trash("/results/bobs").getFirst(), "/results/bobs")));
    assertThat(old.seenBy("ann", "/results")).isEmpty();
  }

  @Test
  void anOldFolderThatIsAllHersIsHersToShareAndToHost() throws IOException {
    TestLog old = closedAfterAnUpgrade();
    old.run(by("ann", job("/ann", "")));
    old.run(by("ann", share("/ann", it -> it.addRevoke("erin"))));
    old.run(by("ann", share("/ann/in", it -> it.addWrite("dora"))));
    old.run(by("dora", makeFolder("/ann/in/d")));

    assertThat(old.seenBy("erin", "/")).isEmpty();
    assertThat(old.seenBy("ann", "/ann/in")).containsExactly("/ann/in/d");
    old.run(by("ann", purge("/ann/in/d")));
  }

  @Test
  void aRestorePassesOverAnEmptyFolderThatTheTrashDoesNotList() throws IOException {
    TestLog any = TestLog.withBlock();
    any.put("/table/part");
    any.countAll();
    any.run(toTrash("/table"));
    any.run(makeFolder("/table"));
    Command.Builder scaffolding = toTrash("/table");
    scaffolding.getRemoveBuilder().setUnlistedIfNoFiles(true);
    any.run(scaffolding);

    Command.Builder latest = by("admin", restore(any.trash("/").getFirst(), "/table"));
    latest.getRestoreBuilder().setOrLater(true);
    any.run(latest);
    assertThat(any.paths()).contains("/table/part");
  }

  @Test
  void butNotOverASnapshotOrAFolderOfSnapshots() throws IOException {
    TestLog any = TestLog.withBlock();
    any.put("/cohort/draft");
    any.countAll();
    any.run(snapshot("/cohort", "/freezes/paper"));
    any.run(toTrash("/freezes/paper"));
    any.put("/cohort/final");
    any.run(snapshot("/cohort", "/freezes/paper"));
    Command.Builder byHadoop = toTrash("/freezes");
    byHadoop.getRemoveBuilder().setUnlistedIfNoFiles(true);
    any.run(byHadoop);

    RemovedRequest all = RemovedRequest.newBuilder().setPath("/").build();
    assertThat(TrashListing.page(any.store, all, Rights.of(any.store, "admin")).getRemovedList())
        .hasSize(2)
        .noneMatch(Removed::getUnlisted);
    Command.Builder latest = by("admin", restore(any.trash("/").getFirst(), "/paper"));
    latest.getRestoreBuilder().setOrLater(true);
    any.run(latest);
    assertThat(any.link("/paper/final").hasFile()).isTrue();
  }

  @Test
  void aGuestsOldSnapshotStaysClosedWhenOthersFilesLeaveItsSource() throws IOException {
    TestLog old = dropFolderOfTheRelease();
    old.run(by("bob", snapshot("/in/may", "/mixed")));
    old.run(by("bob", snapshot("/in/may/b", "/own")));
    old.format = 6;
    old.run(by("ann", toTrash("/in/may/d")));
    old.run(by("bob", toTrash("/in/may/b/1")));

    assertRefused(DENIED, "source", () -> old.seenBy("bob", "/mixed/d"));
    assertThat(old.seenBy("bob", "/own")).containsExactly("/own/1");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anOldFolderIsNotAllHersWhileItsPastHasOthersFiles(boolean frozen) throws IOException {
    TestLog old = closedAfterAnUpgrade();
    if (frozen) {
      old.run(by("admin", snapshot("/results", "/freeze")));
    }
    old.run(by("admin", frozen ? move("/results/bobs", "/bobs") : toTrash("/results/bobs")));

    assertRefused(
        DENIED,
        "only for reading",
        () -> old.run(by("ann", share("/results", it -> it.addWrite("ann")))));
  }

  private static TestLog dropFolderOfTheRelease() throws RoostException {
    TestLog old = TestLog.withBlock(5);
    old.run(by("ann", makeFolder("/in/may")));
    old.countAll();
    old.run(by("ann", toTrash("/in/may")));
    old.run(by("ann", share("/in", it -> it.addWrite("@everyone"))));
    old.run(by("bob", createFiles(old.file("/in/may/b/1", 1))));
    old.run(by("dora", createFiles(old.file("/in/may/d", 1))));
    return old;
  }

  private static TestLog closedAfterAnUpgrade() throws RoostException {
    TestLog old = new TestLog();
    old.format = 4;
    old.run(by("ann", makeFolder("/ann/in")));
    old.run(by("ann", makeFolder("/results/anns")));
    old.run(by("bob", makeFolder("/results/bobs")));
    old.countAll();
    old.format = 5;
    old.run(by("admin", share("/", it -> it.addRevoke("@everyone"))));
    old.run(by("ann", share("/ann", it -> it.addRead("erin"))));
    old.format = 6;
    return old;
  }
}
