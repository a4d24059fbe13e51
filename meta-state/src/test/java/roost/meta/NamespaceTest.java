package roost.meta;

import static org.assertj.core.api.Assertions.assertThat;
import static roost.meta.Refusals.assertRefused;
import static roost.meta.TestLog.createFiles;
import static roost.meta.TestLog.makeFolder;
import static roost.meta.TestLog.move;
import static roost.meta.TestLog.remove;
import static roost.wire.proto.ErrorCode.ALREADY_EXISTS;
import static roost.wire.proto.ErrorCode.INVALID;
import static roost.wire.proto.ErrorCode.NOT_FOUND;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import roost.meta.tables.Table;
import roost.wire.proto.Command;
import roost.wire.proto.JobRecord;
import roost.wire.proto.JobSpec;
import roost.wire.proto.NamedFile;

class NamespaceTest {
  private final TestLog log = TestLog.withBlock();

  NamespaceTest() throws IOException {}

  @Test
  void listsDepthFirstInTheOrderOfUtf8Bytes() throws IOException {
    log.put("/a.b", "/a/z", "/\uD83D\uDE00", "/\uFFFD", "/B", "//a///y/", "/a\u0001", "/ \n");

    assertThat(log.paths())
        .containsExactly(
            "/ \n", "/B", "/a/", "/a/y", "/a/z", "/a\u0001", "/a.b", "/\uFFFD", "/\uD83D\uDE00");
  }

  @Test
  void refusesBadPathsWithTheReason() {
    assertRefused(INVALID, "not absolute", () -> log.put("a"));
    assertRefused(INVALID, "not absolute", () -> log.put(""));
    assertRefused(INVALID, "'..' cannot be a name", () -> log.put("/a/../b"));
    assertRefused(INVALID, "'.' cannot be a name", () -> log.put("/a/."));
    assertRefused(INVALID, "NUL", () -> log.put("/a\0b"));
  }

  @Test
  void limitsCountBytes() throws IOException {
    log.put("/" + "é".repeat(512), "/abc".repeat(4096));

    assertRefused(INVALID, "1024 bytes", () -> log.put("/" + "é".repeat(512) + "x"));
    assertRefused(INVALID, "16384 bytes", () -> log.put("/abc".repeat(4096) + "x"));
    assertThat(log.paths()).hasSize(4097);
  }

  @Test
  void aRefusedBatchLeavesNothing() throws IOException {
    log.put("/taken");
    long live = log.liveBytes();

    assertRefused(ALREADY_EXISTS, "/taken already exists", () -> log.put("/new/file", "/taken"));
    assertRefused(ALREADY_EXISTS, "/twice already exists", () -> log.put("/twice", "/twice"));
    assertRefused(ALREADY_EXISTS, "is a file, not a folder", () -> log.put("/taken/below"));
    assertRefused(ALREADY_EXISTS, "is a file, not a folder", () -> log.run(makeFolder("/taken")));
    assertRefused(ALREADY_EXISTS, "/ already exists", () -> log.put("/"));
    assertThat(log.paths()).containsExactly("/taken");
    assertThat(log.liveBytes()).isEqualTo(live);
  }

  @Test
  void moveMakesParentsAndNeverOverwrites() throws IOException {
    log.put("/a/x", "/b");

    assertRefused(INVALID, "into itself", () -> log.run(move("/a", "/a/c/d")));
    assertRefused(INVALID, "into itself", () -> log.run(move("/", "/c")));
    assertRefused(ALREADY_EXISTS, "/b already", () -> log.run(move("/a", "/b")));
    assertRefused(ALREADY_EXISTS, "/a already", () -> log.run(move("/a", "/a")));
    assertRefused(NOT_FOUND, "/b is a file", () -> log.run(move("/b/c", "/d")));
    log.run(move("/a", "/ab/c"));
    assertThat(log.paths()).containsExactly("/ab/", "/ab/c/", "/ab/c/x", "/b");
  }

  @Test
  void entriesThatMoveTogetherAllMoveOrNone() throws IOException {
    log.put("/new/a", "/new/sub/b", "/new/c", "/table/sub/old", "/table/c");
    Command.Builder together = move("/new", "/table");
    together.getMoveBuilder().addOnly("a").addOnly("sub/b");
    Command.Builder clashing = together.clone();
    clashing.getMoveBuilder().addOnly("c");

    assertRefused(ALREADY_EXISTS, "/table/c already", () -> log.run(clashing));
    assertThat(log.paths()).contains("/new/a", "/new/sub/b").doesNotContain("/table/a");
    log.run(together);
    assertThat(log.paths())
        .contains("/table/a", "/table/sub/b", "/table/sub/old", "/new/c")
        .doesNotContain("/new/a", "/new/sub/b");
  }

  @Test
  void removingAFullFolderTakesRecursion() throws IOException {
    log.put("/a/x");

    assertRefused(INVALID, "not empty", () -> log.run(remove("/a", false)));
    assertRefused(INVALID, "root", () -> log.run(remove("/", true)));
    log.run(remove("/a/x", false));
    log.run(remove("/a", false));
    assertThat(log.paths()).isEmpty();
  }

