package roost.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import roost.consensus.admission.History;
import roost.wire.methods.MemberMethods;
import roost.wire.proto.Empty;
import roost.wire.proto.MemberStatus;
import roost.wire.proto.RecoverReply;

/** Starts of four members, on folders in which release 3ae707c4 has left a panel of notaries. */
class ColdStartTest {
  private TestGroup group;
  private TestNotaries notaries;
  private List<String> three;
  private List<String> lagging;

  @BeforeEach
  void start(@TempDir Path root) throws IOException {
    notaries = new TestNotaries();
    group = new TestGroup(root, 5).startAll();
    group.write(100);
    group.assertAllHoldAcknowledged();
    group.stopAll();
    notaries.sitFor(group);
    three = group.names.subList(0, 3);
    lagging = group.allBut(three);
  }

  @AfterEach
  void stop() throws IOException {
    group.close();
    notaries.close();
  }

  @Test
  void fourWaitForWhatOnlyTheFifthHasAfterADismissal() throws IOException {
    // They know of nothing that the lagging two lack.
    group.start(lagging);
    MemberStatus old = group.node(lagging.getFirst()).status();
    notaries.names.forEach(
        name -> notaries.kept.put(name, History.of(old.getLineage()).attest(old.getLastEntry())));
    group.stopAll();
    notaries.down.addAll(notaries.names);
    assertThat(recoverThree().getDismissedList()).isNotEmpty();
    group.write(10);
    group.stopAll();
    group.wipe(three.subList(1, 3));
    notaries.down.clear();

    List<String> four = group.allBut(three.subList(0, 1));
    group.start(four);

    for (String name : four) {
      awaitAdvice(name, "a to start");
      assertThat(group.node(name).member.notLeader().failure().getNeedsOperator()).isTrue();
    }
    group.startAll().assertAllHoldAcknowledged();
  }

  @Test
  void threeKeepThePanelUpToDateUntilItHasRetired() throws IOException {
    assertThat(recoverThree().getDismissedList()).isEmpty();
    notaries.awaitRetirement(group);

    assertThat(notaries.kept).hasSizeGreaterThanOrEqualTo(2);
  }

  @Test
  void threeWithoutTheirNotariesApplyNothingUntilAFourthHasIt() throws Exception {
    notaries.down.addAll(List.of("w1", "w2", "w3"));
    // The other two still vote, since that takes no large packet.
    List<Relay> narrow = List.of(group.relay("a", "d"), group.relay("a", "e"));
    narrow.forEach(Relay::loseLargePackets);
    group.wipe(lagging);
    group.start(group.names);
    TestNode leader = group.node("a");

    awaitAdvice("a", "a fourth metadata node, or the workers w1, w2, w3.");
    // Time for a commit that must not come.
    Thread.sleep(Duration.ofSeconds(1));

    for (String name : three) {
      MemberStatus status = group.node(name).status();
      assertThat(status.getAppliedIndex()).isLessThan(status.getLastEntry().getIndex());
    }
    assertThat(leader.propose("refused")).isCompletedExceptionally();
    narrow.forEach(Relay::passLargePackets);
    group.assertAllHoldAcknowledged();
  }

  @Test
  void afterThatThreeNeedNoWorker() throws IOException {
    notaries.down.addAll(notaries.names);
    notaries.awaitRetirement(group.startAll());

    group.stop(group.followers().subList(0, 2));

    group.write(10);
    group.assertAllHoldAcknowledged();

    CompletableFuture<Long> onMajority = new CompletableFuture<>();
    long before = group.leader().status().getLastEntry().getIndex();
    group.leader().member.propose(new byte[1], onMajority::complete).join();
    assertThat(onMajority).succeedsWithin(Duration.ofMinutes(1)).isEqualTo(before + 1);
  }

  private RecoverReply recoverThree() throws IOException {
    group.start(three);
    three.forEach(name -> awaitAdvice(name, "d, e to start"));
    RecoverReply reply =
        group.call(three.getFirst(), MemberMethods.RECOVER, Empty.getDefaultInstance());
    group.awaitCaughtUp();
    return reply;
  }

  private void awaitAdvice(String name, String cause) {
    group.awaitTrue(
        name + " to name the command",
        () -> {
          MemberStatus status = group.node(name).status();
          return status.getNeedsOperator()
              && status.getWaitingFor().startsWith(cause)
              && status.getWaitingFor().endsWith("`roost meta recover`");
        });
  }
}
