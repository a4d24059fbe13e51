package roost.consensus;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import roost.consensus.raft.Limits;
import roost.wire.methods.MemberMethods;
import roost.wire.proto.Empty;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.RecoverReply;

/** Recoveries in which a must fill the empty b before it can commit, while c is away. */
class SlowRecoveryTest {
  private static final int STATE_BYTES = 12 << 20;
  private static final int FILLING_SECONDS = 24;

  @TempDir Path root;

  @ParameterizedTest(name = "by a snapshot: {0}")
  @ValueSource(booleans = {false, true})
  void aRecoveryIsFollowedToItsEndHoweverLongTheFillingTakes(boolean bySnapshot)
      throws IOException {
    Limits limits = bySnapshot ? new Limits(256 << 10, 512 << 10) : Limits.DEFAULT;
    try (TestGroup group = new TestGroup(root, 3, limits).startAll()) {
      loseAllButA(group);
      group.relay("a", "b").slowDown(STATE_BYTES / FILLING_SECONDS);
      group.node("b").reloading = Duration.ofSeconds(3);

      CompletableFuture<RecoverReply> first = recoverVia(group, "b");
      long term = termOfFirstEntry(group);
      CompletableFuture<RecoverReply> second = recoverVia(group, "b");

      RecoverReply recovered = RecoverReply.newBuilder().setLeader("a").addAbsent("c").build();
      assertThat(first).succeedsWithin(Duration.ofSeconds(90)).isEqualTo(recovered);
      assertThat(second).succeedsWithin(Duration.ofSeconds(10)).isEqualTo(recovered);
      assertThat(group.node("a").status().getLastEntry().getTerm()).isEqualTo(term);
      group.assertAllHoldAcknowledged();
    }
  }

  @Test
  void aRecoveryThatIsBrokenOffAfterItsBallotHasAnUnknownOutcome() throws IOException {
    try (TestGroup group = new TestGroup(root, 3).startAll()) {
      loseAllButA(group);
      group.relay("a", "b").slowDown(STATE_BYTES / FILLING_SECONDS);
      Thread.startVirtualThread(
          () -> {
            var _ = termOfFirstEntry(group);
            group.isolate("b");
          });

      TestGroup.assertRefused(
          () -> group.call("a", MemberMethods.RECOVER, Empty.getDefaultInstance()),
          ErrorCode.OUTCOME_UNKNOWN);
    }
  }

  /** Here b has the best log. Once a has the same, it is a that must stand. */
  @Test
  void aRecoveryOutlastsALeaderThatFallsBeforeTheOthersCanVote() throws IOException {
    try (TestGroup group = new TestGroup(root, 3).startAll()) {
      group.write(3);
      group.assertAllHoldAcknowledged();
      group.stopAll();
      group.wipe(List.of("a"));
      group.relay("a", "b").setCut(true);
      group.start(List.of("a", "b"));

      CompletableFuture<RecoverReply> recovery = recoverVia(group, "b");
      group.awaitTrue("b to serve", () -> group.node("b").status().getLeader());
      group.relay("b", "a").setCut(true);
      group.awaitTrue("b to fall", () -> group.node("b").status().getFollows().isEmpty());
      group.relay("a", "b").setCut(false);
      group.relay("b", "a").setCut(false);

      assertThat(recovery.join().getAbsentList()).containsExactly("c");
      group.assertAllHoldAcknowledged();
    }
  }

  private static void loseAllButA(TestGroup group) throws IOException {
    Random random = new Random(1);
    byte[] noise = new byte[STATE_BYTES / 100 / 2];
    for (int i = 0; i < 100; i++) {
      random.nextBytes(noise);
      String command = HexFormat.of().formatHex(noise);
      group.leader().member.propose(command.getBytes(UTF_8)).join();
      group.acknowledged.add(command);
    }
    group.assertAllHoldAcknowledged();
    group.stopAll();
    group.wipe(List.of("b"));
    group.start(List.of("a", "b"));
  }

  /** Waits for the recovery's first entry, which is known by the terms that it has skipped. */
  private static long termOfFirstEntry(TestGroup group) {
    group.awaitTrue("an entry", () -> group.node("a").status().getLastEntry().getTerm() > 1000);
    return group.node("a").status().getLastEntry().getTerm();
  }

  private static CompletableFuture<RecoverReply> recoverVia(TestGroup group, String via) {
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            return group.call(via, MemberMethods.RECOVER, Empty.getDefaultInstance());
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        },
        Thread::startVirtualThread);
  }
}
