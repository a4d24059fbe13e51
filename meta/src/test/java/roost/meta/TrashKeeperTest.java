package roost.meta;

import static org.assertj.core.api.Assertions.assertThat;
import static roost.meta.TestLog.by;
import static roost.meta.TestLog.purge;
import static roost.meta.TestLog.toTrash;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import roost.meta.leader.Shortage;
import roost.meta.leader.TrashKeeper;
import roost.wire.Frames;
import roost.wire.RoostException;
import roost.wire.proto.Command;
import roost.wire.proto.JobSpec;
import roost.wire.proto.Purge;
import roost.wire.proto.RemovedPart;

/** When the trash is emptied. */
class TrashKeeperTest {
  private static final long DAY = TrashKeeper.KEPT_FOR.toMillis();
  private static final Duration TIME_TO_FREE = Duration.ofMinutes(3);

  private final TestLog log = TestLog.withBlock();
  private final TrashKeeper keeper = new TrashKeeper();

  TrashKeeperTest() throws IOException {}

  @BeforeEach
  void saveFourFiles() throws IOException {
    log.countAll();
    log.put("/a", "/b", "/c", "/d");
  }

  @Test
  void aRemovalIsKeptForADayAndThenFreed() throws IOException {
    long start = log.timeMillis;
    discard("/a", "/b");
    log.timeMillis += 1000;
    discard("/c");
    log.reap(100);
    assertThat(log.liveBytes()).isEqualTo(4 * Frames.storedLength(100));

    assertThat(expired(start + DAY - 1, 0)).isEmpty();
    assertThat(expired(start + DAY, 0)).containsExactly("/a", "/b");
    assertThat(expired(start + DAY + 1000, 0)).containsExactly("/c");
    log.reap(100);
    assertThat(log.liveBytes()).isEqualTo(Frames.storedLength(100));
  }

  @Test
  void aRemovalUnderAWrongClockHoldsNoOthersBack() throws IOException {
    log.timeMillis += 1000 * DAY;
    discard("/a");
    log.timeMillis -= 1000 * DAY;
    discard("/b");

    assertThat(expired(log.timeMillis + DAY, DAY - 1)).containsExactly("/b");
    assertThat(expired(log.timeMillis + DAY + 1, DAY)).containsExactly("/a");
  }

  @Test
  void aLeaderWhoseClockIsBehindKeepsTheTrashForADay() throws IOException {
    log.timeMillis += 1000 * DAY;
    discard("/a", "/b");

    assertThat(expired(0, 0)).isEmpty();
    assertThat(expired(DAY - 1, DAY - 1)).isEmpty();
    assertThat(expired(DAY, DAY)).containsExactly("/a", "/b");
  }

  @Test
  void onlyAWriteThatLacksSpaceTakesAnyAndNoMoreThanIsLacking() throws IOException {
    discard("/a", "/b", "/c", "/d");
    long freed = TIME_TO_FREE.toMillis();

    assertThat(forSpace(0, true, 0)).isEmpty();
    assertThat(forSpace(150, false, 0)).isEmpty();
    assertThat(keeper.isFreeing(0)).isFalse();
    assertThat(forSpace(150, true, 0)).containsExactly("/a", "/b");
    assertThat(forSpace(150, true, freed - 1)).isEmpty();
    assertThat(forSpace(5000, true, freed)).containsExactly("/c", "/d");
    assertThat(forSpace(5000, true, 2 * freed)).isEmpty();
    assertThat(keeper.isTaking() || keeper.isFreeing(2 * freed)).isFalse();
  }

  @Test
  void whatAJobReadsIsNotTakenForSpace() throws IOException {
    log.submit(JobSpec.newBuilder().setInput("/a"));
    discard("/a", "/b");

    assertThat(forSpace(50, false, 0)).containsExactly("/b");
  }

  @Test
  void aLongTrashIsTakenInSeveralEntries() throws IOException {
    for (int i = 0; i < 450; i++) {
      log.put("/many/" + i);
      discard("/many/" + i);
    }

    assertThat(forSpace(30_000, true, 0)).hasSize(200);
    assertThat(forSpace(30_000, false, 1)).hasSize(100);
    assertThat(forSpace(30_000, true, 2)).isEmpty();
  }

  @Test
  void spaceIsShortOnlyIfMostWorkersAreLowOrWritesAreRefused() throws IOException {
    assertThat(lackingWithFull(false, "r1w1", "r1w2", "r2w1")).isZero();
    assertThat(lackingWithFull(false, "r1w1", "r1w2", "r2w1", "r2w2")).isPositive();
    assertThat(lackingWithFull(false, "r2w1", "r2w2", "r2w3")).isPositive();
    assertThat(lackingWithFull(true, "r1w1", "r1w2", "r2w1", "r2w2")).isZero();
  }

  private static long lackingWithFull(boolean hung, String... names) throws RoostException {
    TestCluster cluster = new TestCluster(2, 3, 1);
    for (String name : names) {
      TestCluster.Worker worker = cluster.workers.get(name);
      worker.freeBytes = 0;
      worker.hung = hung;
    }
    cluster.run(2);
    return cluster.leader.shortage().bytes();
  }

  private void discard(String... paths) throws RoostException {
    for (String path : paths) {
      log.run(by("ann", toTrash(path)));
    }
  }

  private List<String> expired(long wallMillis, long inOfficeMillis) throws RoostException {
    return run(keeper.expired(log.store, wallMillis, inOfficeMillis));
  }

  private List<String> forSpace(long lacking, boolean writing, long millis) throws RoostException {
    return run(
        keeper.forSpace(log.store, new Shortage(lacking, false, TIME_TO_FREE), writing, millis));
  }

  private List<String> run(Purge purge) throws RoostException {
    log.run(Command.newBuilder().setPurge(purge));
    return purge.getPartsList().stream().map(RemovedPart::getPath).toList();
  }
}
