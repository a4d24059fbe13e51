package roost.consensus.raft;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import roost.consensus.admission.History;
import roost.consensus.admission.Standing;
import roost.consensus.storage.MemberFolder;
import roost.consensus.storage.RocksStore;
import roost.wire.RoostException;
import roost.wire.proto.ErrorCode;

/**
 * Runs Ratis over the replica. A snapshot is installed by stopping Ratis, replacing state and log
 * in one rename, and starting it again, so callers never keep what {@link #with} hands them.
 */
final class Engine implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Engine.class);
  private static final Duration POLL = Duration.ofMillis(10);

  private final MemberFolder folder;
  private final Replica replica;
  private final Peers peers;
  private final Standing standing;
  private final Limits limits;
  private final Listener listener;
  private final ReadWriteLock restarting = new ReentrantReadWriteLock();
  private volatile @Nullable Ratis running;
  private volatile History historyAtClose = History.UNMARKED;

  /**
   * The term in which a restart under way began. Ratis's own timer may raise it before it closes.
   */
  private volatile OptionalLong termOfRestart = OptionalLong.empty();

  /** Neither method may block. */
  interface Listener {
    void roleChanged();

    /** The member can't go on. */
    void failed(Throwable cause);
  }

  interface Use<T> {
    T apply(Ratis ratis) throws IOException;
  }

  Engine(
      MemberFolder folder,
      Replica replica,
      Peers peers,
      Standing standing,
      Limits limits,
      Listener listener) {
    this.folder = folder;
    this.replica = replica;
    this.peers = peers;
    this.standing = standing;
    this.limits = limits;
    this.listener = listener;
  }

  void start() throws IOException {
    restarting.writeLock().lock();
    try {
      replica.load();
      running = new Ratis(folder, replica, peers, standing, limits, listener);
    } finally {
      restarting.writeLock().unlock();
    }
  }

  <T> T with(Use<T> use) throws IOException {
    restarting.readLock().lock();
    try {
      return use.apply(running());
    } finally {
      restarting.readLock().unlock();
    }
  }

  /** As {@link #with}, but gives nothing if a restart keeps this member in {@code term}. */
  <T> Optional<T> unlessRestartingIn(long term, Use<T> use) throws IOException {
    while (!restarting.readLock().tryLock()) {
      if (termOfRestart.equals(OptionalLong.of(term))) {
        return Optional.empty();
      }
      LockSupport.parkNanos(POLL.toNanos());
    }
    try {
      return Optional.of(use.apply(running()));
    } finally {
      restarting.readLock().unlock();
    }
  }

  private Ratis running() throws RoostException {
    Ratis ratis = running;
    if (ratis == null) {
      throw new RoostException(ErrorCode.NOT_LEADER, peers.self() + " has stopped");
    }
    return ratis;
  }

  /** Takes no lock: the state machine may ask while a restart waits for it. */
  Role role() {
    Ratis ratis = running;
    return ratis == null ? Role.STOPPED : ratis.role();
  }

  boolean isVoter() {
    return standing.voter();
  }

  /** Takes no lock either. */
  History history() {
    Ratis ratis = running;
    return ratis == null ? historyAtClose : ratis.history();
  }

  /** Goes on from the snapshot of another history. */
  void giveUpHistory(MemberFolder.ReplicaFolder staged) throws IOException {
    restarting.writeLock().lock();
    try {
      Ratis old = running();
      LOG.warn("{} gives up its history up to {}", peers.self(), old.lastEntry());
      restartFrom(old, staged, true);
    } finally {
      restarting.writeLock().unlock();
    }
  }

  /**
   * Goes on from a snapshot, with an empty log, unless that would be a step back. A log that lacks
   * a committed position holds nothing after it that could commit, so it is safe to drop.
   */
  void install(MemberFolder.ReplicaFolder staged, TermIndex position) throws IOException {
    restarting.writeLock().lock();
    try {
      Ratis old = running();
      if (position.compareTo(replica.applied()) <= 0 || old.log().contains(position)) {
        return;
      }
      boolean diverged = Divergence.contradicts(position, replica.applied());
      if (diverged) {
        requireRecovery(position.getTerm());
      }
      restartFrom(old, staged, diverged);
      LOG.info("{} installed a snapshot at {}", peers.self(), position);
    } finally {
      restarting.writeLock().unlock();
    }
  }

  /**
   * A leader contradicts the applied state. Stops the member, unless a recovery has led to that.
   */
  void requireRecovery(long leaderTerm) throws Divergence {
    TermIndex applied = replica.applied();
    if (Divergence.recoveredSince(applied, leaderTerm)) {
      LOG.warn("{} gives up its history up to {}, after a recovery", peers.self(), applied);
      return;
    }
    throw stop(new Divergence(applied, leaderTerm));
  }

  /** Returns the reason, for the caller to throw. */
  Divergence stop(Divergence divergence) {
    // Or the next start would take these entries for uncommitted ones, and let them be replaced.
    replica.store().flush();
    listener.failed(divergence);
    return divergence;
  }

  private void restartFrom(Ratis old, MemberFolder.ReplicaFolder staged, boolean givesUpChanges)
      throws IOException {
    termOfRestart = OptionalLong.of(old.role().term());
    try {
      close();
      if (givesUpChanges) {
        LOG.warn(
            "{} may have saved files that a recovery went on without. It keeps that history in {}. Delete that folder if nothing is missed",
            peers.self(),
            folder.setAside(replica.store()));
      }
      Path obsolete = folder.current().path();
      old.files().copyTermTo(new LogFolder(staged));
      folder.promote(staged);
      replica
          .swap(new RocksStore(folder.current().state(), listener::failed))
          .closeAndDelete(obsolete);
      start();
    } catch (IOException | RuntimeException e) {
      listener.failed(e);
      throw e;
    } finally {
      termOfRestart = OptionalLong.empty();
    }
  }

  @Override
  public void close() throws IOException {
    restarting.writeLock().lock();
    try {
      Ratis old = running;
      historyAtClose = history();
      running = null;
      if (old != null) {
        old.close();
      }
    } finally {
      restarting.writeLock().unlock();
    }
  }
}
