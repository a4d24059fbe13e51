package roost.client;

import static org.assertj.core.api.Assertions.assertThat;
import static roost.client.FakeCluster.bytes;
import static roost.client.FakeCluster.read;
import static roost.client.FakeCluster.write;

import java.io.IOException;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import roost.client.FakeWorker.Fault;
import roost.testing.KnownBug;
import roost.wire.Frames;
import roost.wire.proto.Entry;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.FileData;
import roost.wire.proto.WriteRequest;

class TreeTest extends ClusterTestBase {
  @TempDir Path source;
  @TempDir Path target;

  @Test
  void aTreeSurvivesARoundTripWhileWorkersFail() throws IOException {
    for (int i = 0; i < 1500; i++) {
      file("d" + i % 7 + "/deep/f" + i, i * 7);
    }
    file("empty", 0);
    file("large", 45_000_000);
    file("odd \n\t* name", 5);
    Files.createDirectories(source.resolve("hollow/inside"));
    worker(1).failAfter(1_000_000, Fault.MATE_FAILS);
    worker(4).failAfter(100_000, Fault.HANGS_UP);
    Progress progress = new Progress();
    client.put(source, "/t", progress);
    worker(2).close();
    cluster.meta.onListingBreak.set(() -> {});
    client.get("/t", target.resolve("new/copy"));
    assertThat(contents(target.resolve("new/copy"))).isEqualTo(contents(source));
    assertThat(progress.filesSaved()).isEqualTo(1503);
    // Worker 1 blames worker 2, which the client may then avoid before its first turn.
    assertThat(cluster.workers)
        .filteredOn(worker -> !worker.equals(worker(2)))
        .allMatch(worker -> !worker.writes.isEmpty());
  }

  @Test
  void aTreeReachesEveryWorkerWhenNoneFails() throws IOException {
    for (int i = 0; i < 300; i++) {
      file("d" + i % 7 + "/f" + i, 10_000);
    }
    client.put(source, "/t");
    assertThat(cluster.workers).allMatch(worker -> !worker.writes.isEmpty());
  }

  @Test
  void filesMadeInMemoryAreSpreadAndSavedWhole() throws IOException {
    List<MemoryFile> made = new ArrayList<>();
    for (int i = 0; i <= 1500; i++) {
      String name = "d" + i % 7 + "/f" + i;
      byte[] content = Files.readAllBytes(file(name, i == 1500 ? 45_000_000 : i * 7));
      made.add(new MemoryFile(name, ByteBuffer.wrap(content)));
    }
    client.put(made.iterator(), "/t", new Progress());
    client.get("/t", target.resolve("t"));
    assertThat(contents(target.resolve("t"))).isEqualTo(contents(source));
    assertThat(cluster.workers).allMatch(worker -> !worker.writes.isEmpty());
  }

  @Test
  void filesPutHereAllStartOnTheClientsMachine() throws IOException {
    List<MemoryFile> made = new ArrayList<>();
    for (int i = 0; i < 300; i++) {
      made.add(new MemoryFile("f" + i, ByteBuffer.wrap(Files.readAllBytes(file("f" + i, 9_000)))));
    }
    client.putHere(made.iterator(), "/t", new Progress());
    client.get("/t", target.resolve("t"));
    assertThat(contents(target.resolve("t"))).isEqualTo(contents(source));
    assertThat(cluster.workers).filteredOn(w -> !w.writes.isEmpty()).containsExactly(worker(0));
  }

  @Test
  void anEmptyFolderAndASingleFileSurviveToo() throws IOException {
    client.put(source, "/t");
    client.get("/t", target.resolve("t"));
    assertThat(target.resolve("t")).isEmptyDirectory();
    client.put(file("f", 70_000), "/f");
    client.get("/f", target.resolve("a/f"));
    assertThat(target.resolve("a/f")).hasBinaryContent(bytes(70_000));
  }

  @Test
  void aLargeFileGoesThroughSeveralPipelinesOfOneGroupEvenIfOneBreaks() throws IOException {
    int size = 6 * FakeCluster.BLOCK_BYTES + 3;
    client.put(file("f", size), "/f");
    assertThat(worker(0).writes)
        .extracting(WriteRequest::getPreferGroup)
        .startsWith(0)
        .containsOnly(0, 1)
        .containsOnlyOnce(0);

    worker(0).failAfter(3_000_000, Fault.HANGS_UP);
    client.put(source.resolve("f"), "/g");
    for (String path : List.of("/f", "/g")) {
      assertThat(Arrays.mismatch(FakeCluster.read(cluster.client(null), path), bytes(size)))
          .isEqualTo(-1);
    }
  }

