package roost.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static roost.store.TestCluster.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import roost.folders.WorkerFolder;
import roost.store.disk.Disk;
import roost.wire.Frames;
import roost.wire.proto.Era;
import roost.wire.proto.Heartbeat;
import roost.wire.proto.Horizon;
import roost.wire.proto.SpentIds;

class IdMemoryTest {
  private static final long REIGN = -5;
  private static final Era LOST = era(11, 1, 300);

  @TempDir Path root;
  private TestCluster cluster;

  @BeforeEach
  void start() throws IOException {
    cluster = new TestCluster(root, "a1", "a2", "b1", "b2");
  }

  @AfterEach
  void stop() throws IOException {
    cluster.close();
  }

  @Test
  void aWriteIsAcknowledgedOnlyOnceEachMemberHasItsEraOnDisk() throws IOException {
    cluster.meta.enter(LOST, false);
    cluster.write(100);

    for (String holder : List.of("a1", "a2", "b1")) {
      assertThat(storedHorizon(holder)).isEqualTo(LOST.getEnd());
    }
  }

  @Test
  void aWorkerThatOnlyHeardOfAnEraReportsItAfterARestart() throws Exception {
    cluster.meta.enter(LOST, true);
    await("b2 has saved it", () -> storedHorizon("b2") == LOST.getEnd());
    cluster.meta.enter(Era.getDefaultInstance(), true);

    cluster.start("b2");

    assertThat(cluster.meta.lastBeat("b2").getHorizon().getBlock()).isEqualTo(LOST.getEnd());
  }

  @Test
  void aWorkerWhoseIdsWereGivenOutAgainStopsAndSetsThoseBlocksAsideAtItsStart() throws Exception {
    cluster.meta.enter(LOST, true);
    long block = cluster.write(100).getBlock();
    cluster.stop("b1");

    cluster.meta.enter(era(12, 299, 600), true);

    await("a1 stops", cluster.node("a1").store().fenced()::isDone);
    assertThat(cluster.folder("a1").block(block)).exists();
    cluster.start("b1");
    assertThat(cluster.folder("b1").block(block)).doesNotExist();
    assertThat(aside(cluster.folder("b1").disks().getFirst(), block)).exists();
  }

  @Test
  void onlyTheLostPartOfAnEraIsSetAsideAndOnlyOnce() throws IOException {
    Path disk = Files.createDirectory(root.resolve("disk"));
    Disk.await(new IdMemory(List.of(disk), new Disk(), List.of(LOST)).startSave());
    long older = Frames.blockId(1, 99);
    long lost = Frames.blockId(1, 100);
    Files.createDirectories(WorkerFolder.group(disk, 1));
    Files.createFile(WorkerFolder.block(disk, older));
    Files.createFile(WorkerFolder.block(disk, lost));
    Files.createDirectories(WorkerFolder.kept(disk).resolve("1"));
    List<Era> listed = List.of(era(11, 1, 100), era(12, 100, 200));

    new IdMemory(List.of(disk), new Disk(), listed);

    assertThat(WorkerFolder.block(disk, older)).exists();
    assertThat(aside(disk, lost)).exists();
    assertThat(WorkerFolder.kept(disk)).doesNotExist();

    Files.createFile(WorkerFolder.block(disk, lost));
    new IdMemory(List.of(disk), new Disk(), listed);

    assertThat(WorkerFolder.block(disk, lost)).exists();
  }

  @Test
  void anEraMayGrowOrBeToldLateButNotIntoAnothersRange() throws IOException {
    IdMemory ids = new IdMemory(List.of(root), new Disk(), List.of());
    ids.note(LOST);
    ids.note(era(11, 1, 400));
    ids.note(era(12, 400, 500));
    ids.note(era(13, 900, 1000));
    ids.note(LOST);

    assertThat(ids.eraOf(399)).isEqualTo(era(11, 1, 400));
    assertThatThrownBy(() -> ids.note(era(12, 400, 901))).hasMessageContaining("900 to 900");
    assertThatThrownBy(() -> ids.note(era(14, 1, 400))).hasMessageContaining("1 to 399");
  }

  @Test
  void noFlippedBitIsBelievedOrKeepsAWorkerDown() throws IOException {
    Era era = era(11, 1_000_000_000, 1_000_000_256);
    Disk.await(new IdMemory(List.of(root), new Disk(), List.of(era)).startSave());
    byte[] good = Files.readAllBytes(root.resolve(IdMemory.FILE));
    assertThat(reportOf(root).getHighestEra()).isEqualTo(era);

    for (int bit = 0; bit < 8 * good.length; bit++) {
      byte[] damaged = good.clone();
      damaged[bit / 8] ^= (byte) (1 << (bit % 8));
      Files.write(root.resolve(IdMemory.FILE), damaged);

      assertThat(reportOf(root).getHorizon()).isEqualTo(Horizon.getDefaultInstance());
    }
  }

  @Test
  void anEarlierReleasesFileIsReadButItsBlockHorizonIsNotBelieved() throws IOException {
    Horizon poisoned = Horizon.newBuilder().setBlock(2_073_742_080).setIndex(200_000).build();
    SpentIds old = SpentIds.newBuilder().setHorizon(poisoned).addEras(LOST).build();
    Files.write(root.resolve(IdMemory.FILE), old.toByteArray());

    assertThat(reportOf(root).getHighestEra()).isEqualTo(LOST);
    assertThat(reportOf(root).getHorizon())
        .isEqualTo(poisoned.toBuilder().setBlock(LOST.getEnd()).build());
  }

