package roost.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static roost.store.TestCluster.await;
import static roost.store.TestCluster.frames;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import roost.folders.WorkerFolder;
import roost.wire.Frames;
import roost.wire.methods.StoreMethods;
import roost.wire.proto.DamageReport;
import roost.wire.proto.Empty;
import roost.wire.proto.Extent;
import roost.wire.proto.Inventory;
import roost.wire.proto.Mending;
import roost.wire.proto.WriteRequest;

class ReconcileTest {
  private static final List<String> HOLDERS = List.of("a1", "a2", "b1");

  @TempDir Path root;
  private TestCluster cluster;
  private Extent first;
  private Extent middle;
  private Extent last;
  private long block;
  private byte[] whole;

  @BeforeEach
  void start() throws Exception {
    cluster = new TestCluster(root, "a1", "a2", "b1", "b2");
    first = cluster.write(1000);
    middle = cluster.write(200_000);
    last = cluster.write(3 << 20);
    block = first.getBlock();
    whole = cluster.stored("a1", block);
    cluster.meta.keepOnly(block, first, middle, last);
    for (String holder : HOLDERS) {
      awaitWhole(holder);
    }
  }

  @AfterEach
  void stop() throws IOException {
    cluster.close();
  }

  @Test
  void anEmptyFolderIsFilledBeforeItCountsAsComplete() throws Exception {
    restartWith("a2", null);
    awaitWhole("a2");
    assertThat(isIntact("a2")).isTrue();
  }

  @Test
  void anOldFolderGetsOnlyWhatItLacks() throws Exception {
    restartWith("b1", Arrays.copyOf(whole, 2 << 20));
    awaitWhole("b1");
    assertThat(isIntact("b1")).isTrue();
    assertThat(cluster.node("b1").disk().bytesWritten.get()).isLessThan(whole.length / 2);
  }

  @Test
  void aJoinerCopiesTheGroupAndTheHolderThatLeftDeletesIt() throws Exception {
    cluster.meta.edit(group -> group.setJoining("b2").setEpoch(group.getEpoch() + 1));
    awaitWhole("b2");
    assertThat(isIntact("b2")).isTrue();
    cluster.meta.place("a1", "a2", "b2");
    await("b1 has let go", () -> !Files.exists(cluster.folder("b1").block(block).getParent()));
    assertThat(isIntact("a1") && isIntact("a2") && isIntact("b2")).isTrue();
  }

  @Test
  void damageThatAReadFindsIsRepaired() throws Exception {
    cluster.flipBit("b1", block, 1 << 20);
    assertThatThrownBy(() -> cluster.read("b1", StoreMethods.READ, cluster.request("b1", last)))
        .hasMessageContaining("no good frame");
    await("b1 is repaired", () -> isIntact("b1"));
  }

  @Test
  void aFileThatVanishesAsOneRangeIsMendedIsFetchedWhole() throws Exception {
    cluster.meta.keepOnly(block, first, last);
    Arrays.fill(whole, (int) middle.getOffset(), (int) last.getOffset(), (byte) 0);
    await("the hole is there", () -> isIntact("a1") && isIntact("a2") && isIntact("b1"));
    cluster.flipBit("b1", block, last.getOffset() + 100);
    Path file = cluster.folder("b1").block(block);
    FaultyDisk disk = cluster.node("b1").disk();
    disk.beforeRead =
        () -> {
          disk.beforeRead = () -> {};
          Files.delete(file);
        };

    reportDamage("b1", last.getOffset());

    await("b1 is repaired", () -> Files.exists(file) && isIntact("b1"));
  }

  @Test
  void badSectorsAtTheEdgesOfFramesAreMended() throws Exception {
    FaultyDisk disk = cluster.node("b1").disk();
    for (long edge = last.getOffset(); edge <= whole.length; edge += Frames.FULL_BYTES) {
      disk.badPages.add(edge / FaultyDisk.PAGE_BYTES * FaultyDisk.PAGE_BYTES);
    }

    reportDamage("b1", last.getOffset());

    await("no page is bad", disk.badPages::isEmpty);
    await(
        "b1 is repaired",
        () -> Arrays.equals(Arrays.copyOf(cluster.stored("b1", block), whole.length), whole));
    awaitWhole("b1");
  }

