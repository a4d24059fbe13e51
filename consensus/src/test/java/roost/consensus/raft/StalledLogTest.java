package roost.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.TermIndexProto;
import org.junit.jupiter.api.Test;

class StalledLogTest extends LoneMember {
  private static final Duration SILENCE = Duration.ofSeconds(2);

  @Test
  void entriesThatReplaceLongerOnesAreNotAcknowledgedBeforeTheyAreOnDisk() throws Exception {
    stallWhileTruncating();

    assertThatThrownBy(() -> ratis.append(entries(1, 2))).hasMessageContaining("still syncing");

    diskMoves.complete(true);
    while (!accepts(ratis, entries(1, 2))) {
      Thread.sleep(10);
    }
    assertThat(ratis.log().getFlushIndex()).isEqualTo(1);
  }

  @Test
  void aMemberWhoseFlushIndexIsStaleIsNotElectedUntilItsDiskMoves() throws Exception {
    stallWhileTruncating();
    standing.admit();
    assertThat(ratis.log().getFlushIndex()).as("the stale index").isEqualTo(9);

    Thread.sleep(SILENCE);
    // A rival's request ends the wait for the last leader, which the pending append prolongs.
    assertThat(ratis.vote(hopelessCandidacy(3)).getServerReply().getSuccess()).isFalse();
    assertThat(leadsWithin(Duration.ofSeconds(6))).isFalse();

    diskMoves.complete(true);
    assertThat(leadsWithin(Duration.ofSeconds(30))).isTrue();
    assertThat(ratis.log().getFlushIndex()).isLessThan(ratis.log().getNextIndex());
  }

  @Test
  void aLeaderWhoseDiskStallsCommitsNothingAndStepsDown() throws Exception {
    diskMoves = new CompletableFuture<>();
    ratis = startRatis();
    standing.admit();
    while (!ratis.role().leader().equals(NAME)) {
      Thread.sleep(20);
    }
    // With this much patience for the others, only the disk can be the reason.
    Duration patience = Duration.ofMinutes(5);
    while (!ratis.stepDownIfStuck(patience)) {
      assertThat(ratis.log().getLastCommittedIndex()).isLessThan(10);
      Thread.sleep(100);
    }
    assertThat(ratis.role().leader()).isEmpty();

    diskMoves.complete(true);
    assertThat(leadsWithin(Duration.ofSeconds(30))).isTrue();
    assertThat(ratis.stepDownIfStuck(patience)).isFalse();
  }

  @Test
  void aLeaderWhoseDiskStallsDoesNotStayToFeedAStraggler() throws Exception {
    ratis = startRatis();
    standing.admit();
    assertThat(leadsWithin(Duration.ofSeconds(30))).isTrue();
    AtomicInteger batchesToStraggler = new AtomicInteger();
    beforeAppend =
        request -> {
          if (request.getEntriesCount() > 0
              && request.getServerRequest().getReplyId().toStringUtf8().equals("c")) {
            batchesToStraggler.incrementAndGet();
            LockSupport.parkNanos(Duration.ofSeconds(3).toNanos());
          }
        };

    diskMoves = new CompletableFuture<>();
    int batches = 12;
    for (int i = 0; i < batches; i++) {
      var _ = ratis.submit(Replica.entry(new byte[2 << 20]));
    }
    while (!ratis.stepDownIfStuck(Duration.ofMinutes(5))) {
      assertThat(batchesToStraggler).hasValueLessThan(batches);
      Thread.sleep(100);
    }

    assertThat(ratis.role().leader()).isEmpty();
  }

  /** A new leader replaces all entries but the first, and the disk hangs before they are gone. */
  private void stallWhileTruncating() throws IOException, InterruptedException {
    diskMoves = new CompletableFuture<>();
    ratis = startRatis();
    giveUpWaitingFor(ratis, entries(1, 2));
  }

  private static RequestVoteRequestProto hopelessCandidacy(long term) {
    return RequestVoteRequestProto.newBuilder()
        .setServerRequest(from("c"))
        .setCandidateTerm(term)
        .setCandidateLastEntry(TermIndexProto.newBuilder().setTerm(1))
        .build();
  }

  /** An interrupt stands in for the timeout. */
  private static void giveUpWaitingFor(Ratis ratis, AppendEntriesRequestProto request)
      throws InterruptedException {
    CompletableFuture<IOException> failure = new CompletableFuture<>();
    Thread caller =
        Thread.ofPlatform()
            .start(
                () -> {
                  try {
                    ratis.append(request);
                  } catch (IOException e) {
                    failure.complete(e);
                  }
                });
    while (ratis.lastEntry().getTerm() < request.getLeaderTerm()
        || caller.getState() != Thread.State.TIMED_WAITING) {
      Thread.sleep(10);
    }
    caller.interrupt();
    assertThat(failure.join()).isInstanceOf(InterruptedIOException.class);
  }
}
