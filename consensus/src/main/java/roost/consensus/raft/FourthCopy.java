package roost.consensus.raft;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongConsumer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import roost.consensus.notary.Release;
import roost.wire.RoostException;
import roost.wire.proto.Attestation;
import roost.wire.proto.LogPosition;
import roost.wire.proto.NotaryCall;
import roost.wire.proto.NotaryInfo;
import roost.wire.proto.Panel;

/**
 * Holds one term's commits back to the {@link Release}'s limit, and calls the notaries when the
 * fourth member is late. So no member ever applies, shows or acknowledges an entry that a start
 * without this leader could miss. Thread-safe.
 */
final class FourthCopy {
  private static final Logger LOG = LoggerFactory.getLogger(FourthCopy.class);

  /** How long a fourth member that has kept up so far is waited for. */
  private static final Duration HEAD_START = Duration.ofMillis(25);

  /** Notaries hear this often anyway, which mends one that has lost its folder. */
  private static final Duration REFRESH = Duration.ofSeconds(1);

  private static final Duration RETRY_PAUSE = Duration.ofMillis(200);
  private static final Duration FLUSH_POLL = Duration.ofMillis(1);

  private final long term;
  private final long inherited;
  private final RaftLog log;
  private final Peers peers;
  private final HistoryFile history;
  private final Release release;
  private final Map<String, Runnable> followers = new ConcurrentHashMap<>();
  private final Map<NotaryInfo, Line> lines = new HashMap<>();
  private final NavigableMap<Long, LongConsumer> listeners = new TreeMap<>();
  private Panel sitting = Panel.getDefaultInstance();
  private volatile long limit;
  private boolean over;

  FourthCopy(LeaderProof proof, RaftLog log, Peers peers, HistoryFile history) {
    this.term = proof.term();
    this.log = log;
    this.peers = peers;
    this.history = history;
    inherited = lastBeforeTerm();
    release = new Release(peers.quorum(), inherited, proof::newRound);
    limit = inherited;
  }

  long term() {
    return term;
  }

  /** Ratis must not learn that a follower has more than this. */
  long limit() {
    return limit;
  }

  /** {@code onRise} runs whenever the limit has risen. */
  void addFollower(String name, Runnable onRise) {
    followers.put(name, onRise);
  }

  void held(String follower, Release.Holding holding) {
    change(() -> release.held(follower, holding));
    takeReached().forEach((index, listener) -> listener.accept(index));
  }

  synchronized void tellOnMajority(long index, LongConsumer listener) {
    listeners.put(index, listener);
  }

  private synchronized Map<Long, LongConsumer> takeReached() {
    Map<Long, LongConsumer> reached =
        listeners.headMap(Math.min(release.onMajority(), log.getFlushIndex()), true);
    Map<Long, LongConsumer> taken = Map.copyOf(reached);
    reached.clear();
    return taken;
  }

  /** From now on the first panel attests. Those of the others are only kept up to date. */
  void seat(Panel panel, List<Panel> others) {
    Set<NotaryInfo> called = new HashSet<>(panel.getNotariesList());
    others.forEach(other -> called.addAll(other.getNotariesList()));
    change(
        () -> {
          sitting = panel;
          release.seat(panel);
          lines.keySet().retainAll(called);
          if (!over) {
            called.forEach(notary -> lines.computeIfAbsent(notary, this::open));
          }
        });
  }

  private Line open(NotaryInfo notary) {
    Line line = new Line(notary);
    Thread.startVirtualThread(line::run);
    return line;
  }

  /** The failing notaries, if a majority has entries that can't commit without them. */
  synchronized List<String> awaited() {
    List<String> failing = failingOf(sitting);
    boolean stuck =
        release.onMajority() > release.limit()
            && sitting.getNotariesCount() - failing.size() < sitting.getNeeded();
    return stuck && !over ? failing : List.of();
  }

  private List<String> failingOf(Panel panel) {
    return lines.values().stream()
        .filter(line -> line.failing && panel.getNotariesList().contains(line.notary))
        .map(line -> line.notary.getName())
        .sorted()
        .toList();
  }

  synchronized void end() {
    over = true;
    lines.clear();
    listeners.clear();
    notifyAll();
  }

  private void change(Runnable change) {
    boolean risen;
    synchronized (this) {
      change.run();
      risen = release.limit() > limit;
      limit = release.limit();
      if (release.onMajority() > limit) {
        notifyAll();
      }
    }
    if (risen) {
      followers.values().forEach(Runnable::run);
    }
  }

  private long lastBeforeTerm() {
    long index = log.getNextIndex() - 1;
    while (index >= 0 && log.contains(TermIndex.valueOf(term, index))) {
      index--;
    }
    return index;
  }

  /** The calls to one notary, one at a time. */
  private final class Line {
    private final NotaryInfo notary;
    private volatile boolean failing;
    private long attested = RaftLog.INVALID_LOG_INDEX;
    private long refreshDueNanos = System.nanoTime();

    Line(NotaryInfo notary) {
      this.notary = notary;
    }

    void run() {
      try {
        while (isOpen()) {
          long index = awaitIndex();
          // The leader is one of the majority.
          while (isOpen() && index > log.getFlushIndex()) {
            Thread.sleep(FLUSH_POLL);
          }
          if (index > inherited && isOpen() && !tell(index)) {
            Thread.sleep(RETRY_PAUSE);
          }
        }
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
      }
    }

    private boolean isOpen() {
      synchronized (FourthCopy.this) {
        return equals(lines.get(notary));
      }
    }

    /** What to attest now, or a negative number. */
    private long awaitIndex() throws InterruptedException {
      long waiting;
      synchronized (FourthCopy.this) {
        Monitors.await(
            FourthCopy.this,
            () -> !isOpen() || release.onMajority() > Math.max(limit, attested),
            Duration.ofNanos(refreshDueNanos - System.nanoTime()));
        waiting = release.onMajority();
        if (waiting > limit && release.isStandingIn()) {
          return waiting;
        }
      }
      Thread.sleep(HEAD_START);
      boolean due = waiting > limit || System.nanoTime() - refreshDueNanos >= 0;
      return due ? waiting : RaftLog.INVALID_LOG_INDEX;
    }

    private boolean tell(long index) {
      try {
        Attestation told =
            history.get().attest(LogPosition.newBuilder().setTerm(term).setIndex(index).build());
        peers.callNotary(notary, NotaryCall.newBuilder().setAttestation(told));
      } catch (RoostException | RuntimeException e) {
        LOG.debug("{} did not attest index {}: {}", notary.getName(), index, e.getMessage());
        failing = true;
        return false;
      }
      failing = false;
      attested = index;
      refreshDueNanos = System.nanoTime() + REFRESH.toNanos();
      change(() -> release.attested(notary, index));
      return true;
    }
  }
}
