package roost.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import roost.wire.proto.ErrorCode;

/** Followers that log every entry, and apply none. */
class LaggingFollowerTest {
  /** A read's patience with the log, and a load's with the followers, is two seconds. */
  private static final Duration WAITED = Duration.ofMillis(1500);

  @TempDir Path root;

  @Test
  void theyPassReadsOnAtOnceHoldLoadsBackIfMostLagAndLeaveTheLeadToAnother() throws Exception {
    try (TestGroup group = new TestGroup(root, 5).startAll()) {
      group.write(1);
      group.assertAllHoldAcknowledged();
      TestNode leader = group.leader();
      List<TestNode> followers = group.followers().stream().map(group::node).toList();
      try {
        fallBehind(group, followers.subList(0, 2));
        assertThat(timeOf(leader.member::awaitFollowers)).isLessThan(WAITED);
        TestNode slow = followers.getFirst();
        assertThat(timeOf(() -> TestGroup.assertRefused(slow::readLatest, ErrorCode.NOT_LEADER)))
            .isLessThan(WAITED);

        fallBehind(group, followers.subList(2, 3));
        assertThat(timeOf(leader.member::awaitFollowers)).isGreaterThan(WAITED);

        group.isolate(leader.name);
        group.awaitTrue("a new leader", () -> followers.getLast().roles.contains("lead"));
      } finally {
        followers.forEach(follower -> follower.applying.release());
      }
      group.heal();
      group.assertAllHoldAcknowledged();
    }
  }

  private static void fallBehind(TestGroup group, List<TestNode> followers)
      throws InterruptedException {
    followers.forEach(follower -> follower.applying.acquireUninterruptibly());
    group.write(3);
    Thread.sleep(Duration.ofSeconds(2));
  }

  private interface Step {
    void run() throws IOException, InterruptedException;
  }

  private static Duration timeOf(Step step) throws IOException, InterruptedException {
    long start = System.nanoTime();
    step.run();
    return Duration.ofNanos(System.nanoTime() - start);
  }
}
