package roost.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.CodeInjectionForTesting;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import roost.consensus.View;
import roost.consensus.storage.MemberFolder;
import roost.consensus.storage.RocksStore;

/** A rival that lacks a leader's entries asks for a vote while they are on their way in. */
class VoteDuringAppendTest extends LoneMember {
  private static final String BEFORE_TERM_CHECK = "RaftServerImpl.appendEntries";
  private static final String AFTER_LOG_CHANGE = "RaftServerImpl.appendEntries.logComplete";
  private static final TermIndex OLD_END = TermIndex.valueOf(1, 9);
  private static final TermIndex SNAPSHOT = TermIndex.valueOf(2, 20);

  private final CompletableFuture<Boolean> reached = new CompletableFuture<>();
  private final CompletableFuture<Boolean> released = new CompletableFuture<>();
  private volatile boolean holdReload;

  enum Step {
    ARRIVED,
    TERM_CHECKED,
    LOGGED_IN_MEMORY,
    QUEUED_FOR_DISK
  }

  @AfterEach
  void release() {
    released.complete(true);
    CodeInjectionForTesting.remove(BEFORE_TERM_CHECK);
    CodeInjectionForTesting.remove(AFTER_LOG_CHANGE);
  }

  @ParameterizedTest(name = "{0}, truncating: {1}")
  @CsvSource({
    "ARRIVED, false", "TERM_CHECKED, false", "LOGGED_IN_MEMORY, false", "QUEUED_FOR_DISK, false",
    "ARRIVED, true", "TERM_CHECKED, true", "LOGGED_IN_MEMORY, true", "QUEUED_FOR_DISK, true"
  })
  void entriesAreNotAcknowledgedBesideAVoteCastWithoutThem(Step step, boolean truncating)
      throws Exception {
    AppendEntriesRequestProto request =
        truncating ? entries(1, 2) : entries(1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 2);
    FutureTask<Boolean> acknowledged = appendUpTo(step, request);

    boolean granted = ratis.vote(candidacy("c", 3)).getServerReply().getSuccess();
    released.complete(true);

    assertThat(acknowledged.get() && granted).isFalse();
    assertThat(ratis.role().term()).isGreaterThanOrEqualTo(3);
  }

  @Test
  void entriesAreNotAcknowledgedWhileAVoteIsBeingDecided() throws Exception {
    FutureTask<Boolean> acknowledged = appendUpTo(Step.LOGGED_IN_MEMORY, entries(1, 2));

    synchronized (ratis.voteLock()) {
      released.complete(true);
      assertThatThrownBy(() -> acknowledged.get(1, TimeUnit.SECONDS))
          .isInstanceOf(TimeoutException.class);
    }

    assertThat(acknowledged.get()).isTrue();
  }

  private FutureTask<Boolean> appendUpTo(Step step, AppendEntriesRequestProto request)
      throws Exception {
    if (step == Step.QUEUED_FOR_DISK) {
      diskMoves = released;
    }
    ratis = startRatis();
    switch (step) {
      case ARRIVED -> holdAt(BEFORE_TERM_CHECK);
      case LOGGED_IN_MEMORY -> holdAt(AFTER_LOG_CHANGE);
      case QUEUED_FOR_DISK ->
          CodeInjectionForTesting.put(
              AFTER_LOG_CHANGE, (id, _, _) -> isThisMember(id) && reached.complete(true));
      case TERM_CHECKED -> {
        // The append of a candidate waits for its election to end, between check and change.
        beforeVote = _ -> hold();
        standing.admit();
        reached.join();
      }
    }
    FutureTask<Boolean> acknowledged = inBackground(() -> accepts(ratis, request));
    reached.join();
    while (step == Step.TERM_CHECKED && ratis.role().term() < request.getLeaderTerm()) {
      Thread.sleep(1);
    }
    return acknowledged;
  }

  @Test
  void aVoteDuringASnapshotsInstallationIsJudgedByTheSnapshot() throws Exception {
    try (Engine engine = new Engine(folder, replica, peers, standing, Limits.DEFAULT, this)) {
      engine.start();
      MemberFolder.ReplicaFolder staged = stageSnapshot();
      holdReload = true;
      FutureTask<Boolean> installed =
          inBackground(
              () -> {
                engine.install(staged, SNAPSHOT);
                return true;
              });
      reached.join();

      var vote = inBackground(() -> engine.with(running -> running.vote(candidacy("c", 3))));
      Thread.sleep(Duration.ofMillis(100));
      released.complete(true);

      assertThat(installed.get()).isTrue();
      assertThat(vote.get().getServerReply().getSuccess()).isFalse();
    }
  }

  @Test
  void aVoteBeforeASnapshotsInstallationStillShutsOutItsSender() throws Exception {
    try (Engine engine = new Engine(folder, replica, peers, standing, Limits.DEFAULT, this)) {
      engine.start();
      RequestVoteReplyProto vote = engine.with(running -> running.vote(candidacy("c", 3)));
      assertThat(vote.getServerReply().getSuccess()).isTrue();

      engine.install(stageSnapshot(), SNAPSHOT);

      var probe = entries(2).toBuilder().clearEntries().setPreviousLog(SNAPSHOT.toProto()).build();
      boolean acknowledged = engine.with(running -> accepts(running, probe));
      assertThat(acknowledged).isFalse();
    }
  }

  private MemberFolder.ReplicaFolder stageSnapshot() throws IOException {
    var staged = new MemberFolder.ReplicaFolder(Files.createTempDirectory(folder.scratch(), "in"));
    try (Replica sender = new Replica(this, new RocksStore(staged.state()))) {
      sender.apply(SNAPSHOT, ByteString.EMPTY);
      sender.store().flush();
    }
    return staged;
  }

  @Override
  public void reload(View state) {
    if (holdReload) {
      hold();
    }
  }

  private void holdAt(String point) {
    CodeInjectionForTesting.put(point, (id, _, _) -> isThisMember(id) && hold());
  }

  private boolean hold() {
    reached.complete(true);
    return released.join();
  }

  private static boolean isThisMember(Object id) {
    return String.valueOf(id).equals(NAME);
  }

  private static RequestVoteRequestProto candidacy(String rival, long term) {
    return RequestVoteRequestProto.newBuilder()
        .setServerRequest(from(rival))
        .setCandidateTerm(term)
        .setCandidateLastEntry(OLD_END.toProto())
        .build();
  }

  private static <T> FutureTask<T> inBackground(Callable<T> call) {
    FutureTask<T> task = new FutureTask<>(call);
    Thread.ofPlatform().daemon().start(task);
    return task;
  }
}
