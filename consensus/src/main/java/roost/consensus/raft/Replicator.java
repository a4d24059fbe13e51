package roost.consensus.raft;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.rpc.CallId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppenderBase;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLogIOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The leader's thread for one follower, with one append in flight. It takes the place of Ratis's
 * appender so that it can feed a member that is not yet a voter without counting its answers.
 */
final class Replicator extends LogAppenderBase {
  private static final Logger REPLICATION = LoggerFactory.getLogger(Replicator.class);
  private static final Duration HEARTBEAT = Duration.ofMillis(200);
  private static final Duration RETRY_PAUSE = Duration.ofMillis(50);

  private static final Duration FIRST_SNAPSHOT_PAUSE = Duration.ofMillis(500);
  private static final Duration LONGEST_SNAPSHOT_PAUSE = Duration.ofSeconds(30);

  private static final int BATCH_BYTES = 4 << 20;

  /** Applying so many entries takes longer than loading the state that they have made. */
  private static final int WORTH_A_SNAPSHOT = 2000;

  private final String member;
  private final LeaderProof proof;
  private final MajorityWatch majority;
  private final FollowerLink link;
  private final SnapshotSender snapshots;
  private final Wakeup wakeup = new Wakeup();

  /** Whether the follower is known to hold the entry before the next one. Until then, probe. */
  private boolean matched;

  private boolean reachable = true;
  private boolean triedToSpareAReplay;
  private volatile boolean voter;
  private long sentRound;
  private long sentCommit;
  private long heartbeatDueNanos = System.nanoTime();
  private long snapshotDueNanos = System.nanoTime();
  private long snapshotPauseNanos = FIRST_SNAPSHOT_PAUSE.toNanos();

  Replicator(
      RaftServer.Division server,
      LeaderState state,
      FollowerInfo follower,
      LeaderProof proof,
      MajorityWatch majority,
      FollowerLink link,
      SnapshotSender snapshots) {
    super(server, state, follower);
    this.member = follower.getId().toString();
    this.proof = proof;
    this.link = link;
    this.snapshots = snapshots;
    this.majority = majority;
    proof.addSender(member, wakeup);
  }

  @Override
  public void run() throws InterruptedException {
    Thread keepAlive =
        Thread.ofPlatform().daemon().name("keep-alive").start(() -> link.keepAlive(HEARTBEAT));
    try {
      feed();
    } finally {
      keepAlive.interrupt();
    }
  }

  private void feed() throws InterruptedException {
    while (isRunning()) {
      long idleNanos = heartbeatDueNanos - System.nanoTime();
      if (idleNanos > 0 && !hasNews()) {
        wakeup.await(Duration.ofNanos(idleNanos));
        continue;
      }
      try {
        replicate();
        reachable = true;
      } catch (IOException | UncheckedIOException e) {
        if (reachable && isRunning()) {
          REPLICATION.info(
              "{} cannot replicate to {}: {}", getServer().getId(), member, e.getMessage());
        }
        reachable = false;
        matched = false;
        Thread.sleep(RETRY_PAUSE);
      }
    }
  }

  /** A commit alone is news only to a member that waits for it, to read or to be admitted. */
  private boolean hasNews() {
    return proof.takeWishForCommits(member)
        || !matched
        || hasAppendEntries()
        || sentRound != proof.round()
        || (!voter && sentCommit < getRaftLog().getLastCommittedIndex());
  }

