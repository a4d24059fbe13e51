package roost.scan.fit;

import java.util.BitSet;
import java.util.Random;
import roost.api.BadInputException;
import roost.scan.table.Distribution;
import roost.scan.table.Phenotype;
import roost.scan.table.Table;

/** A phenotype as its fit saw it. See journal/model-fits-table.md. */
sealed interface FittedPhenotype {
  /** Below this, predictions of the old column add more variance to the new than they remove. */
  double LEAST_CORRELATION = 0.5;

  /** Predictions with a smaller mean square change no row much, whatever they were made for. */
  double HARMLESS = 0.01;

  boolean linear();

  /** Takes {@link #values}, and the same samples' predictions. */
  boolean isReplacedBy(double[] values, double[] predictions);

  /** Whether these values would have shown it, had they been replaced. */
  boolean vouchesFor(double[] values);

  /** A quick sign that they fit, whatever the predictions. */
  default boolean isUnchangedIn(double[] values) {
    return false;
  }

  default Verdict judge(double[] values, double[] predictions) {
    if (isReplacedBy(values, predictions)) {
      return Verdict.CHANGED;
    }
    boolean harmless = Extent.present(predictions).map(p -> p * p).average().orElse(0) < HARMLESS;
    return harmless || vouchesFor(values) || Agreement.of(values, predictions).isAboveZero()
        ? Verdict.FITS
        : Verdict.UNSURE;
  }

  /**
   * With sums of its values.
   *
   * @param withOwnRanks the values' correlation with their ranks
   */
  record Summed(boolean linear, double withOwnRanks, GroupSums sums) implements FittedPhenotype {
    static Summed of(boolean linear, double[] values, Random secret) {
      GroupSums sums = GroupSums.of(values, secret);
      return new Summed(linear, Agreement.of(values, sums.standard(values)).correlation(), sums);
    }

    @Override
    public boolean isUnchangedIn(double[] values) {
      return sums.areSurelyOf(values);
    }

    /** It goes by ranks, which no recoding changes that keeps the order. */
    @Override
    public boolean isReplacedBy(double[] values, double[] predictions) {
      Slope slope = sums.slopeOn(standardRanks(values));
      if (slope.value() < LEAST_CORRELATION * withOwnRanks && slope.misses(withOwnRanks, 0)) {
        // A table that has kept only a narrow range of the values has a low slope too.
        return sums.shareLeftIn(values) >= 1 || sums.differFrom(values);
      }
      return !slope.misses(0, 0) && Agreement.of(values, predictions).isBelowZero();
    }

    @Override
    public boolean vouchesFor(double[] values) {
      if (sums.areExplainedByRaw(values)
          || sums.areExplainedBy(Extent.of(values).standard(values))) {
        return true;
      }
      double[] ranks = standardRanks(values);
      return sums.areExplainedBy(ranks) || sums.slopeOn(ranks).isSurelyPositive();
    }

    private static double[] standardRanks(double[] values) {
      double[] ranks = Distribution.rankNormal(Extent.presentValues(values));
      double[] column = values.clone();
      for (int sample = 0, next = 0; sample < column.length; sample++) {
        if (!Double.isNaN(column[sample])) {
          column[sample] = ranks[next++];
        }
      }
      return Extent.of(column).standard(column);
    }
  }

  /** Of a model without sums, whose summary tells roughly how well it predicted. */
  record Summarised(boolean linear, Agreement agreement) implements FittedPhenotype {
    /** If the number of samples differs by less than this share, so little is left to chance. */
    private static final double SAME_SAMPLES = 0.05;

    private static final double ERRORS_IN_SAME_SAMPLES = 2;
    private static final double ERRORS_OF_A_FALL = 3;

    /** The summary's gain is in what the covariates leave, which may be a sixteenth. */
    private static final double LEAST_BESIDE_COVARIATES = 0.25;

    @Override
    public boolean isReplacedBy(double[] values, double[] predictions) {
      Agreement now = Agreement.of(values, predictions);
      double then = agreement.correlation();

      boolean turned = now.correlation() < 0 && now.errorsAbove(then) < -ERRORS_IN_SAME_SAMPLES;
      boolean fell = now.errorsAbove(LEAST_BESIDE_COVARIATES * then) < -ERRORS_OF_A_FALL;
      return (vouchesFor(values) && then > 0 && (turned || fell)) || now.isBelowZero();
    }

    @Override
    public boolean vouchesFor(double[] values) {
      long samples = Extent.present(values).count();
      return Math.abs(samples - agreement.samples()) <= SAME_SAMPLES * agreement.samples();
    }
  }

  /**
   * NaN where there is none.
   *
   * @param rows the table's row for each of the model's samples, or {@link Table#NO_ROW}
   */
  static double[] values(Phenotype phenotype, int[] rows) {
    int[] some = rows.clone();
    for (int i = 0; i < some.length; i++) {
      some[i] = Math.max(0, some[i]);
    }
    double[] values = phenotype.values(some);
    for (int i = 0; i < some.length; i++) {
      values[i] = rows[i] == Table.NO_ROW ? Double.NaN : values[i];
    }
    return values;
  }

  /** Rows without genotypes, such as a spreadsheet's mean, don't make a disease a measurement. */
  default void checkKind(Phenotype now, BitSet known, String path) throws BadInputException {
    if (linear() ? now.kind() != Phenotype.Kind.LINEAR : !now.isDiseaseAmong(known::get)) {
      throw new BadInputException(
          "Phenotype %s was %s when the model of %s was fitted, and is now %s. Run roost fit again, or give the column as it was."
              .formatted(now.name(), kind(linear()), path, kind(!linear())));
    }
  }

  private static String kind(boolean linear) {
    return linear ? "a measurement" : "case/control";
  }
}
