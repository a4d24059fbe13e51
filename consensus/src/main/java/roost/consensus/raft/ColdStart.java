package roost.consensus.raft;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import roost.consensus.notary.Panels;
import roost.wire.RoostException;
import roost.wire.proto.Attestation;
import roost.wire.proto.MemberStatus;
import roost.wire.proto.NotaryCall;
import roost.wire.proto.NotaryInfo;
import roost.wire.proto.Panel;

/**
 * Asks the notaries whether the members that answer may go on without the one that doesn't. One is
 * made for each set of processes, so that its answers are newer than they are. Not thread-safe. See
 * journal/cold-start.md.
 */
final class ColdStart {
  /** For a member that is only slow to boot. Going on without it may cost it a snapshot. */
  private static final Duration GRACE = Duration.ofSeconds(10);

  private static final Duration ASK_AGAIN = Duration.ofMillis(250);

  private final Peers peers;
  private final Map<String, Long> electorate;
  private final long sinceNanos = System.nanoTime();
  private final Map<NotaryInfo, CompletableFuture<?>> questions = new HashMap<>();
  private final Map<String, Attestation> answers = new ConcurrentHashMap<>();
  private boolean ownTerm;

  ColdStart(Peers peers, Map<String, Long> electorate) {
    this.peers = peers;
    this.electorate = electorate;
  }

  boolean isOf(Map<String, Long> present) {
    return electorate.equals(present);
  }

  /** See {@link Panels#doubt}. It goes by the answers so far, and asks again in the background. */
  Optional<String> doubt(MemberStatus best) {
    for (Panel panel : Panels.namedBy(best.getSeating())) {
      for (NotaryInfo notary : panel.getNotariesList()) {
        questions.compute(notary, (_, last) -> last == null || last.isDone() ? ask(notary) : last);
      }
    }
    return Panels.doubt(best, answers);
  }

  private CompletableFuture<?> ask(NotaryInfo notary) {
    Runnable asking =
        () -> {
          try {
            answers.put(notary.getName(), peers.callNotary(notary, NotaryCall.newBuilder()));
          } catch (RoostException unheard) {
            // The doubt names it.
          }
          LockSupport.parkNanos(ASK_AGAIN.toNanos());
        };
    return CompletableFuture.runAsync(asking, Thread::startVirtualThread);
  }

  boolean isDue() {
    return System.nanoTime() - sinceNanos > GRACE.toNanos();
  }

  /** Whether this member has skipped past all terms that the absent one can have used. */
  boolean hasOwnTerm() {
    return ownTerm;
  }

  void noteOwnTerm() {
    ownTerm = true;
  }
}
