package roost.wire;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import roost.wire.methods.MetaMethods;
import roost.wire.proto.Command;
import roost.wire.proto.Empty;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.Reply;
import roost.wire.rpc.Nonces;
import roost.wire.rpc.Rpc;

/**
 * Dates one client's commands by the log's clock. The log remembers a command only for a while, and
 * refuses one that is older than that. Thread-safe.
 */
final class CommandDates {
  /** Leaves a command most of the time for which the log remembers it. */
  private static final Duration USE_A_READING_FOR = Duration.ofMinutes(10);

  private record Reading(long logMillis, long takenNanos) {}

  private final Rpc rpc;
  private volatile @Nullable Reading latest;

  CommandDates(Rpc rpc) {
    this.rpc = rpc;
  }

  /** The tries of one command, of which one at most is applied. */
  MetaClient.Attempt<Reply> tries(Command.Builder command) {
    return new Tries(command);
  }

  private long logMillis(String address) throws IOException {
    Reading reading = latest;
    if (reading != null && System.nanoTime() - reading.takenNanos < USE_A_READING_FOR.toNanos()) {
      return reading.logMillis;
    }
    try {
      Empty ask = Empty.getDefaultInstance();
      return learn(rpc.call(address, MetaMethods.LOG_CLOCK, ask, MetaClient.MEMBER_TIMEOUT))
          .getLogMillis();
    } catch (RoostException e) {
      // The command has not been sent, so its outcome is not in doubt.
      throw e.isLostReply()
          ? new RoostException(ErrorCode.UNREACHABLE, e.failure().getMessage(), e)
          : e;
    }
  }

  private Reply learn(Reply reply) {
    if (reply.hasLogMillis()) {
      latest = new Reading(reply.getLogMillis(), System.nanoTime());
    }
    return reply;
  }

  private final class Tries implements MetaClient.Attempt<Reply> {
    private final Command.Builder draft;
    private @Nullable Command dated;
    private boolean mayBeApplied;

    Tries(Command.Builder draft) {
      this.draft = draft;
    }

    @Override
    public Reply against(String address) throws IOException {
      Reply reply = send(address);
      if (reply.getOutdated() && !mayBeApplied) {
        dated = null;
        reply = send(address);
      }
      if (reply.getOutdated()) {
        throw new RoostException(
            ErrorCode.UNAVAILABLE, "The command was held up for so long that it can't be repeated");
      }
      return reply;
    }

    private Reply send(String address) throws IOException {
      if (dated == null) {
        dated =
            draft
                .setId(ByteString.copyFrom(Nonces.next()))
                .setLogMillis(logMillis(address))
                .build();
      }
      try {
        return learn(rpc.call(address, MetaMethods.MUTATE, dated, MetaClient.MEMBER_TIMEOUT));
      } catch (RoostException e) {
        mayBeApplied |= e.isLostReply();
        throw e;
      }
    }
  }
}
