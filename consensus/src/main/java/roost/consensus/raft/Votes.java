package roost.consensus.raft;

import java.util.HashSet;
import java.util.Set;

/**
 * The votes that this member has got in its latest election. Ratis counts them too, but outside its
 * lock, so an election that stalls can act in a later term. Thread-safe.
 */
final class Votes {
  private final int quorum;
  private final Set<String> voters = new HashSet<>();
  private long term = -1;

  Votes(int quorum) {
    this.quorum = quorum;
  }

  synchronized void granted(long inTerm, String member) {
    if (inTerm > term) {
      term = inTerm;
      voters.clear();
    }
    if (inTerm == term) {
      voters.add(member);
    }
  }

  synchronized boolean haveWon(long inTerm) {
    return 1 + (inTerm == term ? voters.size() : 0) >= quorum;
  }
}
