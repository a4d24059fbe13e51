package roost.meta.node;

import java.time.InstantSource;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.LongConsumer;
import roost.consensus.ReplicatedLog;
import roost.meta.EntryLimits;
import roost.meta.FormatGate;
import roost.meta.MetaState;
import roost.meta.Overtaking;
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
    try {
      admit(command);
    } catch (RoostException refusal) {
      return refused(refusal);
    }
    return logAdmitted(command, _ -> {});
  }

  /** Checks a command, and takes its receipts out. */
  void admit(Command.Builder command) throws RoostException {
    EntryLimits.check(command);
    ReceiptCheck.redeem(command, receipts);
    if (state.activeFormat() < Overtaking.SINCE_FORMAT) {
      // The client has outlived the restore of an older backup.
      command.clearWantedAt();
    }
  }

  CompletableFuture<Reply> logAdmitted(Command.Builder command, LongConsumer onMajority) {
    byte[] entry;
    try {
      command.setRecovery(log.lastRecovery()).setTimeMillis(clock.millis());
      entry = FormatGate.entry(command.setFormat(state.activeFormat()).build());
    } catch (RoostException refusal) {
      return refused(refusal);
    }
    return log.propose(entry, onMajority)
        .thenApply(reply -> dated(Values.parse(Reply.parser(), reply).toBuilder()));
  }

  Reply dated(Reply.Builder reply) {
    if (state.activeFormat() >= Overtaking.SINCE_FORMAT) {
      reply.setLogIndex(state.lastIndex());
    }
    return reply.setLogMillis(state.logMillis()).build();
  }

  Reply await(Command.Builder command) throws RoostException, InterruptedException {
    return await(propose(command));
  }

  private static CompletableFuture<Reply> refused(RoostException reason) {
    return CompletableFuture.completedFuture(
        Reply.newBuilder().setFailure(reason.failure()).build());
  }

  static <T> T await(CompletableFuture<T> logged) throws RoostException, InterruptedException {
    try {
      return logged.get();
    } catch (ExecutionException e) {
      throw e.getCause() instanceof RoostException known
          ? known
          : new RoostException(ErrorCode.OUTCOME_UNKNOWN, "The log failed: " + e.getCause(), e);
    }
  }
}
