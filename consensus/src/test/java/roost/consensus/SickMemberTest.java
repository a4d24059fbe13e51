package roost.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.InstanceOfAssertFactories.THROWABLE;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import roost.consensus.raft.Limits;
import roost.folders.Trees;

/** A member that runs, but can't do its work, makes way for the others. */
class SickMemberTest {
  private static final Duration PATIENCE = Duration.ofSeconds(60);

  @TempDir Path root;

  @Test
  void aLeaderThatCanSendOnlyHeartbeatsIsReplaced() throws IOException {
    try (TestGroup group = new TestGroup(root, 3).startAll()) {
      TestNode sick = group.leader();
      for (String follower : group.followers()) {
        group.relay(sick.name, follower).loseLargePackets();
      }

      var _ = sick.member.propose(new byte[10_000]);

      group.awaitTrue("another leader", () -> !group.leader().name.equals(sick.name));
      group.write(10);
    }
  }

  @Test
  void soIsOneThatReceivesNothingLargeAndHasNothingToLog() throws IOException {
    try (TestGroup group = new TestGroup(root, 3).startAll()) {
      TestNode sick = group.leader();
      for (String follower : group.followers()) {
        group.relay(sick.name, follower).loseLargePackets();
      }

      group.awaitTrue("another leader", () -> !group.leader().name.equals(sick.name));
      group.write(10);
    }
  }

  @Test
  void aFollowerThatGetsOnlyHeartbeatsDoesNotCount() throws IOException {
    try (TestGroup group = new TestGroup(root, 3).startAll()) {
      TestNode leader = group.leader();
      TestNode sick = group.node(group.followers().getFirst());
      group.relay(leader.name, sick.name).loseLargePackets();

      leader.member.propose(new byte[10_000]).join();

      group.awaitTrue("it notices", () -> sick.status().getWaitingFor().contains("entries"));
      assertThat(sick.status().getCaughtUp()).isFalse();
    }
  }

  @Test
  void aLeaderThatWorksLongOnOneEntryIsNotSick() throws IOException {
    try (TestGroup group = new TestGroup(root, 1).startAll()) {
      TestNode busy = group.leader();
      group.write(1);
      List<String> roles = List.copyOf(busy.roles);

      assertThat(busy.propose("toil")).succeedsWithin(PATIENCE);

      assertThat(busy.roles).isEqualTo(roles);
    }
  }

  @Test
  void anIdleMemberWhoseDiskTakesNoWriteDoesNotCount() throws IOException {
    try (TestGroup group = new TestGroup(root, 1).startAll()) {
      TestNode idle = group.leader();

      Trees.delete(group.folder(idle.name).resolve("scratch"));

      group.awaitTrue("it notices", () -> idle.status().getWaitingFor().contains("its disk"));
      assertThat(idle.status().getCaughtUp()).isFalse();
    }
  }

  @Test
  void aMemberStopsWhenAReadMeetsDamageAndDoesNotStartAgain() throws IOException {
    try (TestGroup group = new TestGroup(root, 1).startAll()) {
      fillATable(group);
      // A running database may be about to replace the table.
      group.stopAll();
      damageLargest(".sst", group.folder("a"));
      group.start(group.names);
      TestNode damaged = group.node("a");

      try (View.Snapshot state = damaged.member.readLocal()) {
        assertThatThrownBy(() -> TestNode.commands(state)).isInstanceOf(UncheckedIOException.class);
      }

      assertThat(damaged.failure).isDone();
      group.stopAll();
      assertThatThrownBy(group::startAll).hasMessageContaining("Cannot open the database");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {".sst", "MANIFEST"})
  void aLeaderWhoseSnapshotIsDamagedStops(String kindOfFile) throws IOException {
    try (TestGroup group = new TestGroup(root, 3, new Limits(8 << 10, 64 << 10)).startAll()) {
      fillATable(group);
      TestNode leader = group.leader();
      List<String> emptied = group.followers().subList(0, 1);
      group.stop(emptied);
      group.wipe(emptied);
      damageLargest(kindOfFile, group.folder(leader.name));

      group.start(emptied);

      assertThat(leader.failure)
          .succeedsWithin(PATIENCE, THROWABLE)
          .hasStackTraceContaining("The metadata database failed");
    }
  }

  /** The restart writes the state to a table, and leaves none of it in memory. */
  private static void fillATable(TestGroup group) throws IOException {
    byte[] command = new byte[20_000];
    Random random = new Random(1);
    for (int i = 0; i < 30; i++) {
      random.nextBytes(command);
      group.leader().member.propose(command).join();
    }
    group.stopAll();
    group.startAll();
  }

  private static void damageLargest(String kindOfFile, Path folder) throws IOException {
    Path largest =
        Trees.list(folder.resolve("replica-1/state")).stream()
            .filter(file -> file.getFileName().toString().contains(kindOfFile))
            .max(Comparator.comparingLong(file -> file.toFile().length()))
            .orElseThrow();
    try (RandomAccessFile bytes = new RandomAccessFile(largest.toFile(), "rw")) {
      bytes.seek(bytes.length() / 2);
      long sound = bytes.readLong();
      bytes.seek(bytes.length() / 2);
      bytes.writeLong(~sound);
    }
  }
}
