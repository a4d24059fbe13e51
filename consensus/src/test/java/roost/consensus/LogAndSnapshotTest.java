package roost.consensus;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import roost.consensus.raft.Limits;
import roost.folders.Trees;

class LogAndSnapshotTest {
  private static final Limits SMALL = new Limits(8 << 10, 64 << 10);

  @TempDir Path root;

  @Test
  void aTrimmedLogIsMadeUpForByASnapshot() throws IOException {
    try (TestGroup group = new TestGroup(root, 5, SMALL).startAll()) {
      group.write(1);
      group.assertAllHoldAcknowledged();
      TestNode lagging = group.node(group.followers().getFirst());
      List<String> wiped = group.followers().subList(1, 2);
      group.isolate(lagging.name);
      group.stop(wiped);
      group.wipe(wiped);
      writeUntilTrimmed(group, lagging.status().getLastEntry().getIndex());

      try (View.Snapshot before = lagging.member.readLocal()) {
        group.heal();
        group.startAll().write(10);
        group.assertAllHoldAcknowledged();
        assertThat(TestNode.commands(before)).containsExactly("write 0");
      }
      assertThat(lagging.reloads).hasValueGreaterThan(1);
      assertThat(group.node(wiped.getFirst()).reloads).hasValueGreaterThan(1);
      assertThat(group.folder(lagging.name).resolve("replica-1")).doesNotExist();

      group.stopAll();
      group.wipe(group.allBut(List.of(lagging.name)));
      group.startAll().assertAllHoldAcknowledged();
    }
  }

  @Test
  void anEmptiedMemberLoadsTheStateInPlaceOfReplayingALongLog() throws IOException {
    try (TestGroup group = new TestGroup(root, 3, Limits.DEFAULT).startAll()) {
      for (int round = 0; round < 25; round++) {
        group.write(100);
      }
      List<String> wiped = group.followers().subList(0, 1);
      group.stop(wiped);
      group.wipe(wiped);

      group.startAll().assertAllHoldAcknowledged();

      assertThat(group.node(wiped.getFirst()).reloads).hasValueGreaterThan(1);
    }
  }

  /** A test's node runs on after its failure, which shows how often the leader tries. */
  @Test
  void aMemberThatCannotStoreASnapshotStopsAndIsNotFlooded() throws Exception {
    try (TestGroup group = new TestGroup(root, 3, SMALL).startAll()) {
      TestNode lagging = leaveOneBehind(group);
      Trees.delete(group.folder(lagging.name).resolve("scratch"));

      group.heal();

      group.awaitTrue("it to fail", lagging.failure::isDone);
      assertThat(lagging.failure.join()).hasMessageContaining("Cannot store the leader's snapshot");
      long start = System.nanoTime();
      group.awaitTrue("five tries", () -> lagging.failures.get() >= 5);
      assertThat(Duration.ofNanos(System.nanoTime() - start)).isGreaterThan(Duration.ofSeconds(1));
    }
  }

  @Test
  void aSnapshotOfANewerFormatStopsAMemberBeforeItIsInstalled() throws IOException {
    try (TestGroup group = new TestGroup(root, 3, SMALL).startAll()) {
      TestNode lagging = leaveOneBehind(group);
      lagging.outdated = true;

      group.heal();

      group.awaitTrue("the snapshot", () -> lagging.failure.isDone() || lagging.reloads.get() > 1);
      assertThat(lagging.failure.getNow(null)).isInstanceOf(UnknownFormatException.class);
      assertThat(group.folder(lagging.name).resolve("replica-1")).exists();
      assertThat(group.folder(lagging.name).resolve("replica-2")).doesNotExist();
      group.stop(List.of(lagging.name));
      group.startAll().assertAllHoldAcknowledged();
    }
  }

