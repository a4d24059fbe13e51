package roost.scan.casecontrol;

import java.io.IOException;
import java.util.function.IntToDoubleFunction;
import roost.scan.exact.Odds;
import roost.scan.exact.WholeFit;
import roost.scan.sums.Design;
import roost.scan.support.DoubleStore;

/**
 * A disease's offsets, for the few rows that can't start from its odds. Mostly they take no room.
 */
@FunctionalInterface
interface Offsets {
  Offsets NONE = _ -> _ -> 0;

  /** By slot, for those that have the phenotype. Takes the model's {@link Odds}. */
  IntToDoubleFunction given(float[] odds);

  static Offsets of(IntToDoubleFunction offsets, WholeFit fit, Design design, DoubleStore store)
      throws IOException {
    if (areZero(offsets, fit.odds())) {
      return NONE;
    }
    double[] coefficients = fit.coefficients();
    if (coefficients != null && !fit.hasCertain() && fit.deep().isEmpty()) {
      // That is right to about 1e-6, where a prediction is known to 1e-3.
      return odds ->
          slot ->
              odds[slot] == 0 ? 0 : Odds.logOdds(odds[slot]) - design.predict(slot, coefficients);
    }
    float[] bySlot = new float[design.slots()];
    for (int slot = 0; slot < bySlot.length; slot++) {
      bySlot[slot] = (float) offsets.applyAsDouble(slot);
    }
    DoubleStore.StoredFloats stored = store.add(bySlot);
    return _ -> {
      float[] fetched = stored.fetch(new DoubleStore.Buffer());
      return slot -> fetched[slot];
    };
  }

  private static boolean areZero(IntToDoubleFunction offsets, float[] odds) {
    for (int slot = 0; slot < odds.length; slot++) {
      if (odds[slot] != 0 && offsets.applyAsDouble(slot) != 0) {
        return false;
      }
    }
    return true;
  }
}
