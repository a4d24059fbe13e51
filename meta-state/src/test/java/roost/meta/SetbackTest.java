package roost.meta;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static roost.meta.TestLog.by;
import static roost.meta.TestLog.purge;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import roost.meta.cluster.Setback;
import roost.meta.namespace.FilePath;
import roost.meta.namespace.LostPurges;
import roost.meta.namespace.PurgeMarks;
import roost.meta.state.Restoration;
import roost.meta.tables.Table;
import roost.wire.proto.Command;
import roost.wire.proto.FileData;
import roost.wire.proto.Purged;
import roost.wire.proto.RedoOpenWork;
import roost.wire.proto.Relocate;
import roost.wire.proto.SetMaintenance;

/** What a restore or a recovery turns back. */
class SetbackTest {
  private final TestLog log = TestLog.withBlock();

  SetbackTest() throws IOException {
    log.countAll();
    log.put("/cohort/P1/calls");
    log.openToEveryone();
  }

  @Test
  void everyTableHasARuleAndEveryRuleATable() {
    assertThat(Arrays.stream(Table.values()).map(Setback::of)).containsOnly(Setback.values());
    assertThat(Setback.values())
        .allMatch(setback -> setback.step().isEmpty() == (setback == Setback.NONE));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void noMaintenanceComesBack(boolean restored) throws IOException {
    log.run(
        Command.newBuilder()
            .setSetMaintenance(SetMaintenance.newBuilder().addWorkers("a").setMillis(60_000)));

    loseChanges(restored);

    assertThat(log.state.topology().worker("a").getMaintenanceSince()).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"/cohort/P2", "/cohort/P2/calls"})
  void aRepeatedPurgeKeepsOutFilesThatTheBackupNeverHad(String path) throws IOException {
    loseChanges(true);
    Purged purged = log.run(by("admin", purge(path))).getPurged();
    resume();
    log.run(TestLog.makeFolder("/cohort/P2"));

    assertThat(purged.getAny()).as("a mistyped path looks the same").isFalse();
    assertThat(isLeftOut("/cohort/P2/calls")).isTrue();
    assertThat(isLeftOut("/cohort/P3/calls")).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void soDoesOneAfterTheResume(boolean restored) throws IOException {
    loseChanges(restored);
    resume();
    log.run(by("admin", purge("/cohort/P2")));

    assertThat(isLeftOut("/cohort/P2/calls")).isTrue();
  }

  @Test
  void onlyAnAdminMarksAnAbsentPathAndOnlyAfterALoss() throws IOException {
    log.run(by("admin", purge("/cohort/P2")));
    loseChanges(false);
    log.run(by("ann", purge("/cohort/P2")));

    assertThat(log.rows(Table.PURGE_MARKS)).isZero();
  }

  @Test
  void suchMarksHaveABound() throws IOException {
    log.store.put(
        Table.PURGE_MARKS.key(),
        ByteBuffer.allocate(Long.BYTES).putLong(LostPurges.MOST - 1).array());
    loseChanges(true);
    log.run(by("admin", purge("/cohort/P2")));
    log.run(by("admin", purge("/cohort/P2")));

    assertThatThrownBy(() -> log.run(by("admin", purge("/cohort/P3"))))
        .hasMessageContaining("Delete the files at their source");
    assertThat(isLeftOut("/cohort/P3/calls")).isFalse();
  }

  private void loseChanges(boolean restored) throws IOException {
    if (restored) {
      Restoration.freeze(log.index, log.store);
      log.store.commit();
      log.failOver();
    } else {
      log.run(Command.newBuilder().setRedoOpenWork(RedoOpenWork.getDefaultInstance()));
    }
  }

  private void resume() throws IOException {
    log.run(
        Command.newBuilder().setRelocate(Relocate.newBuilder().setResume(true).setBlockHorizon(1)));
  }

  private boolean isLeftOut(String path) throws IOException {
    FileData source =
        FileData.newBuilder().setSize(7).setSourceModifiedNanos(Long.MAX_VALUE - 1).build();
    return new PurgeMarks(log.store).cover(FilePath.parse(path), source, FilePath.parse("/cohort"));
  }
}
