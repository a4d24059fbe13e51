package roost.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import roost.consensus.raft.Limits;
import roost.wire.methods.MemberMethods;
import roost.wire.proto.Empty;
import roost.wire.proto.ErrorCode;

/** Members that come back with an empty or old folder. */
class UntrustedFolderTest {
  @TempDir Path root;

  /**
   * The last writes reach only the leader and the members that then lose them. The lagging members
   * and the forgetful ones are a majority, and plain Raft would let them go on without the writes.
   */
  @ParameterizedTest(name = "{0} members, folders {1}, {2} lagging and {3}")
  @CsvSource({
    "3, wiped, 1, restarted",
    "5, wiped, 2, restarted",
    "3, restored, 1, restarted",
    "3, wiped, 0, restarted",
    "3, restored, 1, still voters",
    "5, restored, 2, still voters"
  })
  void nobodyServesWhileTheOnlyFullLogIsAway(
      int size, String folders, int lagCount, String laggards) throws Exception {
    try (TestGroup group = new TestGroup(root, size).startAll()) {
      group.write(10);
      group.stopAll();
      group.backUp(group.names);
      group.startAll();
      String full = group.leader().name;
      List<String> lagging = group.followers().subList(0, lagCount);
      List<String> forgetful = group.followers().subList(lagCount, size - 1);
      lagging.forEach(group::isolate);
      group.write(10);

      group.stop(group.allBut(laggards.equals("restarted") ? List.of() : lagging));
      if (folders.equals("wiped")) {
        group.wipe(forgetful);
      } else {
        group.restore(forgetful);
      }
      group.heal();
      group.start(laggards.equals("restarted") ? group.allBut(List.of(full)) : forgetful);
      group.assertNobodyServes();
      assertThat(
              group
                  .call(forgetful.getFirst(), MemberMethods.STATUS, Empty.getDefaultInstance())
                  .getWaitingFor())
          .startsWith(full + " to start")
          .contains("roost meta recover");

      group.startAll().assertAllHoldAcknowledged();
    }
  }

  @Test
  void twoReturnAtOnceToAnIdleGroupAndThenCarryItsQuorum() throws IOException {
    try (TestGroup group = new TestGroup(root, 5).startAll()) {
      List<String> returning = group.followers().subList(0, 2);
      group.stop(returning);
      group.backUp(returning);
      group.startAll().write(20);
      group.stop(returning);
      group.wipe(returning.subList(0, 1));
      group.restore(returning.subList(1, 2));
      group.startAll().assertAllHoldAcknowledged();

      group.stop(List.of(group.leader().name, group.followers().getLast()));
      group.write(10);
      group.assertAllHoldAcknowledged();
    }
  }

  @Test
  void aMemberThatIsNotAdmittedCannotCompleteAQuorum() throws Exception {
    try (TestGroup group = new TestGroup(root, 5).startAll()) {
      group.write(10);
      TestNode leader = group.leader();
      List<String> gone = group.followers().subList(0, 3);
      group.stop(gone.subList(0, 2));
      group.isolate(gone.getLast());
      group.start(gone.subList(0, 2));
      CompletableFuture<byte[]> proposal = leader.propose("two voters");

      TestGroup.assertRefused(leader::readLatest, ErrorCode.NOT_LEADER);
      assertThat(proposal).failsWithin(Duration.ofSeconds(30));
      assertThat(group.node(gone.getFirst()).status().getVoter()).isFalse();

      group.heal();
      group.awaitCaughtUp();
      assertThat(group.read(group.node(gone.getFirst())))
          .startsWith(group.acknowledged.toArray(String[]::new));
    }
  }

  @Test
  void aMemberMayDieAgainAndAgainWhileItRejoins() throws IOException {
    try (TestGroup group = new TestGroup(root, 5, new Limits(8 << 10, 64 << 10)).startAll()) {
      List<String> victim = group.followers().subList(0, 1);
      for (int writes : List.of(500, 0, 1, 10, 100)) {
        group.write(writes);
        group.stop(victim);
        if (writes % 2 == 0) {
          group.wipe(victim);
        }
        group.start(victim);
      }
      group.assertAllHoldAcknowledged();
    }
  }

  @Test
  void oneFullFolderAmongFourEmptyOnesKeepsTheData() throws IOException {
    try (TestGroup group = new TestGroup(root, 5).startAll()) {
      group.write(10);
      group.assertAllHoldAcknowledged();
      group.stopAll();
      group.wipe(group.allBut(List.of("d")));
      group.startAll().assertAllHoldAcknowledged();
    }
  }

  @Test
  void aFolderOfAnotherClusterIsNeitherFollowedNorOverwritten() throws Exception {
    try (TestGroup group = new TestGroup(root, 3).startAll()) {
      group.write(100);
      group.assertAllHoldAcknowledged();
      group.stopAll();
      group.backUp(List.of("c"));
      group.wipe(group.names);
      group.acknowledged.clear();
      group.startAll().write(5);
      group.stopAll();
      group.restore(List.of("c"));

      group.start(group.names);
      group.assertNobodyServes();
      assertThat(group.node("a").status().getWaitingFor())
          .contains("Another cluster's folder is in use on c");
      try (View.Snapshot foreign = group.node("c").member.readLocal()) {
        assertThat(TestNode.commands(foreign)).hasSize(100);
      }

      group.stop(List.of("c"));
      group.wipe(List.of("c"));
      group.startAll().assertAllHoldAcknowledged();
    }
  }
}
