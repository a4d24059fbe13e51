package roost.scan.exact;

import java.util.Arrays;
import java.util.function.IntToDoubleFunction;
import org.jspecify.annotations.Nullable;

/**
 * A disease's fit on all of its samples.
 *
 * @param odds by slot, as {@link Odds} has them
 * @param spreads by slot, xᵀH⁻¹x to within 4%
 * @param slopes the covariates that aren't redundant among its samples
 * @param varyingSlopes the same among those whose outcome is not certain
 * @param coefficients of the slopes and levels, if the fit was made on the design's own columns
 */
@SuppressWarnings("ArrayRecordComponent")
public record WholeFit(
    float[] odds,
    float[] spreads,
    Deep deep,
    boolean hasCertain,
    int slopes,
    int varyingSlopes,
    double @Nullable [] coefficients) {

  /** The slots whose log odds pass {@link Odds#DEPTH}, and by how much. */
  public record Deep(int[] slots, double[] excesses) {
    /** Those of some slots in order whose log odds do. */
    public static Deep among(int[] candidates, IntToDoubleFunction logOdds) {
      IntToDoubleFunction excess = slot -> Math.abs(logOdds.applyAsDouble(slot)) - Odds.DEPTH;
      int[] slots =
          Arrays.stream(candidates).filter(slot -> excess.applyAsDouble(slot) > 0).toArray();
      return new Deep(slots, Arrays.stream(slots).mapToDouble(excess).toArray());
    }

    public boolean isEmpty() {
      return slots.length == 0;
    }

    /** 0 for any other slot. */
    public float excess(int slot) {
      int place = Arrays.binarySearch(slots, slot);
      return place < 0 ? 0 : (float) excesses[place];
    }
  }
}
