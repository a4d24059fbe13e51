package roost.consensus.raft;

import java.io.IOException;
import java.util.concurrent.ThreadLocalRandom;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.server.protocol.TermIndex;

/**
 * A leader's history contradicts what this member has applied, and no recovery explains it. The
 * member may hold the only copy of acknowledged changes, so it stops and keeps them.
 */
public final class Divergence extends IOException {
  private static final long serialVersionUID = 1;

  /** A recovery skips more terms than absent members can have used, so none is used twice. */
  private static final long SKIPPED_TERMS = 1_000_000;

  Divergence(TermIndex applied, long leaderTerm) {
    super(
        ("It has applied changes up to %s that the leader of term %d lacks, and no `roost meta"
                + " recover` gave them up. They may have been acknowledged, and its folder keeps"
                + " them. Copy the folder before you empty it.")
            .formatted(applied, leaderTerm));
  }

  private Divergence(String message) {
    super(message);
  }

  static Divergence ofRival(String leader) {
    return new Divergence(
        ("Its history and that of %s, which leads, went on separately, and no `roost meta recover`"
                + " gave its changes up. They may have been acknowledged, and its folder keeps them."
                + " To go on with the leader's history, move the folder aside and start on an empty"
                + " one. To go back to this one, do that on all the other nodes.")
            .formatted(leader));
  }

  /** How many terms a recovery skips, so that its log is better than any that it gave up. */
  static long termsForRecovery() {
    return SKIPPED_TERMS + ThreadLocalRandom.current().nextLong(SKIPPED_TERMS);
  }

  /**
   * For histories that parted before there were marks. Half will do, since the absent members may
   * have been some terms ahead of the recovery.
   */
  static boolean recoveredSince(TermIndex applied, long leaderTerm) {
    return leaderTerm - applied.getTerm() >= SKIPPED_TERMS / 2;
  }

  static boolean contradicts(AppendEntriesRequestProto request, TermIndex applied) {
    return (request.hasPreviousLog()
            && contradicts(TermIndex.valueOf(request.getPreviousLog()), applied))
        || request.getEntriesList().stream()
            .anyMatch(entry -> contradicts(TermIndex.valueOf(entry), applied));
  }

  /** Whether no one log can hold both positions. */
  static boolean contradicts(TermIndex logged, TermIndex applied) {
    if (logged.getIndex() == applied.getIndex()) {
      return logged.getTerm() != applied.getTerm();
    }
    return logged.getIndex() < applied.getIndex() && logged.getTerm() > applied.getTerm();
  }
}