  private void replicate() throws IOException, InterruptedException {
    long next = getFollower().getNextIndex();
    long start = getRaftLog().getStartIndex();
    TermIndex previous = getPrevious(next);
    if (next < start || (previous == null && next > 0)) {
      if (reachable) {
        sendSnapshot();
      } else {
        probeFromTheEnd();
      }
      return;
    }
    if (matched && next == 0 && sentCommit >= WORTH_A_SNAPSHOT && !triedToSpareAReplay) {
      // Only once: the log serves too, and needs no room on this disk.
      triedToSpareAReplay = true;
      sendSnapshot();
      return;
    }
    List<LogEntryProto> entries;
    try {
      entries = matched ? entriesFrom(next) : List.of();
    } catch (RaftLogIOException unreadable) {
      sendSnapshot();
      return;
    }
    long last = next - 1 + entries.size();
    sentRound = proof.round();
    heartbeatDueNanos = System.nanoTime() + HEARTBEAT.toNanos();
    sentCommit = getRaftLog().getLastCommittedIndex();
    // A new leader may have changed the log between the reads above.
    if (getServer().getInfo().getCurrentTerm() != proof.term()) {
      throw new IOException("its term is over");
    }
    FollowerLink.Outcome outcome = link.append(previous, entries, sentCommit);
    voter = outcome.voter();
    AppendEntriesReplyProto reply = outcome.reply();
    if (reply == null) {
      sendSnapshot();
      return;
    }
    matched = reply.getResult() == AppendResult.SUCCESS;
    if (reply.getResult() == AppendResult.NOT_LEADER) {
      // This takes the server's lock, which Ratis holds while it waits for this thread to end.
      Thread.startVirtualThread(() -> onFollowerTerm(reply.getTerm()));
      Thread.sleep(RETRY_PAUSE);
    } else if (matched) {
      if (outcome.counts()) {
        majority.held(member, last);
        if (getFollower().updateMatchIndex(last)) {
          getLeaderState().onFollowerSuccessAppendEntries(getFollower());
        }
      }
      getFollower().updateNextIndex(last + 1);
      if (!entries.isEmpty() || next == getRaftLog().getNextIndex()) {
        triedToSpareAReplay = false;
        snapshotDueNanos = System.nanoTime();
        snapshotPauseNanos = FIRST_SNAPSHOT_PAUSE.toNanos();
      }
    } else {
      backUp(next, reply);
    }
  }

  private List<LogEntryProto> entriesFrom(long first) throws RaftLogIOException {
    List<LogEntryProto> entries = new ArrayList<>();
    long bytes = 0;
    long end = getRaftLog().getNextIndex();
    for (long index = first; index < end; index++) {
      LogEntryProto entry = getRaftLog().get(index);
      if (entry == null || (bytes > 0 && bytes + entry.getSerializedSize() > BATCH_BYTES)) {
        break;
      }
      bytes += entry.getSerializedSize();
      entries.add(entry);
    }
    return entries;
  }

  /** Believes the follower over its match index, since its folder may have been rolled back. */
  private void backUp(long tried, AppendEntriesReplyProto reply) throws InterruptedException {
    long wanted = Math.max(reply.getNextIndex(), reply.getFollowerCommit() + 1);
    long next = Math.min(wanted, getRaftLog().getNextIndex());
    getFollower().setNextIndex(next);
    if (next >= tried) {
      Thread.sleep(RETRY_PAUSE);
    }
  }

  /** Each costs a checkpoint and its transfer, so they get rarer until the log serves again. */
  private void sendSnapshot() throws IOException, InterruptedException {
    probeFromTheEnd();
    if (System.nanoTime() - snapshotDueNanos < 0) {
      Thread.sleep(RETRY_PAUSE);
      return;
    }
    try {
      snapshots.send(link.route(true));
    } finally {
      snapshotDueNanos = System.nanoTime() + snapshotPauseNanos;
      snapshotPauseNanos = Math.min(2 * snapshotPauseNanos, LONGEST_SNAPSHOT_PAUSE.toNanos());
    }
  }

  /** The follower's answer to a probe says where it stands, and shows that it is there. */
  private void probeFromTheEnd() {
    matched = false;
    getFollower().setNextIndex(getRaftLog().getNextIndex());
  }

  /** Ratis calls this for each entry and commit. Proposer wakes us for entries, in batches. */
  @Override
  public void notifyLogAppender() {
    if (!voter) {
      wakeup.signal();
    }
  }

  @Override
  public long getCallId() {
    return CallId.get();
  }

  @Override
  public Comparator<Long> getCallIdComparator() {
    return CallId.getComparator();
  }
}
