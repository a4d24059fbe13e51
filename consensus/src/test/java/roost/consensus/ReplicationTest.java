package roost.consensus;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.apache.ratis.util.IOUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import roost.wire.RoostException;
import roost.wire.proto.ErrorCode;

class ReplicationTest {
  @TempDir Path root;

  @Test
  void everyMemberReadsWhatWasJustAcknowledged() throws IOException {
    try (TestGroup group = new TestGroup(root, 5).startAll()) {
      for (String name : group.names) {
        group.write(20);
        assertThat(group.read(group.node(name))).isEqualTo(group.acknowledged);
      }
      assertThat(group.leader().propose("abc").join()).asString(UTF_8).isEqualTo("took 3");
    }
  }

  @Test
  void aFollowerRefusesAProposalAndNamesTheLeader() throws IOException {
    try (TestGroup group = new TestGroup(root, 3).startAll()) {
      TestNode follower = group.node(group.followers().getFirst());
      String leader = group.relay(follower.name, group.leader().name).address();
      assertThatThrownBy(() -> follower.propose("x").join())
          .cause()
          .isInstanceOfSatisfying(
              RoostException.class,
              e -> {
                assertThat(e.code()).isEqualTo(ErrorCode.NOT_LEADER);
                assertThat(e.failure().getLeader()).isEqualTo(leader);
              });
    }
  }

  @Test
  void writesSurviveARestartOfAll() throws IOException {
    try (TestGroup group = new TestGroup(root, 5).startAll()) {
      group.write(100);
      group.stopAll();
      group.startAll().write(10);
      group.assertAllHoldAcknowledged();
    }
  }

  @Test
  void theGroupOutlivesTwoLeaders() throws IOException {
    try (TestGroup group = new TestGroup(root, 5).startAll()) {
      for (int i = 0; i < 2; i++) {
        group.write(50);
        group.stop(List.of(group.leader().name));
      }
      group.write(50);
      group.assertAllHoldAcknowledged();
      group.startAll().assertAllHoldAcknowledged();
    }
  }

  @Test
  void aLeaderThatIsCutOffServesNoStaleReadAndStepsDown() throws IOException {
    try (TestGroup group = new TestGroup(root, 5).startAll()) {
      group.write(10);
      TestNode old = group.leader();
      assertThat(old.readLatest()).isEqualTo(group.acknowledged);
      group.isolate(old.name);
      CompletableFuture<byte[]> stranded = old.propose("stranded");

      TestGroup.assertRefused(old::readLatest, ErrorCode.NOT_LEADER);
      group.write(10);
      TestGroup.assertRefused(
          () -> IOUtils.getFromFuture(stranded, () -> "stranded"), ErrorCode.OUTCOME_UNKNOWN);
      group.awaitTrue(
          "the old leader to follow", () -> old.roles.equals(List.of("lead", "follow")));

      group.heal();
      group.assertAllHoldAcknowledged();
    }
  }

  @Test
  void theLargestCommandIsReplicatedAndALargerOneRefused() throws IOException {
    try (TestGroup group = new TestGroup(root, 3).startAll()) {
      int largest = 32 << 20;
      assertThat(group.leader().member.propose(new byte[largest]).join())
          .asString(UTF_8)
          .isEqualTo("took " + largest);
      CompletableFuture<byte[]> larger = group.leader().member.propose(new byte[largest + 1]);
      TestGroup.assertRefused(
          () -> IOUtils.getFromFuture(larger, () -> "larger"), ErrorCode.INVALID);
      group.stopAll();
      group.startAll();
      assertThat(group.read(group.node("c")).stream().map(String::length)).containsExactly(largest);
    }
  }

  @Test
  void anEntryThatTakesLongerThanAnElectionTimeoutDeposesNobody() throws IOException {
    try (TestGroup group = new TestGroup(root, 3).startAll()) {
      TestNode leader = group.leader();
      for (String follower : group.followers()) {
        group.relay(leader.name, follower).slowDown(250_000);
      }
      assertThat(leader.member.propose(new byte[1_000_000]).join())
          .asString(UTF_8)
          .isEqualTo("took 1000000");
      assertThat(leader.roles).containsExactly("lead");
    }
  }

  @Test
  void moreProposalsThanFitInFlightApplyInOrder() throws IOException {
    try (TestGroup group = new TestGroup(root, 3).startAll()) {
      group.write(10_000);
      group.assertAllHoldAcknowledged();
    }
  }

  @Test
  @Timeout(value = 90, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aFailureToApplyIsReportedAndHoldsUpNoStop() throws IOException {
    try (TestGroup group = new TestGroup(root, 1).startAll()) {
      TestNode node = group.leader();
      // So that the stop comes before Ratis has seen the failure.
      var _ = node.failure.thenRun(() -> LockSupport.parkNanos(Duration.ofSeconds(2).toNanos()));
      var _ = node.propose("fail");
      group.awaitTrue("the failure", node.failure::isDone);
      assertThat(node.failure.join()).hasRootCauseMessage("told to fail");
    }
  }

  @Test
  void aGroupOfOneWorks() throws IOException {
    try (TestGroup group = new TestGroup(root, 1).startAll()) {
      group.write(10);
      group.stopAll();
      group.startAll().assertAllHoldAcknowledged();
    }
  }
}