  @Test
  void threeCopiesWithDifferentBadFramesMendEachOther() throws Exception {
    for (int i = 0; i < 3; i++) {
      // Each frame is good on one holder only, and the flips hit length fields too.
      for (int frame : List.of(10 + 10 * i, 10 + 10 * ((i + 1) % 3))) {
        cluster.flipBit(
            HOLDERS.get(i), block, last.getOffset() + (long) frame * Frames.FULL_BYTES + i);
      }
    }
    for (String holder : HOLDERS) {
      reportDamage(holder, last.getOffset());
    }
    await("all are repaired", () -> isIntact("a1") && isIntact("a2") && isIntact("b1"));
  }

  @Test
  void aFrameThatNobodyHasIsReportedAndTheRestIsKept() throws Exception {
    for (String holder : HOLDERS) {
      cluster.flipBit(holder, block, middle.getOffset() + 100);
    }
    byte[] damaged = cluster.stored("a1", block);
    reportDamage("a1", middle.getOffset());
    await(
        "it is reported", () -> cluster.meta.lastBeat("a1").getDamagedBlocksList().contains(block));
    assertThat(Arrays.equals(cluster.stored("a1", block), damaged)).isTrue();

    cluster.flipBit("b1", block, middle.getOffset() + 100);
    await("a1 is repaired", () -> isIntact("a1") && cluster.meta.isWhole("a1"));
  }

  @Test
  void aFrameThatNobodyHasDoesNotHoldUpTheRestOfItsRange() throws Exception {
    // The length of a short frame goes, and then more frames than one search covers.
    long gap = last.getOffset() + 10L * Frames.FULL_BYTES;
    for (String holder : HOLDERS) {
      cluster.flipBit(holder, block, 2);
      for (int frame = 0; frame < 6; frame++) {
        cluster.flipBit(holder, block, gap + (long) frame * Frames.FULL_BYTES + 100);
      }
    }
    // Only one holder has the frame after the first loss.
    cluster.flipBit("a1", block, middle.getOffset());
    cluster.flipBit("b1", block, middle.getOffset());
    cluster.meta.edit(group -> group.setJoining("b2").setEpoch(group.getEpoch() + 1));

    Arrays.fill(whole, 0, (int) middle.getOffset(), (byte) 0);
    Arrays.fill(whole, (int) gap, (int) gap + 6 * Frames.FULL_BYTES, (byte) 0);
    await("b2 reports", () -> cluster.meta.lastBeat("b2").getDamagedBlocksList().contains(block));
    assertThat(isIntact("b2")).isTrue();

    reportDamage("a1", 0);
    byte[] expected = frames(middle);
    int from = (int) middle.getOffset();
    await(
        "a1 has mended the next file",
        () ->
            Arrays.equals(
                cluster.stored("a1", block),
                from,
                from + expected.length,
                expected,
                0,
                expected.length));
  }

  @Test
  void theScrubberFindsDamageThatNobodyReads() throws Exception {
    cluster.flipBit("a2", block, whole.length - 1);
    cluster.node("a2").store().scrub();
    await("a2 is repaired", () -> isIntact("a2"));
  }

  /** On ext4 the folder's sync may save the file too, so no power cut shows this. */
  @Test
  void aRepairedFileIsItselfSyncedBeforeItCounts() throws Exception {
    cluster.meta.edit(group -> group.setJoining("b2").setEpoch(group.getEpoch() + 1));
    awaitWhole("b2");
    assertThat(cluster.node("b2").disk().bytesWritten).hasValue(whole.length);
    assertThat(cluster.node("b2").disk().unsynced).isEmpty();
  }

  @Test
  void aFolderThatCannotBeListedDoesNotStopTheScrubber() throws Exception {
    Path disk = cluster.folder("a2").disks().getFirst();
    Files.createFile(WorkerFolder.group(disk, Frames.group(block) + 1));
    cluster.flipBit("a2", block, whole.length - 1);
    cluster.node("a2").store().scrub();
    await("a2 is repaired", () -> isIntact("a2"));
  }

