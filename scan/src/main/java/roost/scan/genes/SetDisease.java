package roost.scan.genes;

import java.util.function.IntToDoubleFunction;
import roost.scan.stats.FittedDisease;
import roost.scan.stats.Trait;

/**
 * A gene test's disease, as the full fits of single variants take it.
 *
 * @param odds by slot, as {@link Odds} has them
 */
@SuppressWarnings("ArrayRecordComponent")
record SetDisease(Trait trait, float[] odds, IntToDoubleFunction offsets) implements FittedDisease {
  @Override
  public boolean has(int slot) {
    return !Float.isNaN(odds[slot]);
  }

  @Override
  public boolean isCase(int slot) {
    return odds[slot] > 0;
  }

  @Override
  public double logOdds(int slot) {
    return Odds.varies(odds[slot]) ? Odds.logOf(odds[slot]) : Double.NaN;
  }

  @Override
  public double offset(int slot) {
    return offsets.applyAsDouble(slot);
  }
}