  @Test
  void theAppliedIndexOutlastsARestart() throws IOException {
    IdMemory ids = new IdMemory(List.of(root), new Disk(), List.of());
    ids.known().learnApplied(77, REIGN);
    ids.refresh();

    assertThat(reportOf(root).getAppliedIndex()).isEqualTo(77);
  }

  @Test
  void aWitnessHasTheIndexOnDiskWhenItAnswers() throws IOException {
    IdMemory ids = new IdMemory(List.of(root), new Disk(), List.of());

    for (long index : List.of(77L, 78L)) {
      ids.witness(index, REIGN);
      assertThat(reportOf(root).getAppliedIndex()).isEqualTo(index);
    }
  }

  @Test
  void aWitnessNeedsNoRoomEvenAfterARestart() throws IOException {
    new IdMemory(List.of(root), new Disk(), List.of()).witness(76, REIGN);
    Files.createDirectory(root.resolve(IdMemory.INDEX_FILE + ".new"));
    IdMemory full = new IdMemory(List.of(root), new Disk(), List.of(LOST), _ -> true);

    full.witness(77, REIGN + 1);

    assertThat(reportOf(root).getAppliedIndex()).isEqualTo(77);
    assertThat(reportOf(root).getReign()).isEqualTo(REIGN + 1);
  }

  @Test
  void aWitnessThatCannotWriteTheIndexSaysSo() throws IOException {
    Files.createDirectory(root.resolve(IdMemory.INDEX_FILE + ".new"));
    IdMemory ids = new IdMemory(List.of(root), new Disk(), List.of());

    assertThatThrownBy(() -> ids.witness(7, REIGN)).isInstanceOf(IOException.class);
  }

  @Test
  void aTornWriteOfTheIndexLeavesTheOneBefore() throws IOException {
    IdMemory ids = new IdMemory(List.of(root), new Disk(), List.of());
    Path file = root.resolve(IdMemory.INDEX_FILE);
    ids.witness(76, REIGN);
    Object inode = Files.getAttribute(file, "fileKey");
    for (long index = 77; index < 80; index++) {
      byte[] before = Files.readAllBytes(file);
      ids.witness(index, REIGN);
      byte[] after = Files.readAllBytes(file);
      byte[] torn = after.clone();
      torn[Arrays.mismatch(before, after)] ^= (byte) 0x80;

      Files.write(file, torn);
      assertThat(reportOf(root).getAppliedIndex()).isEqualTo(index - 1);
      Files.write(file, after);
    }
    assertThat(Files.getAttribute(file, "fileKey")).as("written in place").isEqualTo(inode);
  }

  @Test
  void theIndexThatTheLastReleaseStoredIsRead() throws IOException {
    SpentIdsFile.write(root, SpentIds.newBuilder().setAppliedIndex(77).build());

    assertThat(reportOf(root).getAppliedIndex()).isEqualTo(77);
  }

  @Test
  void anEraIsNotCalledSavedWhileItsDiskIsFull() throws IOException {
    AtomicBoolean full = new AtomicBoolean(true);
    IdMemory ids = new IdMemory(List.of(root), new Disk(), List.of(LOST), _ -> full.get());

    ids.refresh();
    assertThatThrownBy(() -> Disk.await(ids.startSave())).hasMessageContaining("No disk has room");

    full.set(false);
    Disk.await(ids.startSave());
    assertThat(reportOf(root).getHighestEra()).isEqualTo(LOST);
  }

  @Test
  void aDiskThatTakesNoNewFileHoldsUpNoWrite() throws IOException {
    Path stuck = root.resolve("stuck");
    Path sound = Files.createDirectory(root.resolve("sound"));
    Path obstacle = Files.createDirectories(stuck.resolve(IdMemory.FILE + ".new"));
    IdMemory alone = new IdMemory(List.of(stuck), new Disk(), List.of(LOST));
    assertThatThrownBy(() -> Disk.await(alone.startSave())).isInstanceOf(IOException.class);
    alone.witness(6, REIGN);
    assertThat(reportOf(stuck).getAppliedIndex()).isEqualTo(6);
    IdMemory ids = new IdMemory(List.of(stuck, sound), new Disk(), List.of(LOST));

    Disk.await(ids.startSave());
    assertThat(reportOf(sound).getHighestEra()).isEqualTo(LOST);
    Disk.await(ids.startSave());
    ids.witness(7, REIGN);
    assertThat(reportOf(sound).getAppliedIndex()).isEqualTo(7);

    Files.delete(obstacle);
    ids.refresh();
    assertThat(reportOf(stuck).getHighestEra()).isEqualTo(LOST);
  }

  private static Path aside(Path disk, long block) {
    return disk.resolve(SetAside.FOLDER)
        .resolve("000000000000000b")
        .resolve(Frames.blockName(block));
  }

  private static Heartbeat reportOf(Path disk) throws IOException {
    Heartbeat.Builder beat = Heartbeat.newBuilder();
    new IdMemory(List.of(disk), new Disk(), List.of()).known().report(beat);
    return beat.build();
  }

  private int storedHorizon(String worker) throws IOException {
    Heartbeat.Builder beat = Heartbeat.newBuilder();
    new IdMemory(cluster.folder(worker).disks(), new Disk(), List.of()).known().report(beat);
    return beat.getHorizon().getBlock();
  }

  private static Era era(long leader, int first, int end) {
    return Era.newBuilder().setLeader(leader).setFirst(first).setEnd(end).build();
  }
}
