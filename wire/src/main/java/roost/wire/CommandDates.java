package roost.wire;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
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

  /** Among rivals for one name, each round has a winner. */
  private static final int MOST_ROUNDS = 10_000;

  private static final Duration LONGEST_QUEUE = Duration.ofSeconds(10);

  private record Reading(long logMillis, long logIndex, long takenNanos) {}

  private final Rpc rpc;

  /** Of rivals that are sent together only one gets through, so they take turns. */
  private final Lock turns = new ReentrantLock(true);

  private volatile @Nullable Reading latest;

  CommandDates(Rpc rpc) {
    this.rpc = rpc;
  }

  /**
   * The tries of one command, of which one at most is applied. If it comes with {@code wanted_at},
   * its conditions are known to have held at that index.
   */
  MetaClient.Attempt<Reply> tries(Command.Builder command, Asker asker) {
    return new Tries(command, asker);
  }

  private Reading reading(String address) throws IOException {
    Reading reading = latest;
    if (reading != null && System.nanoTime() - reading.takenNanos < USE_A_READING_FOR.toNanos()) {
      return reading;
    }
    try {
      Empty ask = Empty.getDefaultInstance();
      return learn(rpc.call(address, MetaMethods.LOG_CLOCK, ask, MetaClient.MEMBER_TIMEOUT));
    } catch (RoostException e) {
      // The command has not been sent, so its outcome is not in doubt.
      throw e.isLostReply()
          ? new RoostException(ErrorCode.UNREACHABLE, e.failure().getMessage(), e)
          : e;
    }
  }

  private Reading learn(Reply reply) {
    Reading reading = new Reading(reply.getLogMillis(), reply.getLogIndex(), System.nanoTime());
    if (reply.hasLogMillis()) {
      latest = reading;
    }
    return reading;
  }

  /** Goes on without one in the end, or each rival would wait out a silent member in its turn. */
  private boolean awaitTurn() {
    try {
      return turns.tryLock(LONGEST_QUEUE.toMillis(), TimeUnit.MILLISECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return false;
    }
  }

  private final class Tries implements MetaClient.Attempt<Reply> {
    private final Command.Builder draft;
    private final Asker asker;
    private @Nullable Command dated;
    private boolean mayBeApplied;

    /** Lasts until a try is held back, since the command's own effect could fail its conditions. */
    private @Nullable Long checkedAt;

    Tries(Command.Builder draft, Asker asker) {
      this.asker = asker;
      this.draft = draft;
      checkedAt = draft.getWantedAt() == 0 ? null : draft.getWantedAt();
    }

    @Override
    public Reply against(String address) throws IOException {
      Reply reply = send(address);
      if (reply.getOutdated() && !mayBeApplied) {
        dated = null;
        reply = send(address);
      }
      if (reply.getOvertaken()) {
        reply = sendInTurn(address);
      }
      if (reply.getOutdated()) {
        throw new RoostException(
            ErrorCode.UNAVAILABLE, "The command was held up for so long that it can't be repeated");
      }
      return reply;
    }

    @Override
    public boolean mayBeApplied() {
      return mayBeApplied;
    }

    private Reply sendInTurn(String address) throws IOException {
      boolean hasTurn = awaitTurn();
      try {
        for (int round = 0; round < MOST_ROUNDS; round++) {
          Reply reply = send(address);
          if (!reply.getOvertaken()) {
            return reply;
          }
        }
      } finally {
        if (hasTurn) {
          turns.unlock();
        }
      }
      throw new RoostException(ErrorCode.UNAVAILABLE, "Others keep changing this name. Try again");
    }

    private Reply send(String address) throws IOException {
      // In this order, so that whatever follows the asker's giving up lies beyond the reading.
      Reading reading = reading(address);
      boolean repeatsLostTry = mayBeApplied && checkedAt != null;
      if (checkedAt == null) {
        asker.requireConditions();
        checkedAt = reading.logIndex;
      }
      if (repeatsLostTry) {
        asker.requireWaitingForOutcome();
      } else {
        asker.requireWaiting();
      }
      if (dated == null) {
        dated =
            draft.setId(ByteString.copyFrom(Nonces.next())).setLogMillis(reading.logMillis).build();
      }
      try {
        Command wanted = dated.toBuilder().setWantedAt(checkedAt).build();
        Reply reply = rpc.call(address, MetaMethods.MUTATE, wanted, MetaClient.MEMBER_TIMEOUT);
        learn(reply);
        if (reply.getOvertaken()) {
          // The log knew of no earlier try, and will hold back any that had an index too.
          mayBeApplied &= wanted.getWantedAt() == 0;
          checkedAt = null;
        }
        return reply;
      } catch (RoostException e) {
        mayBeApplied |= e.isLostReply();
        throw e;
      }
    }
  }
}
