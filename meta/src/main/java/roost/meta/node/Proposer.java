package roost.meta.node;

import java.time.InstantSource;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.LongConsumer;
import roost.consensus.ReplicatedLog;
import roost.meta.commands.Commands;
import roost.meta.proposals.FormatGate;
import roost.meta.proposals.Rehearsals;
import roost.meta.rules.CommandRules;
import roost.meta.rules.Published;
import roost.meta.state.MetaState;
import roost.meta.tables.Values;
import roost.wire.RoostException;
import roost.wire.access.Receipts;
import roost.wire.proto.Command;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.Remove;
import roost.wire.proto.Reply;

/** Checks commands' sizes and receipts, stamps them, rehearses them, and logs them. */
record Proposer(
    ReplicatedLog log,
    InstantSource clock,
    Receipts receipts,
    MetaState state,
    Rehearsals rehearsals,
    Entrance entrance) {
  /** The last check of every command, after all its waits. */
  interface Entrance {
    /**
     * Fails if the command must wait.
     *
     * @param blocks those of its new files
     * @return those of them that must refuse it
     */
    List<Long> unsafeAmong(Command command, Set<Long> blocks) throws RoostException;
  }

  /** A command that has been through its checks, and either goes into the log or is refused. */
  interface Ready {
    CompletableFuture<Reply> log(LongConsumer onMajority);
  }

  CompletableFuture<Reply> propose(Command.Builder command) {
    return prepare(command).log(_ -> {});
  }

  Ready prepare(Command.Builder command) {
    try {
      admit(command);
    } catch (RoostException refusal) {
      return refused(refusal);
    }
    return prepareAdmitted(command);
  }

  /** Checks a command, and takes its receipts out. */
  void admit(Command.Builder command) throws RoostException {
    CommandRules rules = Commands.rulesOf(command.build());
    rules.checkLimits();
    Published.newFilesOf(rules).redeem(command, receipts);
  }

  /** For the leader's own command. Its entry raises the active format to this one. */
  CompletableFuture<Reply> proposeIn(int format, Command.Builder command) {
    return stamp(command, format).log(_ -> {});
  }

  Ready prepareAdmitted(Command.Builder command) {
    return stamp(command, state.activeFormat());
  }

  private Ready stamp(Command.Builder command, int format) {
    command.clearUnsafeBlocks().setRecovery(log.lastRecovery()).setTimeMillis(clock.millis());
    try {
      return rehearse(command.setFormat(format).build());
    } catch (RoostException refusal) {
      return refused(refusal);
    }
  }

  private Ready rehearse(Command stamped) throws RoostException {
    byte[] entry = FormatGate.entry(stamped);
    try {
      rehearsals.check(stamped, entry);
    } catch (RoostException refusal) {
      return refusal.code() == ErrorCode.NOT_LEADER
          ? _ -> CompletableFuture.failedFuture(refusal)
          : refuseForGood(stamped, refusal);
    }
    Set<Long> blocks = Published.newFilesOf(Commands.rulesOf(stamped)).blocks();
    return onMajority -> {
      try {
        List<Long> unsafe = entrance.unsafeAmong(stamped, blocks);
        return logEntry(
            unsafe.isEmpty()
                ? entry
                : FormatGate.entry(stamped.toBuilder().addAllUnsafeBlocks(unsafe).build()),
            onMajority);
      } catch (RoostException e) {
        return CompletableFuture.failedFuture(e);
      }
    };
  }

  /**
   * Another copy of the command may pass its rehearsal. So a removal of no path, which fails, takes
   * the command's id, and whichever of the two comes first in the log gives the answer.
   */
  private Ready refuseForGood(Command command, RoostException reason) throws RoostException {
    if (command.getId().isEmpty()) {
      return refused(reason);
    }
    byte[] blank =
        FormatGate.entry(command.toBuilder().setRemove(Remove.getDefaultInstance()).build());
    return _ ->
        logEntry(blank, _ -> {})
            .thenApply(
                reply ->
                    reply.hasFailure()
                        ? reply.toBuilder().setFailure(reason.failure()).build()
                        : reply);
  }

  private CompletableFuture<Reply> logEntry(byte[] entry, LongConsumer onMajority) {
    return log.propose(entry, onMajority)
        .thenApply(reply -> dated(Values.parse(Reply.parser(), reply).toBuilder()));
  }

  Reply dated(Reply.Builder reply) {
    return reply.setLogIndex(state.lastIndex()).setLogMillis(state.logMillis()).build();
  }

  Reply await(Command.Builder command) throws RoostException, InterruptedException {
    return await(propose(command));
  }

  private static Ready refused(RoostException reason) {
    return _ ->
        CompletableFuture.completedFuture(Reply.newBuilder().setFailure(reason.failure()).build());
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
