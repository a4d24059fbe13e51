package roost.consensus.raft;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;
import roost.consensus.StateMachine;
import roost.consensus.Transaction;
import roost.consensus.UnknownFormatException;
import roost.consensus.View;
import roost.consensus.storage.RocksStore;
import roost.consensus.storage.SpillingTransaction;
import roost.wire.Monitors;
import roost.wire.proto.LogPosition;
import roost.wire.proto.MemberChange;
import roost.wire.proto.Roster;

/**
 * This member's copy of the state, and how far it has got. One thread at a time applies entries or
 * loads a store; any may read and wait.
 */
public final class Replica implements AutoCloseable {
  private static final byte[] APPLIED_KEY = {0, 'a'};
  private static final byte[] ROSTER_KEY = {0, 'r'};
  private static final byte COMMAND = 0;
  private static final byte MEMBER_CHANGE = 1;

  /** Of one entry's changes. The rest wait on disk. */
  private static final long MOST_HEAP_BYTES =
      Math.min(256 << 20, Runtime.getRuntime().maxMemory() / 8);

  private final StateMachine machine;
  private final Object progress = new Object();
  private final AtomicBoolean worked = new AtomicBoolean();
  private RocksStore store;
  private volatile TermIndex applied = TermIndex.INITIAL_VALUE;
  private volatile Roster roster = Roster.getDefaultInstance();

  Replica(StateMachine machine, RocksStore store) {
    this.machine = machine;
    this.store = store;
  }

  static ByteString entry(byte[] command) {
    return tagged(COMMAND, command);
  }

  static ByteString entry(MemberChange change) {
    return tagged(MEMBER_CHANGE, change.toByteArray());
  }

  private static ByteString tagged(byte kind, byte[] body) {
    return UnsafeByteOperations.unsafeWrap(
        ByteBuffer.allocate(1 + body.length).put(kind).put(body).array());
  }

  static Optional<MemberChange> memberChangeIn(ByteString entry) throws IOException {
    return entry.isEmpty() || entry.byteAt(0) != MEMBER_CHANGE
        ? Optional.empty()
        : Optional.of(changeIn(entry));
  }

  private static MemberChange changeIn(ByteString entry) throws IOException {
    return MemberChange.parseFrom(entry.substring(1).toByteArray());
  }

  private static MemberChange knownChangeIn(TermIndex at, ByteString entry) throws IOException {
    if (entry.byteAt(0) == MEMBER_CHANGE) {
      MemberChange change = changeIn(entry);
      if (change.getUnknownFields().isEmpty()) {
        return change;
      }
    }
    throw new UnknownFormatException(
        "Log entry " + at.getIndex() + " is of a kind that this Roost lacks");
  }

  void checkReadable(View state) {
    machine.checkReadable(state);
  }

  static TermIndex appliedIn(View state) throws IOException {
    byte[] stored = state.get(APPLIED_KEY);
    return stored == null
        ? TermIndex.INITIAL_VALUE
        : Positions.fromWire(LogPosition.parseFrom(stored));
  }

  /**
   * Makes a copied state the start of a new group's history, in its first term. Indexes go on from
   * the copy's, since the state holds some. Returns the new position's.
   */
  public static long beginHistory(Transaction state, long group) throws IOException {
    TermIndex start = TermIndex.valueOf(1, appliedIn(state).getIndex() + 1);
    state.put(APPLIED_KEY, Positions.toWire(start).toByteArray());
    state.put(ROSTER_KEY, Roster.newBuilder().setGroup(group).build().toByteArray());
    return start.getIndex();
  }

  /** Takes up whatever the store holds. */
  void load() throws IOException {
    try (View.Snapshot state = snapshot()) {
      byte[] stored = state.get(ROSTER_KEY);
      roster = stored == null ? Roster.getDefaultInstance() : Roster.parseFrom(stored);
      machine.reload(state);
      advance(appliedIn(state));
    }
  }

  /** Returns the old store, for the caller to close. */
  synchronized RocksStore swap(RocksStore newStore) {
    RocksStore old = store;
    store = newStore;
    return old;
  }

  synchronized RocksStore store() {
    return store;
  }

  synchronized View.Snapshot snapshot() {
    return store.snapshot();
  }

  TermIndex applied() {
    return applied;
  }

  /** Whether the work on an entry has got any further since the last call. */
  boolean hasWorked() {
    return worked.getAndSet(false);
  }

  Roster roster() {
    return roster;
  }

  /** Applies an entry, and returns its reply. An empty entry is one of Ratis's own. */
  byte[] apply(TermIndex at, ByteString entry) throws IOException {
    byte[] position = Positions.toWire(at).toByteArray();
    byte[] reply = position;
    boolean command = !entry.isEmpty() && entry.byteAt(0) == COMMAND;
    try (var transaction =
        new SpillingTransaction(store(), MOST_HEAP_BYTES, () -> worked.lazySet(true))) {
      if (command) {
        reply =
            machine.apply(
                at.getTerm(), at.getIndex(), entry.substring(1).toByteArray(), transaction);
      } else if (!entry.isEmpty()) {
        roster = changed(knownChangeIn(at, entry));
        transaction.put(ROSTER_KEY, roster.toByteArray());
      }
      transaction.put(APPLIED_KEY, position);
      transaction.commit();
    }
    if (command) {
      machine.applied();
    }
    advance(at);
    return reply;
  }

  private Roster changed(MemberChange change) {
    if (change.hasMove()) {
      return roster.toBuilder().putMoves(change.getMove().getName(), change.getMove()).build();
    }
    if (change.hasSeating()) {
      // Only old logs have these. A release that is gone back to must find the last one.
      return roster.toBuilder().setSeating(change.getSeating()).build();
    }
    // The first incarnation to be admitted lends the group its random id.
    return roster.getGroup() == 0
        ? roster.toBuilder().setGroup(change.getAdmit().getIncarnation()).build()
        : roster;
  }

  private void advance(TermIndex position) {
    synchronized (progress) {
      applied = position;
      progress.notifyAll();
    }
  }

  /** Terms are compared first, so a history that a recovery left behind never gets there. */
  boolean awaitApplied(TermIndex position, Duration patience) throws InterruptedException {
    return Monitors.await(progress, () -> applied.compareTo(position) >= 0, patience);
  }

  @Override
  public void close() {
    store().close();
  }
}