  @Test
  void aLargeFileThatChangesMeanwhileIsNotSaved() throws IOException {
    Path file = file("f", 2 * FakeCluster.BLOCK_BYTES);
    Progress meddler =
        new Progress() {
          @Override
          protected void advanced() {
            assertThat(file.toFile().setLastModified(0)).isTrue();
          }
        };
    assertFails(ErrorCode.INTERNAL, "changed while", () -> client.put(file, "/f", meddler));
    assertThat(client.exists("/f")).isFalse();
  }

  @Test
  void noFileThatChangesMeanwhileIsSavedAloneOrInATree() throws IOException {
    Path file = file("d/f", 1000);
    Progress meddler =
        new Progress() {
          @Override
          protected void advanced() {
            assertThat(file.toFile().setLastModified(bytesCopied())).isTrue();
          }
        };
    assertFails(ErrorCode.INTERNAL, "changed while", () -> client.put(file, "/f", meddler));
    assertFails(ErrorCode.INTERNAL, "changed while", () -> client.put(source, "/t", meddler));
    assertThat(cluster.meta.entries).containsOnlyKeys("/", "/t", "/t/d");
  }

  /** A large file goes in pieces. */
  @ParameterizedTest
  @ValueSource(ints = {1000, 45_000_000})
  void aResumeSeesAChangeBetweenTheLastReadAndTheCommit(int size) throws IOException {
    Path file = file("f", size);
    cluster.meta.beforeCommit = () -> touchBetweenTicks(file);
    client.put(file, "/f");
    assertFails(
        ErrorCode.INTERNAL, "has changed", () -> client.resumePut(file, "/f", new Progress()));
    client.put(source, "/t");
    assertFails(
        ErrorCode.INTERNAL, "has changed", () -> client.resumePut(source, "/t", new Progress()));

    cluster.meta.beforeCommit = () -> {};
    client.put(source, "/steady");
    client.resumePut(source, "/steady", new Progress());
  }

  @ParameterizedTest
  @ValueSource(ints = {1000, 45_000_000})
  void aResumeSeesAReplacementWithAnEarlierTime(int size) throws IOException {
    Path file = file("f", size);
    client.put(file, "/f");
    client.put(source, "/t");
    assertThat(file.toFile().setLastModified(1_000_000)).isTrue();
    assertFails(
        ErrorCode.INTERNAL, "has changed", () -> client.resumePut(file, "/f", new Progress()));
    assertFails(
        ErrorCode.INTERNAL, "has changed", () -> client.resumePut(source, "/t", new Progress()));
  }

  @Test
  void aFileThatWasStoredWithoutItsTimeIsComparedByItsBytes() throws IOException {
    Path file = file("f", 300_000);
    byte[] content = Files.readAllBytes(file);
    write(client, "/t/f", content);
    client.resumePut(source, "/t", new Progress());

    content[content.length - 1] ^= 1;
    assertThat(Files.write(file, content).toFile().setLastModified(1_000_000)).isTrue();
    assertFails(
        ErrorCode.INTERNAL, "has changed", () -> client.resumePut(source, "/t", new Progress()));
  }

  @Test
  @KnownBug("A file without a stored time is compared byte for byte on every run")
  void oneComparisonIsEnough() throws IOException {
    write(client, "/t/f", Files.readAllBytes(file("f", 1000)));
    client.resumePut(source, "/t", new Progress());
    int readsOfTheFirst = reads();

    client.resumePut(source, "/t", new Progress());

    assertThat(reads()).isEqualTo(readsOfTheFirst);
  }

  @Test
  @KnownBug("get makes a request for each piece of each file")
  void aGetReadsWhatOnePieceWroteTogether() throws IOException {
    int phenotypes = 10;
    Map<String, Entry.Builder> joined = new TreeMap<>();
    for (int i = 0; i < 3 * phenotypes; i++) {
      write(client, "/piece" + i, bytes(10));
      FileData.Builder data =
          joined
              .computeIfAbsent("/t/" + i % phenotypes, path -> Entry.newBuilder().setPath(path))
              .getDataBuilder();
      data.setSize(data.getSize() + 10);
      data.addAllExtents(cluster.meta.data("/piece" + i).getExtentsList());
    }
    cluster.meta.addFolder("/t");
    joined.forEach((path, entry) -> cluster.meta.entries.put(path, entry.build()));

    client.get("/t", target);

    assertThat(reads()).isLessThanOrEqualTo(phenotypes);
  }

