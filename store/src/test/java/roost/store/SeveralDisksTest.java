package roost.store;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static roost.store.TestCluster.await;
import static roost.store.TestCluster.frames;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import roost.folders.WorkerFolder;
import roost.wire.methods.StoreMethods;
import roost.wire.proto.Extent;

/** Worker a2 gets a second disk, and then four blocks. */
class SeveralDisksTest {
  @TempDir Path root;
  private final List<Extent> extents = new ArrayList<>();
  private TestCluster cluster;
  private Path first;
  private Path second;

  @BeforeEach
  void start() throws Exception {
    cluster = new TestCluster(root, "a1", "a2", "b1");
    first = root.resolve("a2");
    second = root.resolve("a2.second");
    cluster.startOn("a2", first, second);
    for (int i = 0; i < 4; i++) {
      cluster.start("a1"); // A new head opens a new block.
      extents.add(cluster.write(100_000));
      cluster.meta.keepOnly(extents.get(i).getBlock(), extents.get(i));
    }
  }

  @AfterEach
  void stop() throws IOException {
    cluster.close();
  }

  @Test
  void blocksTakeTurnsAndAreFoundWhateverTheOrderOfTheDisks() throws Exception {
    assertThat(List.of(blocksOn(first), blocksOn(second))).containsExactly(2L, 2L);
    cluster.startOn("a2", second, first);
    awaitAllReadable();
    assertThat(cluster.node("a2").disk().bytesWritten).hasValue(0);
  }

  @Test
  void onlyTheBlocksOfAMissingDiskAreFetchedAgain() throws Exception {
    cluster.stop("a2");
    FileUtils.deleteDirectory(first.toFile());
    cluster.start("a2");
    awaitAllReadable();
    assertThat(cluster.node("a2").disk().bytesWritten).hasValue(2L * frames(extents.get(0)).length);
    assertThat(cluster.meta.lastBeat("a2").getLostDisksList())
        .containsExactly(first + ": the folder is missing");
    assertThat(first).doesNotExist();
  }

  @Test
  void aDiskThatComesBackIsVerifiedBeforeTheSecondCopiesGo() throws Exception {
    cluster.startOn("a2", second);
    awaitAllReadable();
    cluster.startOn("a2", first);
    cluster.stop("a2");
    cluster.flipBit("a2", extents.get(0).getBlock(), 100);
    cluster.startOn("a2", first, second);
    awaitAllReadable();
    assertThat(blocksOn(first) + blocksOn(second)).isEqualTo(4);
  }

  @Test
  void twoCopiesOnOneWorkerMendEachOtherWhileTheOtherHoldersAreDown() throws Exception {
    cluster.startOn("a2", first);
    awaitAllReadable();
    cluster.stop("a2");
    for (Extent extent : extents) {
      if (Files.exists(WorkerFolder.block(second, extent.getBlock()))) {
        cluster.flipBit("a2", extent.getBlock(), 100);
      }
    }
    cluster.stop("a1");
    cluster.stop("b1");

    cluster.startOn("a2", first, second);

    awaitAllReadable();
  }

  @Test
  void aBlockThatHasOutgrownItsDiskGoesToAnother() throws Exception {
    long block = extents.getFirst().getBlock();
    Path full = cluster.folder("a2").diskOf(block);
    cluster.node("a2").disk().free.put(full, 0L);
    try (FileChannel file = FileChannel.open(WorkerFolder.block(full, block), WRITE)) {
      file.truncate(70_000);
    }

    cluster.meta.edit(group -> group.setEpoch(group.getEpoch() + 1));

    awaitAllReadable();
    assertThat(blocksOn(full)).isEqualTo(1);
  }

  @Test
  void whileNothingMayBeDeletedACopyKeepsWhatOnlyANewerBackupNames() throws Exception {
    cluster.start("a1");
    Extent older = cluster.write(100_000);
    Extent newer = cluster.write(100_000);
    long block = newer.getBlock();
    for (String worker : List.of("a1", "a2", "b1")) {
      cluster.stop(worker);
    }
    Path file = cluster.folder("a2").block(block);
    Path spare = WorkerFolder.block(file.startsWith(first) ? second : first, block);
    Files.copy(file, spare);
    Files.write(file, new byte[1], APPEND); // The longer copy is the one in use.
    cluster.flipBit("a2", block, newer.getOffset() + 100);

    holdDeletions();
    cluster.meta.keepOnly(block, older);
    extents.add(older);
    cluster.start("a2");
    awaitAllReadable();
    cluster.stop("a2");
    assertThat(spare).exists();

    cluster.meta.keepOnly(block, older, newer);
    cluster.meta.edit(group -> group.setDeletionHeld(false));
    extents.add(newer);
    cluster.start("a2");
    awaitAllReadable();
    assertThat(spare).doesNotExist();
  }

  @Test
  void whileNothingMayBeDeletedALongerCopyOnAFullDiskIsMendedInPlace() throws Exception {
    holdDeletions();
    long block = extents.getFirst().getBlock();
    Path full = cluster.folder("a2").diskOf(block);
    Path file = WorkerFolder.block(full, block);
    cluster.node("a2").disk().free.put(full, 0L);
    Files.write(file, new byte[1], APPEND);
    cluster.flipBit("a2", block, 100);
    Files.createFile(Path.of(file + ".unfinished"));

    cluster.meta.edit(group -> group.setEpoch(group.getEpoch() + 1));

    awaitAllReadable();
    assertThat(file).exists();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noBlockIsStartedWhereADiskHasGone(boolean identityIsLeft) throws Exception {
    cluster.start("a1");
    for (Path disk : List.of(first, second)) {
      Files.move(disk, Path.of(disk + ".away"));
      Files.createDirectory(disk);
      if (identityIsLeft) {
        // As a start without the disk leaves it on the mount point.
        Files.createFile(disk.resolve(WorkerFolder.IDENTITY));
      }
    }
    assertThatThrownBy(() -> cluster.write(100)).hasMessageContaining("has gone");
    assertThat(List.of(first, second)).allMatch(disk -> !Files.exists(WorkerFolder.blocks(disk)));
    assertThat(cluster.node("a2").claim().loss()).succeedsWithin(TestCluster.TIMEOUT);
  }

  private void holdDeletions() {
    cluster.meta.edit(group -> group.setDeletionHeld(true));
  }

  private void awaitAllReadable() throws Exception {
    await("a2 is whole", () -> cluster.meta.isWhole("a2"));
    for (Extent extent : extents) {
      assertThat(cluster.read("a2", StoreMethods.READ, cluster.request("a2", extent)).frames())
          .isEqualTo(frames(extent));
    }
  }

  private long blocksOn(Path disk) {
    return extents.stream()
        .filter(e -> Files.exists(WorkerFolder.block(disk, e.getBlock())))
        .count();
  }
}
