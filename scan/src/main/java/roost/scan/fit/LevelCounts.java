package roost.scan.fit;

/**
 * Compares the sizes of one covariate's levels, among a model's own samples, with those at the fit.
 * Lost rows only shrink levels, so whatever one has gained was recoded.
 */
final class LevelCounts {
  private static final int FEW_CORRECTIONS = 5;
  private static final double MOST_CORRECTED_SHARE = 0.02;

  private int samples;
  private long gained;
  private long inEmptiedLevels;

  /** The level without a column, which also takes every name that the fit didn't know. */
  private long changeOfBaseline;

  /** Takes one level's {@link CovariateCheck#values}. */
  void add(Recipe.Spread fitted, double[] values) {
    if (samples == 0) {
      samples = values.length;
      changeOfBaseline = Extent.present(values).count() - samples;
    }
    long then = Math.round(fitted.mean() * samples);
    long now = Extent.present(values).filter(value -> value > 0).count();
    gained += Math.max(0, now - then);
    inEmptiedLevels += now == 0 ? then : 0;
    changeOfBaseline -= now - then;
  }

  boolean showAChange() {
    long recoded = gained + Math.max(0, changeOfBaseline);
    return recoded > FEW_CORRECTIONS
        && (inEmptiedLevels > FEW_CORRECTIONS || recoded > MOST_CORRECTED_SHARE * samples);
  }
}
