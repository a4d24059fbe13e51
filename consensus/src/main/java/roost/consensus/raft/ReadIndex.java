package roost.consensus.raft;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.util.IOUtils;
import org.jspecify.annotations.Nullable;
import roost.wire.RoostException;
import roost.wire.methods.MemberMethods;
import roost.wire.proto.LogPosition;
import roost.wire.proto.MemberRoute;

/** Finds how far a member must have applied before it may answer a read. */
final class ReadIndex {
  /** Short enough for a client to hear a refusal before it gives up on this member. */
  static final Duration PATIENCE = Duration.ofSeconds(2);

  private final Peers peers;
  private final Engine engine;
  private boolean asking;

  /** Shared by the reads that arrive until it is sent. One already sent is too old for them. */
  private @Nullable CompletableFuture<TermIndex> unsent;

  ReadIndex(Peers peers, Engine engine) {
    this.peers = peers;
    this.engine = engine;
  }

  TermIndex find() throws IOException, InterruptedException {
    Role role = engine.role();
    return role.proof() == null ? askInBatch() : confirm(role);
  }

  LogPosition serve(MemberRoute route) throws RoostException, InterruptedException {
    peers.check(route);
    return Positions.toWire(confirm(engine.role()));
  }

  private TermIndex confirm(Role role) throws RoostException, InterruptedException {
    LeaderProof proof = role.proof();
    if (proof == null || !proof.confirm(PATIENCE)) {
      throw peers.notLeader(engine.role());
    }
    return TermIndex.valueOf(role.term(), role.commitIndex());
  }

  private TermIndex askInBatch() throws IOException {
    CompletableFuture<TermIndex> batch;
    synchronized (this) {
      if (unsent == null) {
        unsent = new CompletableFuture<>();
      }
      batch = unsent;
      if (!asking) {
        asking = true;
        Thread.startVirtualThread(this::askWhileNeeded);
      }
    }
    return IOUtils.getFromFuture(batch, () -> "the read index");
  }

  private void askWhileNeeded() {
    for (CompletableFuture<TermIndex> batch = takeBatch(); batch != null; batch = takeBatch()) {
      try {
        batch.complete(askLeader());
      } catch (RoostException | RuntimeException e) {
        batch.completeExceptionally(e);
      }
    }
  }

  private synchronized @Nullable CompletableFuture<TermIndex> takeBatch() {
    CompletableFuture<TermIndex> batch = unsent;
    unsent = null;
    asking = batch != null;
    return batch;
  }

  private TermIndex askLeader() throws RoostException {
    Role role = engine.role();
    if (role.leader().isEmpty()) {
      throw peers.notLeader(role);
    }
    return Positions.fromWire(
        peers.call(
            role.leader(), MemberMethods.READ_INDEX, peers.routeTo(role.leader()), PATIENCE));
  }
}