  @Test
  void aBadSectorInTheLastCopyCostsOnlyItsFrame() throws Exception {
    long bad = last.getOffset() + 10L * Frames.FULL_BYTES;

    cluster
        .node("a1")
        .disk()
        .badPages
        .add((bad / FaultyDisk.PAGE_BYTES + 2) * FaultyDisk.PAGE_BYTES);
    cluster.meta.place("a1");
    cluster.meta.edit(group -> group.setJoining("b2").setEpoch(group.getEpoch() + 1));

    Arrays.fill(whole, (int) bad, (int) bad + Frames.FULL_BYTES, (byte) 0);
    await(
        "b2 has all other frames",
        () -> Files.exists(cluster.folder("b2").block(block)) && isIntact("b2"));
  }

  @Test
  void theScrubberResumesAfterItsLastBlockAndThenStartsOver() throws Exception {
    Path cursor = WorkerFolder.scrubCursor(cluster.folder("a2").disks().getFirst());
    Files.writeString(cursor, Long.toString(block));
    cluster.flipBit("a2", block, 0);
    cluster.node("a2").store().scrub();
    assertThat(cursor).content().startsWith("0 ");
    assertThat(cluster.node("a2").disk().bytesWritten).hasValue(whole.length);
    cluster.node("a2").store().scrub();
    await("a2 is repaired", () -> isIntact("a2"));
  }

  @Test
  void aCopyCutShortByAFullDiskIsNotCompleteEvenAtFullLengthAfterARestart() throws Exception {
    cluster.node("b2").disk().room.set(1 << 20);
    cluster.meta.edit(group -> group.setJoining("b2").setEpoch(group.getEpoch() + 1));
    await("it fails", () -> cluster.meta.lastBeat("b2").getDamagedBlocksList().contains(block));
    assertThat(cluster.meta.isWhole("b2")).isFalse();

    // As after a power cut, which can keep a file's length and lose its pages.
    restartWith("b2", Arrays.copyOf(cluster.stored("b2", block), whole.length));
    awaitWhole("b2");
    assertThat(isIntact("b2")).isTrue();
  }

  @Test
  void framesWhoseSyncFailedAreWrittenAgainEvenAfterARestart() throws Exception {
    cluster.node("b2").disk().losesWrites = true;
    cluster.meta.edit(group -> group.setJoining("b2").setEpoch(group.getEpoch() + 1));
    await("it fails", () -> cluster.meta.lastBeat("b2").getDamagedBlocksList().contains(block));
    assertThat(isIntact("b2")).as("the page cache has every frame").isTrue();

    cluster.start("b2");
    awaitWhole("b2");
    assertThat(cluster.node("b2").disk().bytesWritten).hasValue(whole.length);
  }

  @Test
  void garbageIsReportedUntilItIsFreed() throws Exception {
    cluster.meta.edit(group -> group.setDeleteDelayMillis(Duration.ofDays(1).toMillis()));
    cluster.meta.keepOnly(block, first, last);
    long bytes = Frames.storedLength(middle.getLength());
    await("it is reported", () -> cluster.meta.lastBeat("a1").getGarbageBytes() == bytes);

    cluster.meta.edit(group -> group.setDeleteDelayMillis(0));

    await("it is gone", () -> cluster.meta.lastBeat("a1").getGarbageBytes() == 0);
  }

  @Test
  void aJoinerWithoutRoomForTheGroupTakesOnlyWhatItIsDealt() throws Exception {
    cluster.keptBytes = Long.MIN_VALUE / 2;
    await("it seems full", () -> cluster.meta.lastBeat("b2").getFreeBytes() < 0);
    cluster.meta.edit(group -> group.setJoining("b2").getBlocksBuilder(0).setCopies(2));
    await("it declines", () -> cluster.meta.lastBeat("b2").containsDamagedBytes(block));
    assertThat(cluster.meta.lastBeat("b2").getDamagedBytesOrThrow(block)).isEqualTo(whole.length);
    assertThat(cluster.node("b2").disk().bytesWritten).hasValue(0);

    cluster.meta.edit(group -> group.getBlocksBuilder(0).addTakers("b2"));

    awaitWhole("b2");
  }