  private int reads() {
    return cluster.workers.stream().mapToInt(each -> each.reads.size() + each.fetches.size()).sum();
  }

  @Test
  void aResumeGoesOnWithoutAFileThatIsPurgedAfterItsLookUp() throws IOException {
    file("withdrawn", 10);
    file("sound", 20);
    Files.createDirectory(source.resolve("hollow"));
    cluster.meta.beforeCommit = () -> cluster.meta.purged.add("/t/withdrawn");
    Progress progress = new Progress();

    assertFails(
        ErrorCode.INTERNAL, "--with-purged", () -> client.resumePut(source, "/t", progress));

    assertThat(cluster.meta.entries).containsOnlyKeys("/", "/t", "/t/sound", "/t/hollow");
    assertThat(read(client, "/t/sound")).isEqualTo(Files.readAllBytes(source.resolve("sound")));
    assertThat(progress.filesSaved()).isEqualTo(1);
  }

  private static void touchBetweenTicks(Path file) {
    long touched = nextMillisecond();
    assertThat(file.toFile().setLastModified(touched)).isTrue();
    nextMillisecond();
  }

  private static long nextMillisecond() {
    long next = System.currentTimeMillis() + 1;
    while (System.currentTimeMillis() < next) {
      Thread.onSpinWait();
    }
    return next;
  }

  @Test
  void aFolderWhoseEntriesAreAllLeftOutIsKept() throws IOException {
    Files.createSymbolicLink(
        Files.createDirectory(source.resolve("d")).resolve("link"), Path.of("no"));
    assertFails(ErrorCode.INTERNAL, "Left out 1", () -> client.put(source, "/t"));
    assertThat(client.exists("/t/d")).isTrue();
  }

  @Test
  void aFileInPlaceOfAParentIsFoundBeforeTheUpload() throws IOException {
    write(client, "/file", bytes(1));
    cluster.workers.forEach(worker -> worker.writes.clear());
    Path local = file("f", 10);
    assertFails(ErrorCode.ALREADY_EXISTS, "/file already", () -> client.put(local, "/file/x"));
    assertFails(ErrorCode.ALREADY_EXISTS, "/file already", () -> client.put(source, "/file/x"));
    assertThat(cluster.workers).allMatch(worker -> worker.writes.isEmpty());
  }

  @Test
  void aClashFailsBeforeAnyUploadButFoldersMerge() throws IOException {
    write(client, "/t/d/old", bytes(1));
    file("d/new", 2);
    client.put(source, "/t");
    cluster.workers.forEach(worker -> worker.writes.clear());
    file("other", 3);
    assertFails(ErrorCode.ALREADY_EXISTS, "/t/d/new", () -> client.put(source, "/t"));
    assertFails(ErrorCode.ALREADY_EXISTS, "/t/d/old", () -> client.put(source, "/t/d/old"));
    assertFails(
        ErrorCode.ALREADY_EXISTS, "/t/d", () -> client.put(source.resolve("other"), "/t/d"));
    assertThat(cluster.workers).allMatch(worker -> worker.writes.isEmpty());
    assertThat(read(client, "/t/d/new")).isEqualTo(bytes(2));
  }

  @Test
  void followsLinksAndNamesEveryFileThatItLeavesOut() throws Exception {
    file("d/good", 10);
    Files.createSymbolicLink(source.resolve("to-folder"), Path.of("d"));
    Files.createSymbolicLink(source.resolve("to-file"), Path.of("d/good"));
    Files.createSymbolicLink(source.resolve("dangling"), Path.of("nothing"));
    Files.createSymbolicLink(source.resolve("loop"), Path.of("."));
    // A regular file, of which the first read fails even for root.
    Files.createSymbolicLink(source.resolve("unreadable"), Path.of("/proc/self/mem"));
    Files.createFile(Path.of(URI.create(source.toUri() + "latin%E9")));
    assertThat(new ProcessBuilder("mkfifo", source + "/pipe").start().waitFor()).isZero();
    List<String> problems = new CopyOnWriteArrayList<>();
    Progress progress =
        new Progress() {
          @Override
          public void skipped(String problem) {
            problems.add(problem.substring(source.toString().length() + 1, problem.indexOf(':')));
          }
        };
    assertFails(
        ErrorCode.INTERNAL,
        "3 file(s) are known to be saved",
        () -> client.put(source, "/t", progress));
    assertThat(problems)
        .containsExactlyInAnyOrder("dangling", "loop", "unreadable", "latin\uFFFD", "pipe");
    assertThat(cluster.meta.entries)
        .containsOnlyKeys(
            "/", "/t", "/t/d", "/t/d/good", "/t/to-folder", "/t/to-folder/good", "/t/to-file");
    assertThat(read(client, "/t/to-file")).isEqualTo(bytes(10));
  }

