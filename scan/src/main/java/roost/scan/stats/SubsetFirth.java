package roost.scan.stats;

import java.util.function.IntPredicate;
import java.util.function.IntToDoubleFunction;
import roost.scan.stats.SummedRegression.DigitsLost;

/** Firth's fit of any genotype on some of a disease's samples. It approximates nothing. */
public final class SubsetFirth {
  private SubsetFirth() {}

  /**
   * Returns Firth's own BETA and SE.
   *
   * @param copies in the order of the slots
   */
  public static Result fit(
      RawCovariates covariates,
      IntPredicate isCase,
      IntToDoubleFunction offsets,
      int[] slots,
      double[] copies,
      Runnable progress) {
    LogisticModel model = new LogisticModel(slots, isCase, offsets);
    try {
      return fit(
          model,
          new SummedRegression(
              covariates.design,
              slots,
              found -> found.keptSlopes() == covariates.columns(),
              progress),
          copies);
    } catch (DigitsLost _) {
      return covariates.onSlots(slots, progress, raw -> fit(model, raw, copies));
    }
  }

  private static Result fit(LogisticModel model, Regression regression, double[] copies) {
    model.startLevel();
    if (!LogisticFit.fit(model, regression)) {
      model.startLevel();
    }
    Result result = new Result();
    new Firth(model, regression, copies).fit(result);
    return result;
  }
}
