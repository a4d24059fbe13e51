package roost.scan.casecontrol;

import java.util.BitSet;
import org.jspecify.annotations.Nullable;
import roost.scan.exact.Odds;
import roost.scan.exact.SoftFit;
import roost.scan.exact.WholeFit;
import roost.scan.stats.Trait;
import roost.scan.support.DoubleStore;
import roost.scan.support.DoubleStore.StoredFloats;

/**
 * One disease's fit on all of its samples, from which its rows start.
 *
 * @param hasOneChance whether neither covariates nor offsets tell its samples apart
 * @param witnesses some samples whose outcome is certain, if they keep a covariate from being
 *     redundant
 */
@SuppressWarnings("ArrayRecordComponent")
record NullModel(
    Offsets offsets,
    Trait trait,
    boolean hasOneChance,
    Stored stored,
    int[] drawEnds,
    BitSet soundDraws,
    Overall overall,
    Ranks ranks,
    @Nullable Leverages leverages,
    Redundancies redundancies,
    int[] witnesses,
    WholeFit.Deep deep,
    boolean hasCertain,
    SoftFit softFit) {
  /**
   * Each slot's {@link Odds}, the sums of {@link ListTotals}, and the members of the {@link Draws}.
   */
  record Stored(StoredFloats odds, StoredFloats listSums, StoredFloats members) {
    long fetchedBytes() {
      return odds.fetchedBytes() + listSums.fetchedBytes() + members.fetchedBytes();
    }
  }

  FetchedModel fetch(DoubleStore.Buffer buffer) {
    return new FetchedModel(this, stored.odds().fetch(buffer));
  }

  /** Whether its rows start with the {@link FirstStep}. */
  boolean takesOneStep() {
    return leverages != null;
  }

  boolean hasDeep() {
    return !deep.isEmpty();
  }

  /** How far a slot's log odds lie beyond those that its {@link Odds} hold. */
  float excess(int slot) {
    return deep.excess(slot);
  }
}