  @Test
  void aRefusalPromisesNoChangeOnlyIfNothingWasSaved() throws IOException {
    for (int i = 0; i < 200; i++) {
      file("f" + i, 70_000);
    }
    cluster.meta.commitsLeft.set(0);
    assertFails(ErrorCode.UNAVAILABLE, "Nothing was saved", () -> client.put(source, "/t"));
    cluster.meta.commitsLeft.set(1);
    assertFails(ErrorCode.INTERNAL, "are known to be saved", () -> client.put(source, "/t"));
  }

  @Test
  void getNeverOverwritesNorFollowsALinkOutOfItsTarget() throws IOException {
    write(client, "/t/a", bytes(1));
    write(client, "/t/d/f", bytes(2));
    Path mine = Files.writeString(target.resolve("mine"), "mine");
    Files.createSymbolicLink(target.resolve("d"), source);
    assertFails(ErrorCode.ALREADY_EXISTS, "mine", () -> client.get("/t/a", mine));
    assertFails(ErrorCode.ALREADY_EXISTS, "mine", () -> client.get("/t", mine));
    assertFails(ErrorCode.ALREADY_EXISTS, "/d", () -> client.get("/t", target));
    assertThat(mine).hasContent("mine");
    assertThat(target.resolve("a")).doesNotExist();
    assertThat(source).isEmptyDirectory();
  }

  @Test
  void getRefusesANameThatClimbsOutOfItsTarget() {
    cluster.meta.addFolder("/t/../escaped");
    assertFails(ErrorCode.INTERNAL, "local name", () -> client.get("/t", target.resolve("t")));
    assertThat(target).isEmptyDirectory();
  }

  @Test
  void aFailedGetLeavesNoPartOfTheFile() throws IOException {
    write(client, "/f", bytes(5_000_000));
    for (FakeWorker holder : cluster.members(1)) {
      holder.flipBit(Frames.blockId(1, 1), 4_500_000);
    }
    assertFails(ErrorCode.UNAVAILABLE, "good copy", () -> client.get("/f", target.resolve("f")));
    assertThat(target).isEmptyDirectory();
  }

  private Path file(String name, int size) throws IOException {
    Files.createDirectories(source.resolve(name).getParent());
    return Files.write(source.resolve(name), bytes(size));
  }

  private static Map<Path, Integer> contents(Path root) throws IOException {
    Map<Path, Integer> hashes = new TreeMap<>();
    try (Stream<Path> paths = Files.walk(root)) {
      for (Path path : paths.toList()) {
        hashes.put(
            root.relativize(path),
            Files.isDirectory(path) ? 0 : Arrays.hashCode(Files.readAllBytes(path)));
      }
    }
    return hashes;
  }

  @Test
  void getRefusesANameThatIsTooLongBeforeItCopies() throws IOException {
    write(client, "/t/a", bytes(1));
    write(client, "/t/" + "\u4e2d".repeat(86), bytes(1));
    assertFails(ErrorCode.INTERNAL, "Nothing was copied", () -> client.get("/t", target));
    assertThat(target).isEmptyDirectory();
  }

  @Test
  void aFailedGetNamesTheDamagedFileAndNotItsNeighbour() throws IOException {
    write(client, "/t/sound", bytes(1000));
    write(client, "/t/damaged", bytes(1000));
    for (FakeWorker holder : cluster.members(1)) {
      holder.flipBit(Frames.blockId(1, 1), 1500);
    }
    assertFails(
        ErrorCode.INTERNAL,
        "Cannot get " + target.resolve("damaged"),
        () -> client.get("/t", target));
  }

  @Test
  void aGetThatSavedSomeFilesDoesNotPromiseThatNothingChanged() throws IOException {
    write(client, "/t/a", bytes(0));
    write(client, "/t/f", bytes(1000));
    for (FakeWorker holder : cluster.members(1)) {
      holder.flipBit(Frames.blockId(1, 1), 500);
    }
    assertFails(ErrorCode.INTERNAL, "1 file(s) were saved", () -> client.get("/t", target));
  }
}
