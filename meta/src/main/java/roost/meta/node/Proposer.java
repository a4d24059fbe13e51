package roost.meta.node;

import java.time.InstantSource;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import roost.consensus.ReplicatedLog;
import roost.meta.tables.Values;
import roost.wire.RoostException;
import roost.wire.proto.Command;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.Reply;

/** Stamps commands with the time, and logs them. */
record Proposer(ReplicatedLog log, InstantSource clock) {
  CompletableFuture<Reply> propose(Command.Builder command) {
    return log.propose(command.setTimeMillis(clock.millis()).build().toByteArray())
        .thenApply(reply -> Values.parse(Reply.parser(), reply));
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
