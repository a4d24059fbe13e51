package roost.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.InstanceOfAssertFactories.THROWABLE;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import roost.consensus.raft.Divergence;
import roost.folders.Trees;
import roost.wire.RoostException;
import roost.wire.members.Census;
import roost.wire.methods.MemberMethods;
import roost.wire.proto.Empty;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.RecoverReply;
import roost.wire.proto.ReplaceRequest;
import roost.wire.rpc.Rpc;

/** Recovery and replacement. */
class OperatorTest {
  @TempDir Path root;

  private static RecoverReply recover(TestGroup group, String via) throws RoostException {
    return group.call(via, MemberMethods.RECOVER, Empty.getDefaultInstance());
  }

  @Test
  void recoveryNeedsAMajorityAndGoesOnFromItsBestLog() throws IOException {
    try (TestGroup group = new TestGroup(root, 5).startAll()) {
      group.write(10);
      group.assertAllHoldAcknowledged();
      assertThat(recover(group, "e").getAbsentList()).isEmpty();
      group.stopAll();
      group.wipe(List.of("a", "b"));
      group.start(List.of("a", "c"));
      TestGroup.assertRefused(() -> recover(group, "a"), ErrorCode.UNAVAILABLE);

      group.start(List.of("b"));
      RecoverReply reply = recover(group, "a");
      assertThat(reply.getLeader()).isEqualTo("c");
      assertThat(reply.getAbsentList()).containsExactly("d", "e");
      group.write(10);
      group.startAll().assertAllHoldAcknowledged();
    }
  }

  @ParameterizedTest(name = "{0} writes after the recovery")
  @ValueSource(ints = {1, 200})
  void aMemberThatWasAheadOfARecoverySetsItsHistoryAside(int writes) throws IOException {
    try (TestGroup group = new TestGroup(root, 3).startAll()) {
      List<String> restored = List.of("a", "b");
      group.write(10);
      group.stopAll();
      group.backUp(restored);
      group.startAll().write(50);
      group.assertAllHoldAcknowledged();
      group.stopAll();
      group.restore(restored);
      List<String> givenUp = List.copyOf(group.acknowledged);
      group.acknowledged.subList(10, 60).clear();

      group.start(restored);
      assertThat(recover(group, "b").getAbsentList()).containsExactly("c");
      group.leader().propose("new history").join();
      group.acknowledged.add("new history");
      group.write(writes);

      group.startAll().assertAllHoldAcknowledged();

      group.stopAll();
      List<Path> kept = Trees.list(group.folder("c").resolve("set-aside"));
      assertThat(kept).hasSize(1);
      Path history = Files.move(kept.getFirst(), root.resolve("kept"));
      group.wipe(group.names);
      Files.move(history, group.folder("c"));
      assertThat(group.startAll().read(group.node("a"))).isEqualTo(givenUp);
    }
  }

  @ParameterizedTest(name = "{0} lost starts, {1} new ones")
  @CsvSource({"1, 1", "1, 3", "4, 1"})
  void aMemberOfAnotherHistoryStopsAndKeepsItWhileTheOthersGoOn(int lostStarts, int newStarts)
      throws IOException {
    try (TestGroup group = new TestGroup(root, 3).startAll()) {
      List<String> lost = forkWithCOnTheLostSide(group, lostStarts, newStarts);
      group.start(List.of("c"));

      assertThat(group.node("c").failure)
          .succeedsWithin(Duration.ofSeconds(60), THROWABLE)
          .isInstanceOf(Divergence.class)
          .hasMessageContaining("its folder keeps them");
      assertThat(group.node("c").status().getVoter()).isFalse();
      group.stop(List.of("c"));
      group.write(1);
      group.assertAllHoldAcknowledged();

      group.stopAll();
      group.wipe(List.of("a", "b"));
      assertThat(group.startAll().read(group.node("a"))).isEqualTo(lost);
    }
  }

  @Test
  void aFullStartPicksNeitherOfTwoHistories() throws Exception {
    try (TestGroup group = new TestGroup(root, 3).startAll()) {
      forkWithCOnTheLostSide(group, 1, 1);
      group.stopAll();
      assertTheOperatorMustGiveUp(group, "c");
    }
  }

