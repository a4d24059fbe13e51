package roost.consensus;

import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import roost.wire.RoostException;

/** One member's handle on the replicated state. Thread-safe. */
public interface ReplicatedLog {
  /**
   * Logs and applies a command. Fails with a {@link RoostException}: NOT_LEADER, with a hint, if
   * the command was certainly not logged, else OUTCOME_UNKNOWN. Commands proposed one after another
   * by one thread apply in that order, if they apply. A command over 32 MiB is INVALID. The call
   * waits while too many are in flight, so the state machine must not make it.
   */
  default CompletableFuture<byte[]> propose(byte[] command) {
    return propose(command, _ -> {});
  }

  /**
   * The same, with early news.
   *
   * @param onMajority may be told the entry's index once a majority has synced it. No election then
   *     drops it, unless two of those lose it. It must not block
   */
  CompletableFuture<byte[]> propose(byte[] command, LongConsumer onMajority);

  /**
   * A snapshot with every command that was committed before this call, on any member.
   *
   * @throws RoostException with NOT_LEADER if this member can't establish that now, or is a
   *     follower that has fallen behind
   */
  View.Snapshot readLatest() throws RoostException;

  /**
   * For those who propose much. Waits, for a few seconds at most, while a quorum of the members is
   * not within a second of this leader's state.
   */
  void awaitFollowers() throws InterruptedException;

  /** A snapshot of what this member has applied, which may be behind. */
  View.Snapshot readLocal();

  /** The random mark of the last recovery that an operator forced on this history, or 0. */
  long lastRecovery();

  /** The NOT_LEADER error that sends a caller on to the leader, as far as it is known. */
  RoostException notLeader();

  /** Told of changes of role, in order, on a thread that may block. */
  interface Leadership {
    /** This member leads, and has applied every command of earlier terms. */
    void lead(long term);

    void follow();
  }
}
