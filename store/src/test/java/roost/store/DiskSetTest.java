package roost.store;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import roost.folders.WorkerFolder;

class DiskSetTest {
  @TempDir Path root;
  private Path first;
  private Path second;

  @BeforeEach
  void name() {
    first = root.resolve("first");
    second = root.resolve("second");
  }

  @Test
  void aFolderRemembersItsWorkerAndCluster() throws IOException {
    try (DiskSet disks = acquire("w1", root)) {
      disks.join("ours");
    }
    assertThatThrownBy(() -> acquire("w2", root))
        .hasMessageContaining("belongs to worker w1, not to w2");
    try (DiskSet disks = acquire("w1", root)) {
      assertThatThrownBy(() -> disks.join("theirs")).hasMessageContaining("cluster ours");
      assertThat(disks.clusterId()).isEqualTo("ours");
    }
  }

  @Test
  void aFolderInUseIsRefused() throws IOException {
    try (DiskSet _ = acquire("w1", root)) {
      assertThatThrownBy(() -> acquire("w1", root)).hasMessageContaining("in use");
    }
  }

  @Test
  void aForeignFolderIsLeftAsItWas() throws IOException {
    Files.writeString(root.resolve("thesis.tex"), "");
    assertThatThrownBy(() -> acquire("w1", root)).hasMessageContaining("holds 'thesis.tex'");
    assertThat(root.toFile().list()).containsExactly("thesis.tex");
  }

  @Test
  void anUnknownFormatIsLeftAsItWas() throws IOException {
    Files.writeString(root.resolve("worker.properties"), "format=3\nname=w1\n");
    assertThatThrownBy(() -> acquire("w1", root)).hasMessageContaining("has format 3");
    assertThat(root.toFile().list()).containsExactly("worker.properties");
  }

  @Test
  void disksOfTwoClustersAreRefusedBeforeAnyIsTouched() throws IOException {
    for (Path folder : List.of(first, second)) {
      try (DiskSet disks = acquire("w1", folder)) {
        disks.join("of " + folder.getFileName());
      }
    }
    Path third = root.resolve("third");
    assertThatThrownBy(() -> acquire("w1", third, first, second))
        .hasMessageContaining("cluster of first");
    assertThat(third).doesNotExist();
  }

  @Test
  void aFolderInsideAnotherIsRefused() {
    assertThatThrownBy(() -> acquire("w1", root, first))
        .hasMessageContaining("one folder for each disk");
  }

  @Test
  void aMissingFolderIsLostUntilAnEmptyOneTakesItsPlace() throws IOException {
    acquire("w1", first, second).close();
    FileUtils.deleteDirectory(first.toFile());
    for (int start = 0; start < 2; start++) {
      try (DiskSet disks = acquire("w1", first, second)) {
        assertThat(disks.folder().disks()).containsExactly(second);
        assertThat(disks.lost()).containsExactly(first + ": the folder is missing");
      }
    }
    Files.createDirectory(first);
    try (DiskSet disks = acquire("w1", first, second)) {
      assertThat(disks.folder().disks()).containsExactly(first, second);
    }
  }

  @Test
  void anEmptyFolderOnAnotherFileSystemThanBeforeIsABareMountPoint() throws IOException {
    Files.createDirectory(first);
    Files.writeString(
        Files.createDirectory(second).resolve("worker.properties"),
        "format=1\nname=w1\nmount." + first + "=" + first);
    try (DiskSet disks = acquire("w1", first, second)) {
      assertThat(disks.lost()).containsExactly(first + ": nothing is mounted at " + first);
    }
    assertThat(first).isEmptyDirectory();
  }