  @ParameterizedTest(name = "the operator gives up that of {0}")
  @ValueSource(strings = {"a", "b"})
  void aFullStartPicksNeitherOfTwoRecoveriesThatShareNoFolder(String givenUp) throws Exception {
    try (TestGroup group = new TestGroup(root, 3).startAll()) {
      group.write(10);
      group.assertAllHoldAcknowledged();
      for (String survivor : List.of("a", "b")) {
        group.stopAll();
        group.wipe(List.of("c"));
        group.start(List.of(survivor, "c"));
        recover(group, survivor);
        group.leader().propose("after " + survivor).join();
      }
      group.stopAll();
      group.wipe(List.of("c"));
      group.acknowledged.add(givenUp.equals("a") ? "after b" : "after a");
      assertTheOperatorMustGiveUp(group, givenUp);
    }
  }

  private static void assertTheOperatorMustGiveUp(TestGroup group, String name) throws IOException {
    group.start(group.names);
    for (String each : group.names) {
      group.awaitTrue(
          "a hint", () -> group.node(each).status().getWaitingFor().contains("choose a history"));
    }
    TestGroup.assertRefused(() -> recover(group, "a"), ErrorCode.INVALID);
    group.stop(List.of(name));
    group.wipe(List.of(name));
    group.startAll().assertAllHoldAcknowledged();
  }

  /** Leaves c stopped, and the others running. Returns the writes of c's history. */
  private List<String> forkWithCOnTheLostSide(TestGroup group, int lostStarts, int newStarts)
      throws IOException {
    group.write(10);
    group.assertAllHoldAcknowledged();
    group.stopAll();
    group.backUp(group.names);
    start(group, lostStarts);
    group.write(50);
    group.assertAllHoldAcknowledged();
    List<String> lost = List.copyOf(group.acknowledged);
    group.stopAll();
    Path newer = Files.move(group.folder("c"), root.resolve("newer"));

    group.restore(group.names);
    group.acknowledged.subList(10, 60).clear();
    start(group, newStarts);
    group.leader().propose("new history").join();
    group.acknowledged.add("new history");
    group.write(100);
    group.stop(List.of("c"));
    group.leader();
    group.wipe(List.of("c"));
    Files.move(newer, group.folder("c"));
    return lost;
  }

  private static void start(TestGroup group, int times) throws IOException {
    for (int i = 0; i < times; i++) {
      group.stopAll();
      group.startAll();
    }
  }

  @Test
  void aLostMemberIsReplacedByOneAtANewAddress() throws IOException {
    try (TestGroup group = new TestGroup(root, 3)) {
      SortedMap<String, String> addresses = group.startAtSharedAddresses();
      group.write(10);
      String leader = group.leader().name;
      String lost = group.followers().getFirst();
      String moved = group.relay("moved", lost).address();
      ReplaceRequest request = ReplaceRequest.newBuilder().setName(lost).setAddress(moved).build();
      for (ReplaceRequest refused :
          List.of(
              request,
              request.toBuilder().setName("z").build(),
              request.toBuilder().setAddress("no port").build(),
              request.toBuilder().setAddress(addresses.get(leader)).build())) {
        TestGroup.assertRefused(
            () -> group.call(leader, MemberMethods.REPLACE, refused), ErrorCode.INVALID);
      }

      group.isolate("to " + lost);
      group.stop(List.of(lost));
      group.wipe(List.of(lost));
      SortedMap<String, String> newAddresses = new TreeMap<>(addresses);
      newAddresses.put(lost, moved);
      group.start(lost, newAddresses);
      group.awaitTrue(
          "a hint", () -> group.node(lost).status().getWaitingFor().contains("roost meta replace"));
      group.call(leader, MemberMethods.REPLACE, request);
      group.assertAllHoldAcknowledged();

      // An old client file finds it too.
      try (Rpc rpc = new Rpc(TestNode.SECURITY)) {
        Census census = Census.take(addresses, rpc);
        assertThat(census.addresses()).isEqualTo(newAddresses);
        assertThat(census.members()).containsOnlyKeys(group.names);
        assertThat(census.unanswered()).isEmpty();
      }

      // The others keep their old member list, across a restart too.
      group.stop(List.of(leader));
      group.write(10);
      group.start(leader, addresses);
      group.assertAllHoldAcknowledged();
    }
  }
}