  @Test
  void anInventoryCountsOnlyTheBytesThatTheMetadataNames() throws Exception {
    cluster.meta.edit(group -> group.setDeleteDelayMillis(Duration.ofDays(1).toMillis()));
    cluster.meta.keepOnly(block, middle);
    Files.write(cluster.folder("a1").block(block + 1), whole);

    Empty nothing = Empty.getDefaultInstance();
    Inventory found =
        cluster.rpc.call(
            cluster.address("a1"), StoreMethods.INVENTORY, nothing, TestCluster.TIMEOUT);

    assertThat(found.getGroups(0).getBytes()).isEqualTo(Frames.storedLength(middle.getLength()));
    assertThat(found.getGroups(0).getLastBlock()).isEqualTo(block + 1);
  }

  @Test
  void theBytesOfADeletedFileGoAndItsNeighboursStay() throws Exception {
    cluster.meta.keepOnly(block, first, last);
    Arrays.fill(whole, (int) middle.getOffset(), (int) last.getOffset(), (byte) 0);
    await("the hole is there", () -> isIntact("a1") && isIntact("b1"));

    restartWith("a2", null);
    awaitWhole("a2");
    assertThat(cluster.read("a2", StoreMethods.READ, cluster.request("a2", last)).frames())
        .isEqualTo(frames(last));

    cluster.meta.keepOnly(block);
    await("the file is gone", () -> !Files.exists(cluster.folder("a1").block(block)));
  }

  @Test
  void olderMetadataHearsOfAFreedFileThatLeftNoHole() throws Exception {
    cluster.meta.keepOnly(block, middle, last);
    Arrays.fill(whole, 0, (int) middle.getOffset(), (byte) 0);
    await("it is freed", () -> isIntact("a1") && isIntact("a2") && isIntact("b1"));

    cluster.meta.keepOnly(block, first, middle, last);
    cluster.meta.edit(group -> group.setDeletionHeld(true));

    await("a1 says so", () -> cluster.meta.lastBeat("a1").getPunchedBlocksList().contains(block));
  }

  @Test
  void aLongRepairKeepsNoDeletedBytesAndFetchesNone() throws Exception {
    List<Long> blocks = new ArrayList<>(List.of(block));
    while (blocks.size() < 40) {
      blocks.add(fillAnotherBlock(blocks.getLast()));
    }
    WorkerFolder joiner = cluster.folder("b2");
    cluster.node("b2").disk().syncMillis = 500;
    cluster.meta.edit(group -> group.setJoining("b2").setEpoch(group.getEpoch() + 1));
    await("b2 has the first block", () -> Files.exists(joiner.block(blocks.get(1))));

    cluster.meta.keepOnly(block);
    cluster.meta.keepOnly(blocks.getLast());

    await("b2 has deleted it", () -> !Files.exists(joiner.block(block)));
    assertThat(joiner.block(blocks.get(38))).doesNotExist();
    cluster.node("b2").disk().syncMillis = 0;
    await(
        "b2 has copied the rest",
        () -> {
          assertThat(failures("b2")).isZero();
          return cluster.meta.isWhole("b2");
        });
    assertThat(blocks)
        .filteredOn(each -> Files.exists(joiner.block(each)))
        .isEqualTo(blocks.subList(1, 39));
  }

  @Test
  void aCopyWhoseFolderCannotBeListedStopsCounting() throws Exception {
    Path folder = cluster.folder("a2").block(block).getParent();
    Files.move(folder, root.resolve("away"));
    Files.createSymbolicLink(folder, folder);
    reportDamage("a2", 0);

    await("it fails", () -> failures("a2") > 0);
    assertThat(cluster.meta.isWhole("a2")).isFalse();

    Files.delete(folder);
    awaitWhole("a2");
    assertThat(failures("a2")).isZero();
  }

