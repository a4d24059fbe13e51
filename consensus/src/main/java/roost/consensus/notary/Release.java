package roost.consensus.notary;

import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import roost.wire.proto.NotaryInfo;
import roost.wire.proto.Panel;

/**
 * How far one leader may let Raft commit. An entry is released once one member more than a majority
 * has it. Failing that, the notaries or a member that is not yet a voter stand in for that one. The
 * majority must then say once more that it has the entry, so that nobody who asked the stand-ins
 * too early can have gone on without it. Not thread-safe.
 */
public final class Release {
  private static final long NONE = -1;

  /** A follower's word that it has the log so far, in answer to an append of this round. */
  public record Holding(long index, long round, boolean counts) {}

  private record Check(long index, long round) {}

  private final int followersOfMajority;
  private final LongSupplier newRound;
  private final Map<String, Holding> holdings = new HashMap<>();
  private final Map<NotaryInfo, Long> attested = new HashMap<>();
  private @Nullable Panel panel;
  private @Nullable Check check;
  private long limit;
  private boolean standingIn;

  /**
   * Begins a term.
   *
   * @param inherited the last index of earlier terms. Those entries commit only with a later one
   * @param newRound makes every follower answer again, and returns the round of those answers
   */
  public Release(int quorum, long inherited, LongSupplier newRound) {
    followersOfMajority = quorum - 1;
    limit = inherited;
    this.newRound = newRound;
  }

  public long limit() {
    return limit;
  }

  /** How far a majority has the log, if the leader has it too. */
  public long onMajority() {
    return heldBy(followersOfMajority, Holding::counts);
  }

  /** Whether the last entries were released by stand-ins, and still lack a further voter. */
  public boolean isStandingIn() {
    return standingIn;
  }

  /** The sitting panel of the last seating in the leader's log, or of the one that it logs next. */
  public void seat(Panel sitting) {
    panel = sitting;
    advance();
  }

  public void held(String follower, Holding holding) {
    holdings.put(follower, holding);
    advance();
  }

  public void attested(NotaryInfo notary, long index) {
    attested.merge(notary, index, Math::max);
    advance();
  }

  private void advance() {
    long further = heldBy(followersOfMajority + 1, Holding::counts);
    if (further >= limit) {
      limit = further;
      standingIn = false;
    }
    Panel sitting = panel;
    if (sitting == null) {
      return;
    }
    if (sitting.getNeeded() == 0) {
      limit = Math.max(limit, onMajority());
      return;
    }
    finishCheck();
    long covered = Math.min(onMajority(), knownToStandIns(sitting));
    if (check == null && covered > limit) {
      check = new Check(covered, newRound.getAsLong());
    }
  }

  private void finishCheck() {
    Check due = check;
    if (due == null) {
      return;
    }
    long heldSince =
        heldBy(followersOfMajority, held -> held.counts() && held.round() >= due.round());
    if (due.index() > limit && heldSince >= due.index()) {
      limit = due.index();
      standingIn = true;
    }
    if (due.index() <= limit) {
      check = null;
    }
  }

  private long knownToStandIns(Panel sitting) {
    LongStream ofNotaries =
        sitting.getNotariesList().stream().mapToLong(notary -> attested.getOrDefault(notary, NONE));
    return Math.max(
        reachedBy(sitting.getNeeded(), ofNotaries), heldBy(followersOfMajority + 1, _ -> true));
  }

  private long heldBy(int count, Predicate<Holding> among) {
    return reachedBy(count, holdings.values().stream().filter(among).mapToLong(Holding::index));
  }

  private static long reachedBy(int count, LongStream indexes) {
    long[] rising = indexes.sorted().toArray();
    return rising.length < count ? NONE : rising[rising.length - count];
  }
}
