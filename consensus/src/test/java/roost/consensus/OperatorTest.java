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
import org.junit.jupiter.params.provider.ValueSource;
import roost.consensus.raft.Divergence;
import roost.wire.Census;
import roost.wire.RoostException;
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
  void aMemberThatWasAheadOfARecoveryGivesUpItsHistory(int writes) throws IOException {
    try (TestGroup group = new TestGroup(root, 3).startAll()) {
      List<String> restored = List.of("a", "b");
      group.write(10);
      group.stopAll();
      group.backUp(restored);
      group.startAll().write(50);
      group.assertAllHoldAcknowledged();
      group.stopAll();
      group.restore(restored);
      group.acknowledged.subList(10, 60).clear();

      group.start(restored);
      assertThat(recover(group, "b").getAbsentList()).containsExactly("c");
      group.leader().propose("new history").join();
      group.acknowledged.add("new history");
      group.write(writes);
      group.startAll().assertAllHoldAcknowledged();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aMemberThatIsContradictedWithoutARecoveryStopsAndKeepsItsHistory(boolean inALaterTerm)
      throws IOException {
    try (TestGroup group = new TestGroup(root, 3).startAll()) {
      List<String> ahead = List.of("c");
      group.write(10);
      group.assertAllHoldAcknowledged();
      group.stopAll();
      group.backUp(group.names);
      group.startAll().write(50);
      group.assertAllHoldAcknowledged();
      long lostTerm = lastTerm(group);
      group.stopAll();
      Path newer = Files.move(group.folder("c"), root.resolve("newer"));
      group.restore(group.names);
      while (lastTerm(group.startAll()) <= lostTerm && inALaterTerm) {
        group.stopAll();
      }
      group.write(100);
      group.stop(ahead);
      group.wipe(ahead);
      Files.move(newer, group.folder("c"));

      group.start(ahead);

      assertThat(group.node("c").failure)
          .succeedsWithin(Duration.ofSeconds(60), THROWABLE)
          .isInstanceOf(Divergence.class)
          .hasMessageContaining("its folder keeps them");
      try (View.Snapshot kept = group.node("c").member.readLocal()) {
        assertThat(TestNode.commands(kept)).isEqualTo(group.acknowledged.subList(0, 60));
      }
    }
  }

  @Test
  void ofRecoveriesThatShareNoFolderTheLastGoesOn() throws IOException {
    try (TestGroup group = new TestGroup(root, 5).startAll()) {
      group.write(10);
      group.assertAllHoldAcknowledged();
      group.stopAll();
      long lastTerm = 0;
      for (String survivor : List.of("a", "b", "c")) {
        group.stopAll();
        group.wipe(List.of("d", "e"));
        group.start(List.of(survivor, "d", "e"));
        recover(group, survivor);
        assertThat(lastTerm(group)).isGreaterThan(lastTerm);
        lastTerm = lastTerm(group);
      }
      group.write(10);
      group.stopAll();

      group.startAll().assertAllHoldAcknowledged();
    }
  }

  private static long lastTerm(TestGroup group) {
    return group.leader().status().getLastEntry().getTerm();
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