  @Test
  void aFileThatCannotBeOpenedCountsAsDamagedAndItsFailuresAreReported() throws Exception {
    cluster.stop("a2");
    Path file = cluster.folder("a2").block(block);
    Files.delete(file);
    Files.createSymbolicLink(file, file);
    cluster.start("a2");

    await("it fails twice", () -> failures("a2") > 1);
    assertThat(cluster.meta.lastBeat("a2").getDamagedBlocksList()).containsExactly(block);
  }

  @Test
  void aFileThatCannotBeDeletedKeepsNoOther() throws Exception {
    Files.createDirectories(cluster.folder("a1").block(block - 1).resolve("in the way"));
    cluster.meta.keepOnly(block);

    await("the file is gone", () -> !Files.exists(cluster.folder("a1").block(block)));
  }

  @Test
  void aMendThatCannotBeReadBackHasFailed() throws Exception {
    cluster.node("a2").disk().failsReads = true;
    reportDamage("a2", 0);

    await("it fails", () -> failures("a2") > 0);
    assertThat(cluster.meta.lastBeat("a2").getDamagedBlocksList()).containsExactly(block);
  }

  @Test
  void aJoinerLeavesItsReserveFree() throws Exception {
    FaultyDisk disk = cluster.node("b2").disk();
    disk.free.put(root.resolve("b2"), whole.length + FakeMeta.RESERVE - 1);
    cluster.meta.edit(group -> group.setJoining("b2").setEpoch(group.getEpoch() + 1));
    await("it fails", () -> failures("b2") > 0);
    assertThat(disk.bytesWritten).hasValue(0);

    disk.free.put(root.resolve("b2"), whole.length + FakeMeta.RESERVE);
    awaitWhole("b2");
  }

  @Test
  void restartsDeleteAndCopyNothing() throws Exception {
    for (int round = 0; round < 9; round++) {
      String holder = HOLDERS.get(round % 3);
      cluster.start(holder);
      awaitWhole(holder);
      assertThat(isIntact(holder)).isTrue();
      assertThat(cluster.node(holder).disk().bytesWritten).hasValue(0);
    }
  }

  @Test
  void aFolderOfAnotherClusterIsRefused() {
    cluster.meta.edit(group -> group.setClusterId("theirs").clearBlocks());
    assertThatThrownBy(() -> cluster.start("a1")).hasMessageContaining("belongs to cluster ours");
    assertThat(cluster.folder("a1").block(block)).hasBinaryContent(whole);
  }

  private long fillAnotherBlock(long sealed) throws IOException {
    WriteRequest request = WriteRequest.newBuilder().addSealedBlocks(sealed).build();
    try (Session session = new Session(cluster.rpc, cluster.address("a1"), request)) {
      Extent extent = session.send(1000);
      session.finish();
      cluster.meta.keepOnly(extent.getBlock(), extent);
      return extent.getBlock();
    }
  }

  private void restartWith(String worker, byte[] content) throws IOException {
    cluster.stop(worker);
    Path file = cluster.folder(worker).block(block);
    if (content == null) {
      Files.delete(file);
      Files.delete(file.getParent());
    } else {
      Files.write(file, content);
    }
    cluster.start(worker);
  }

  private void reportDamage(String worker, long offset) throws IOException {
    DamageReport report = DamageReport.newBuilder().setBlock(block).setOffset(offset).build();
    cluster.rpc.call(
        cluster.address(worker), StoreMethods.REPORT_DAMAGE, report, TestCluster.TIMEOUT);
  }

  private long failures(String worker) {
    return cluster.meta.lastBeat(worker).getMendingList().stream()
        .mapToLong(Mending::getFailures)
        .sum();
  }

  private void awaitWhole(String worker) throws Exception {
    await(worker + " reports the group whole", () -> cluster.meta.isWhole(worker));
  }

  private boolean isIntact(String worker) throws IOException {
    return Arrays.equals(cluster.stored(worker, block), whole);
  }
}
