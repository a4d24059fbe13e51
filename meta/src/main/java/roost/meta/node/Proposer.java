package roost.meta.node;

import java.time.InstantSource;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import roost.consensus.ReplicatedLog;
import roost.meta.EntryLimits;
import roost.meta.FormatGate;
import roost.meta.MetaState;
import roost.meta.blocks.ReceiptCheck;
import roost.meta.tables.Values;
import roost.wire.RoostException;
import roost.wire.access.Receipts;
import roost.wire.proto.Command;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.Reply;

/** Checks commands' sizes and receipts, stamps them, and logs them. */
record Proposer(ReplicatedLog log, InstantSource clock, Receipts receipts, MetaState state) {
  CompletableFuture<Reply> propose(Command.Builder command) {
    byte[] entry;
    try {
      EntryLimits.check(command);
      ReceiptCheck.redeem(command, receipts);
      command.setRecovery(log.lastRecovery()).setTimeMillis(clock.millis());
      entry = FormatGate.entry(command.setFormat(state.activeFormat()).build());
    } catch (RoostException refusal) {
      return CompletableFuture.completedFuture(
          Reply.newBuilder().setFailure(refusal.failure()).build());
    }
    return log.propose(entry)
        .thenApply(reply -> dated(Values.parse(Reply.parser(), reply).toBuilder()));
  }

  Reply dated(Reply.Builder reply) {
    return reply.setLogMillis(state.logMillis()).build();
  }

  Reply await(Command.Builder command) throws RoostException, InterruptedException {
    try {
      return propose(command).get();
    } catch (ExecutionException e) {
      throw e.getCause() instanceof RoostException known
          ? known
          : new RoostException(ErrorCode.OUTCOME_UNKNOWN, "The log failed: " + e.getCause(), e);
    }
  }
}