  @Test
  void aDiskThatFailsInUseIsLeftAloneAndTheLastOneEndsTheWorker() throws Exception {
    Map<Path, String> lost;
    try (DiskSet disks = acquire("w1", first, second)) {
      Files.delete(first.resolve("worker.properties"));
      lost = disks.loss().get(30, TimeUnit.SECONDS);
    }
    assertThat(lost).isEqualTo(Map.of(first, "it was emptied or unmounted"));
    try (DiskSet disks = DiskSet.acquire(List.of(first, second), "w1", lost)) {
      assertThat(disks.folder().disks()).containsExactly(second);
      Path probe = second.resolve("disk.probe");
      Files.move(Files.createSymbolicLink(root.resolve("link"), root), probe, ATOMIC_MOVE);
      lost = disks.loss().get(30, TimeUnit.SECONDS);
    }
    Map<Path, String> both = lost;
    assertThatThrownBy(() -> DiskSet.acquire(List.of(first, second), "w1", both))
        .hasMessageContainingAll("no disk that works", "first: it was", "second: ");
  }

  @Test
  void noFlippedBitOfAnIdentityIsBelievedOrCostsAnotherDisk() throws IOException {
    try (DiskSet disks = acquire("w1", first, second)) {
      disks.join("ours");
    }
    Path file = first.resolve("worker.properties");
    byte[] sound = Files.readAllBytes(file);
    for (int at = 0; at < sound.length; at++) {
      byte[] flipped = sound.clone();
      flipped[at] ^= (byte) (1 << at % 8);
      Files.write(file, flipped);
      try (DiskSet disks = acquire("w1", first, second)) {
        assertThat(disks.folder().disks()).contains(second);
        assertThat(disks.clusterId()).isEqualTo("ours");
      }
    }
    Files.write(file, new byte[sound.length]);
    try (DiskSet disks = acquire("w1", first, second)) {
      assertThat(disks.lost()).singleElement().asString().contains("worker.properties is damaged");
    }
  }

  @Test
  void anIdentityWithoutAChecksumIsTakenAndGetsOne() throws IOException {
    Path file =
        Files.writeString(root.resolve("worker.properties"), "format=2\nname=w1\ncluster=ours\n");
    try (DiskSet disks = acquire("w1", root)) {
      disks.join("ours");
    }
    assertThat(file).content().contains("checksum=");
  }

  @Test
  void aDiskThatHangsAtTheStartIsLeftOut() throws Exception {
    acquire("w1", first, second).close();
    // Opening a named pipe blocks until somebody opens its other end.
    Path pipe = first.resolve("worker.properties");
    Files.delete(pipe);
    assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor()).isZero();

    try (DiskSet disks =
        DiskSet.acquire(List.of(first, second), "w1", Map.of(), Duration.ofSeconds(1))) {
      assertThat(disks.lost()).containsExactly(first + ": it hung for a minute");
    } finally {
      FileChannel.open(pipe, READ, WRITE).close();
    }
  }

  @Test
  void aStartEmptiesTheTasksFolderWithoutMakingItAnew() throws IOException {
    acquire("w1", root).close();
    Path tasks = Files.createDirectories(WorkerFolder.tasks(root));
    Files.createFile(tasks.resolve("left"));
    Path cache = Files.createFile(tasks.resolveSibling("cache"));
    try (DirectoryStream<Path> held = Files.newDirectoryStream(tasks)) {
      acquire("w1", root).close();

      Files.createFile(tasks.resolve("new"));
      assertThat(held.iterator()).toIterable().containsExactly(tasks.resolve("new"));
    }
    assertThat(cache).doesNotExist();
  }

  @Test
  void whatATaskLeftBehindNeverCostsTheDisk() throws Exception {
    acquire("w1", root).close();
    Path work = Files.createDirectories(WorkerFolder.tasks(root).resolve("work"));
    // Longer than any path that a system call takes, so not even root can delete it by name.
    String script = "for i in {1..30}; do mkdir %1$s && cd %1$s; done".formatted("d".repeat(200));
    assertThat(new ProcessBuilder("bash", "-c", script).directory(work.toFile()).start().waitFor())
        .isZero();
    try (DiskSet disks = acquire("w1", root)) {
      assertThat(disks.lost()).isEmpty();
      assertThat(WorkerFolder.tasks(root)).isEmptyDirectory();
    } finally {
      new ProcessBuilder("rm", "-rf", root.toString()).start().waitFor();
    }
  }

  private static DiskSet acquire(String name, Path... folders) throws IOException {
    return DiskSet.acquire(List.of(folders), name, Map.of());
  }
}
