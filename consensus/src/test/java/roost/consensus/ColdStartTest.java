package roost.consensus;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import roost.consensus.raft.Divergence;
import roost.wire.methods.MemberMethods;
import roost.wire.proto.Attestation;
import roost.wire.proto.Empty;
import roost.wire.proto.MemberStatus;
import roost.wire.proto.RecoverReply;

/** Starts of four members, which may or may not lack what the fifth has. */
class ColdStartTest {
  private TestGroup group;
  private TestNotaries notaries;
  private Map<String, Attestation> attestedAtBackup;
  private List<String> leader;
  private List<String> lagging;
  private List<String> current;

  @BeforeEach
  void start(@TempDir Path root) throws IOException {
    notaries = new TestNotaries();
    group = new TestGroup(root, 5).startAll();
    group.write(10);
    notaries.sitFor(group);
    group.stopAll();
    group.backUp(group.names);
    attestedAtBackup = Map.copyOf(notaries.kept);
    group.startAll();
    leader = List.of(group.leader().name);
    lagging = group.allBut(leader).subList(0, 2);
    current = group.allBut(leader).subList(2, 4);
  }

  @AfterEach
  void stop() throws IOException {
    group.close();
    notaries.close();
  }

  @Test
  void fourGoOnWithWhatOnlyOneOfThemHasAndTheFifthRejoins() throws IOException {
    writeOnThreeAndStop();
    group.restore(current.subList(0, 1));
    notaries.down.add("w1");

    group.start(group.allBut(leader));

    group.assertAllHoldAcknowledged();
    assertThat(group.leader().member.lastRecovery()).isZero();
    group.write(10);
    group.startAll().assertAllHoldAcknowledged();
  }

  @Test
  void fourWaitIfOnlyTheFifthHasTheLastWrites() throws IOException {
    notaries.down.addAll(List.of("w3", "w4"));
    writeOnThreeAndStop();
    group.restore(current);
    notaries.down.clear();
    notaries.down.add("w1");

    group.start(group.allBut(leader));

    for (String name : group.allBut(leader)) {
      awaitAdvice(name, "Worker w2 knows of changes");
      assertThat(group.node(name).member.notLeader().failure().getNeedsOperator()).isTrue();
    }
    group.startAll().assertAllHoldAcknowledged();
  }

  @Test
  void aMemberKeepsWhatAStartOverlookedAfterTooManyFaults() throws IOException {
    writeOnThreeAndStop();
    group.restore(group.allBut(leader));
    notaries.kept.putAll(attestedAtBackup);
    group.start(group.allBut(leader));
    group.awaitCaughtUp();

    group.start(leader);

    TestNode returned = group.node(leader.getFirst());
    assertThat(returned.failure)
        .succeedsWithin(Duration.ofMinutes(1))
        .isInstanceOf(Divergence.class);
    try (View.Snapshot state = returned.member.readLocal()) {
      assertThat(TestNode.commands(state)).isEqualTo(group.acknowledged);
    }
  }

  @Test
  void threeWithoutTheirNotariesShowNothingUntilAFourthHasIt() throws IOException {
    CompletableFuture<byte[]> proposal = proposeWithoutNotaries();

    for (String name : group.allBut(lagging)) {
      try (View.Snapshot state = group.node(name).member.readLocal()) {
        assertThat(TestNode.commands(state)).doesNotContain("held back");
      }
    }
    assertThat(proposal.state()).isNotEqualTo(Future.State.SUCCESS);
    group.wipe(lagging);
    group.start(lagging.subList(0, 1));
    group.assertAllHoldAcknowledged();
  }

  @Test
  void anOperatorLetsThreeGoOnWithoutTheirNotaries() throws IOException {
    var _ = proposeWithoutNotaries();

    RecoverReply reply =
        group.call(leader.getFirst(), MemberMethods.RECOVER, Empty.getDefaultInstance());
    assertThat(reply.getDismissedList()).contains("w1", "w2", "w3");

    group.write(10);
    group.assertAllHoldAcknowledged();
  }

  private CompletableFuture<byte[]> proposeWithoutNotaries() {
    group.stop(lagging);
    leader = List.of(group.leader().name);
    notaries.down.addAll(List.of("w1", "w2", "w3"));
    CompletableFuture<Long> onMajority = new CompletableFuture<>();
    long before = group.leader().status().getLastEntry().getIndex();
    CompletableFuture<byte[]> proposal =
        group.leader().member.propose("held back".getBytes(UTF_8), onMajority::complete);
    group.acknowledged.add("held back");
    awaitAdvice(leader.getFirst(), "the workers w1, w2, w3");
    assertThat(onMajority).succeedsWithin(Duration.ofMinutes(1)).isEqualTo(before + 1);
    assertThat(group.node(leader.getFirst()).propose("refused")).isCompletedExceptionally();
    return proposal;
  }

  private void writeOnThreeAndStop() {
    group.stop(lagging);
    group.write(10);
    group.assertAllHoldAcknowledged();
    group.stopAll();
  }

  private void awaitAdvice(String name, String cause) {
    group.awaitTrue(
        name + " to name the command",
        () -> {
          MemberStatus status = group.node(name).status();
          return status.getNeedsOperator()
              && status.getWaitingFor().contains(cause)
              && status.getWaitingFor().contains("`roost meta recover`");
        });
  }
}
