package roost.consensus.raft;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftGroupMemberId;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.statemachine.impl.FileListSnapshotInfo;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;
import org.jspecify.annotations.Nullable;
import roost.consensus.UnknownFormatException;

/** What one run of Ratis calls back. To Ratis, the flushed database is the latest snapshot. */
final class RatisMachine extends BaseStateMachine {
  private final Replica replica;
  private final Trimmer trimmer;
  private final LogFolder files;
  private final Votes votes;
  private final Engine.Listener listener;

  private volatile boolean applyFailed;

  RatisMachine(
      Replica replica, Trimmer trimmer, LogFolder files, Votes votes, Engine.Listener listener) {
    this.replica = replica;
    this.trimmer = trimmer;
    this.files = files;
    this.votes = votes;
    this.listener = listener;
    setLastAppliedTermIndex(replica.applied());
  }

  @Override
  public void initialize(RaftServer server, RaftGroupId group, RaftStorage storage)
      throws IOException {
    super.initialize(server, group, storage);
    trimmer.count(files.bytes());
  }

  @Override
  public CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
    LogEntryProto entry = transaction.getLogEntry();
    byte[] reply = apply(TermIndex.valueOf(entry), entry.getStateMachineLogEntry().getLogData());
    return CompletableFuture.completedFuture(
        Message.valueOf(UnsafeByteOperations.unsafeWrap(reply)));
  }

  @Override
  public void notifyTermIndexUpdated(long term, long index) {
    apply(TermIndex.valueOf(term, index), ByteString.EMPTY);
    listener.roleChanged();
  }

  private byte[] apply(TermIndex at, ByteString entry) {
    try {
      // A leader's own copy is marked here, once for all that was committed together.
      files.markSynced(committed());
      byte[] reply = replica.apply(at, entry);
      trimmer.count(entry.size());
      trimmer.flushIfDue(System.nanoTime());
      updateLastAppliedTermIndex(at);
      return reply;
    } catch (IOException | RuntimeException e) {
      IllegalStateException failure =
          e instanceof UnknownFormatException unknown
              ? unknown
              : new IllegalStateException("Cannot apply the entry " + at, e);
      applyFailed = true;
      listener.failed(failure);
      throw failure;
    }
  }

  boolean applyFailed() {
    return applyFailed;
  }

  private long committed() throws IOException {
    return division().getRaftLog().getLastCommittedIndex();
  }

  private RaftServer.Division division() throws IOException {
    return getServer().join().getDivision(LogFolder.GROUP);
  }

  @Override
  public @Nullable SnapshotInfo getLatestSnapshot() {
    TermIndex floor = trimmer.floor();
    return floor.getIndex() < 0 ? null : new FileListSnapshotInfo(List.of(), floor);
  }

  @Override
  public long takeSnapshot() {
    return trimmer.maybeRaiseFloor() ? trimmer.floor().getIndex() : RaftLog.INVALID_LOG_INDEX;
  }

  /** Ratis waits for this before it counts entries as flushed. */
  @Override
  public CompletableFuture<Void> flush(long index) {
    try {
      files.syncNewSegments();
      return CompletableFuture.completedFuture(null);
    } catch (IOException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  @Override
  public CompletableFuture<Void> truncate(long index) {
    try {
      files.markTruncation(index);
    } catch (IOException e) {
      listener.failed(e);
      throw new UncheckedIOException(e);
    }
    return CompletableFuture.completedFuture(null);
  }

  @Override
  public void notifyLogFailed(Throwable cause, @Nullable LogEntryProto entry) {
    listener.failed(cause);
  }

  /** A new leader hears this before it logs its first entry. */
  @Override
  public void notifyLeaderChanged(RaftGroupMemberId member, RaftPeerId leader) {
    if (leader.equals(member.getPeerId())) {
      try {
        requireElected();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    listener.roleChanged();
  }

  /** The entry's term has been read by now. */
  @Override
  public TransactionContext preAppendTransaction(TransactionContext entry) throws IOException {
    requireElected();
    return entry;
  }

  /** The term's real leader may log other entries at the same positions. */
  private void requireElected() throws IOException {
    long term = division().getInfo().getCurrentTerm();
    if (!votes.haveWon(term)) {
      IOException failure =
          new IOException(
              "A stalled election made it lead in term %d, which it has not won. Its folder is sound"
                  .formatted(term));
      listener.failed(failure);
      throw failure;
    }
  }
}
