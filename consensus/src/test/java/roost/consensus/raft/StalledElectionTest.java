package roost.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.lang.reflect.Method;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.junit.jupiter.api.Test;

/** Ratis can't be held up at these steps of an election, so the test takes them for it, late. */
class StalledElectionTest extends LoneMember {
  private final CompletableFuture<Throwable> failure = new CompletableFuture<>();

  @Test
  void aCandidateDoesNotTakeOfficeInATermThatItHasNotWon() throws Exception {
    ratis = startRatis();
    ratis.skipTerms(1);
    TermIndex end = ratis.lastEntry();
    RaftServer.Division server = (RaftServer.Division) ratis.voteLock();

    synchronized (ratis.voteLock()) {
      if (server.getInfo().isFollower()) {
        var _ = call(server, "changeToCandidate", false);
      }
      var _ = catchThrowable(() -> call(server, "changeToLeader"));

      // A real node has halted by now, so it never lets go of the lock.
      assertThat(ratis.lastEntry()).isEqualTo(end);
      assertThat(failure.getNow(null)).hasMessageContaining("has not won");
    }
  }

  @Test
  void aLeaderLogsNothingInATermThatAnEarlierElectionOpens() throws Exception {
    standing.admit();
    ratis = startRatis();
    assertThat(leadsWithin(Duration.ofSeconds(30))).isTrue();
    TermIndex end = ratis.lastEntry();

    synchronized (ratis.voteLock()) {
      var _ = call(call(ratis.voteLock(), "getState"), "updateCurrentTerm", end.getTerm() + 1);
      var _ = ratis.submit(Replica.entry(new byte[1]));
      assertThat(ratis.lastEntry()).isEqualTo(end);
    }
  }

  @Override
  public void failed(Throwable cause) {
    failure.complete(cause);
  }

  private static Object call(Object target, String name, Object... arguments)
      throws ReflectiveOperationException {
    Method method =
        Arrays.stream(target.getClass().getDeclaredMethods())
            .filter(each -> each.getName().equals(name))
            .findAny()
            .orElseThrow();
    method.setAccessible(true);
    return method.invoke(target, arguments);
  }
}