  @Test
  void aRemovedTreeIsFreedInBoundedEntries() throws IOException {
    log.run(
        createFiles(
            IntStream.range(0, 1000)
                .mapToObj(i -> log.file("/big/%d/%03d".formatted(i / 400, i), 10))
                .toArray(NamedFile[]::new)));
    log.run(remove("/big", true));

    assertThat(log.rows(Table.LINKS)).isEqualTo(1003);
    assertThat(log.reap(100)).isBetween(10, 13);
    assertThat(log.rows(Table.LINKS) + log.rows(Table.HISTORY) + log.rows(Table.BLOCKS)).isZero();
    assertThat(log.rows(Table.RANGES)).isZero();
  }

  @Test
  void aDeepPinnedWalkResumesAtEveryLevel() throws IOException {
    List<String> files =
        IntStream.range(1, 40).mapToObj(depth -> "/d".repeat(40 - depth) + "/x").toList();
    log.put(files.toArray(String[]::new));
    JobRecord job = log.submit(JobSpec.newBuilder().setInput("/").setOutput("/out"));
    log.run(remove("/d".repeat(30), true));
    log.run(remove("/d".repeat(20) + "/x", false));

    assertThat(log.input(job)).extracting(NamedFile::getPath).isEqualTo(files);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4094, 4095, 4096, 20_000})
  void aLargeInputArrivesWholeAndInOrder(int count) throws IOException {
    List<String> files = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      files.add("/in/a/%06d".formatted(2 * i) + (i % 1024 == 32 && count > 5000 ? "/below" : ""));
    }
    IntStream.range(0, 3000).forEach(i -> files.add("/in/b%04d/x".formatted(i)));
    log.put(files.toArray(String[]::new));
    JobRecord job = log.submit(JobSpec.newBuilder().setInput("/in").setOutput("/out"));
    assertThat(log.input(job).stream().map(NamedFile::getPath).toList()).isEqualTo(files);

    log.put(
        IntStream.range(0, count)
            .mapToObj(i -> "/in/a/%06d".formatted(2 * i + 1))
            .toArray(String[]::new));
    for (int i = 0; i < count; i += 4) {
      log.run(remove("/in/a/%06d".formatted(2 * i), true));
    }
    assertThat(log.input(job).stream().map(NamedFile::getPath).toList()).isEqualTo(files);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void anInputOfAnyShapeIsWalkedAsItIsListed(int seed) throws IOException {
    Random random = new Random(seed);
    List<String> letters = List.of("a", "a", "a", "b", "\u0001", "ü", "d/".repeat(seed - 1));
    Set<String> paths = new HashSet<>();
    while (paths.size() < 30_000) {
      StringBuilder path = new StringBuilder("/in/");
      random.ints(random.nextInt(25), 0, letters.size()).forEach(i -> path.append(letters.get(i)));
      paths.add(path + "a");
    }
    log.put(paths.toArray(String[]::new));
    List<String> listed = log.paths().stream().filter(path -> !path.endsWith("/")).toList();
    JobRecord job = log.submit(JobSpec.newBuilder().setInput("/in").setOutput("/out"));
    for (int i = 0; i < listed.size(); i += 2) {
      log.run(remove(listed.get(i), false));
    }

    assertThat(listed).hasSameSizeAs(paths);
    assertThat(log.input(job).stream().map(NamedFile::getPath).toList()).isEqualTo(listed);
  }

  @Test
  void aPinnedFileOutlivesTheNewFolderThatItWasMovedInto() throws IOException {
    log.put("/in/old");
    JobRecord job = log.submit(JobSpec.newBuilder().setInput("/in").setOutput("/out"));
    List<NamedFile> input = log.input(job);

    log.run(move("/in/old", "/new/old"));
    log.run(remove("/new", true));
    log.put("/in/old");
    log.reap(100);
    log.failOver();

    assertThat(log.input(job)).hasSize(1).isEqualTo(input);
    assertThat(log.liveBytes()).isEqualTo(2 * 108);
    log.cancel(job.getId());
    log.reap(100);
    assertThat(log.liveBytes()).isEqualTo(108);
  }

  @Test
  void aJobHoldsOnlyTheSpaceOfItsInputAndReferences() throws IOException {
    log.put("/a/in/f", "/a/input", "/ref/r", "/ref/other", "/old/x", "/old/y");
    JobRecord job =
        log.submit(
            JobSpec.newBuilder().setInput("//a/in/").addReferences("/ref/r").setOutput("/o"));
    List<NamedFile> input = log.input(job);

    log.run(move("/old", "/older"));
    for (String path : List.of("/a/input", "/a", "/ref/other", "/ref", "/older")) {
      log.run(remove(path, true));
    }
    log.reap(100);

    assertThat(log.liveBytes()).isEqualTo(2 * 108);
    assertThat(log.input(job)).hasSize(1).isEqualTo(input);
  }

  @Test
  void whatAMoveBuriesBeyondTheLongestPathCanBeMovedOutOrRemoved() throws IOException {
    String deep = ("/" + "n".repeat(1000)).repeat(10);
    log.put("/a" + deep + "/kept", "/a" + deep + "/gone");
    log.run(move("/a", deep));

    assertRefused(INVALID, "16384 bytes", () -> log.put(deep + deep + "/new"));
    log.run(move(deep + deep + "/kept", "/kept"));
    log.run(remove(deep + deep + "/gone", false));
    assertThat(log.paths()).contains("/kept").noneMatch(path -> path.endsWith("/gone"));
  }

  @Test
  void aJobThatReadsNothingHoldsNoSpace() throws IOException {
    log.put("/x");
    log.submit(JobSpec.newBuilder().setOutput("/out"));
    log.run(remove("/x", false));
    log.reap(100);

    assertThat(log.liveBytes()).isZero();
  }
}