  @Test
  void aSnapshotThatIsCutOffStopsNobody() throws IOException {
    try (TestGroup group = new TestGroup(root, 3, SMALL).startAll()) {
      TestNode lagging = leaveOneBehind(group);
      Path scratch = group.folder(lagging.name).resolve("scratch");
      for (String other : group.allBut(List.of(lagging.name))) {
        group.relay(other, lagging.name).slowDown(4000);
      }
      group.heal();
      group.awaitTrue("a snapshot to begin", () -> scratch.toFile().list().length > 0);
      group.isolate(lagging.name);
      group.awaitTrue("it to break off", () -> scratch.toFile().list().length == 0);

      for (String other : group.allBut(List.of(lagging.name))) {
        group.relay(other, lagging.name).slowDown(Long.MAX_VALUE);
      }
      group.heal();

      group.assertAllHoldAcknowledged();
    }
  }

  private static TestNode leaveOneBehind(TestGroup group) {
    TestNode lagging = group.node(group.followers().getFirst());
    group.isolate(lagging.name);
    writeUntilTrimmed(group, lagging.status().getLastEntry().getIndex());
    return lagging;
  }

  private static void writeUntilTrimmed(TestGroup group, long index) {
    Path folder = group.folder(group.leader().name);
    group.awaitTrue(
        "the log to be trimmed",
        () -> {
          group.write(100);
          return firstIndex(segments(folder).getFirst()) > index + 1;
        });
  }

  /** What a crash leaves of a write into the zeros that Ratis puts ahead of its log. */
  @Test
  void aTornLastWriteIsDropped() throws IOException {
    try (TestGroup group = new TestGroup(root, 3).startAll()) {
      group.write(10);
      group.stopAll();
      byte[] torn = Arrays.copyOf(new byte[] {100, 8, 1, 16}, 4096);
      for (String name : group.names) {
        Files.write(segments(group.folder(name)).getLast(), torn, StandardOpenOption.APPEND);
      }
      group.startAll().write(10);
      group.assertAllHoldAcknowledged();
    }
  }

  @Test
  void aLogThatIsDamagedInTheMiddleIsRefused() throws IOException {
    try (TestGroup group = new TestGroup(root, 1, new Limits(8 << 10, 64 << 20)).startAll()) {
      group.write(500);
      group.stopAll();
      Path segment = segments(group.folder("a")).getFirst();
      byte[] bytes = Files.readAllBytes(segment);
      bytes[bytes.length / 2] ^= 1;
      Files.write(segment, bytes);

      assertThatThrownBy(group::startAll)
          .hasMessageContaining("Cannot open the log")
          .hasMessageContaining("Empty the node's folder");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"a flipped bit", "zeros", "a shorter file"})
  void damageToTheLastAcknowledgedEntryIsNoTornWrite(String damage) throws IOException {
    try (TestGroup group = new TestGroup(root, 3).startAll()) {
      group.write(10);
      group.assertAllHoldAcknowledged();
      group.stopAll();
      for (String name : group.names) {
        // As after a crash, the state lacks the last entries.
        Trees.delete(group.folder(name).resolve("replica-1/state"));
        Path segment = segments(group.folder(name)).getLast();
        byte[] bytes = Files.readAllBytes(segment);
        int at = new String(bytes, ISO_8859_1).indexOf("write 9");
        switch (damage) {
          case "a flipped bit" -> bytes[at] ^= 1;
          case "zeros" -> Arrays.fill(bytes, at, bytes.length, (byte) 0);
          default -> bytes = Arrays.copyOf(bytes, at);
        }
        Files.write(segment, bytes);

        assertThatThrownBy(() -> group.start(List.of(name)))
            .hasMessageContaining("is missing or damaged");
        assertThat(segment).hasBinaryContent(bytes);
      }
    }
  }

  /** Lists names only, since the log is trimmed meanwhile. */
  private static List<Path> segments(Path folder) {
    try {
      Path group = Trees.list(folder.resolve("replica-1/raft")).getFirst();
      return Trees.list(group.resolve("current")).stream()
          .filter(file -> file.getFileName().toString().startsWith("log_"))
          .sorted(Comparator.comparingLong(LogAndSnapshotTest::firstIndex))
          .toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static long firstIndex(Path segment) {
    return Long.parseLong(segment.getFileName().toString().replaceAll("^\\D+(\\d+).*", "$1"));
  }
}
