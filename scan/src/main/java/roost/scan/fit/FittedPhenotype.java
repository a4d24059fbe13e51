package roost.scan.fit;

import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;
import roost.api.BadInputException;
import roost.scan.table.Distribution;
import roost.scan.table.Phenotype;
import roost.scan.table.Table;

/** A phenotype as its fit saw it. See journal/model-fits-table.md. */
sealed interface FittedPhenotype {
  boolean linear();

  /** Takes {@link #values}, and the same samples' predictions. */
  boolean isReplacedBy(double[] values, double[] predictions);

  /** With the ranks that some samples had, which no recoding changes that keeps the order. */
  record Witnessed(boolean linear, Witnesses ranks) implements FittedPhenotype {
    /** Below this, predictions of the old column add more variance to the new than they remove. */
    private static final double LEAST_CORRELATION = 0.5;

    static Witnessed of(Phenotype phenotype, int[] rows) {
      double[] values = values(phenotype, rows);
      int[] present =
          IntStream.range(0, rows.length).filter(i -> !Double.isNaN(values[i])).toArray();
      double[] ranks =
          Distribution.rankNormal(Arrays.stream(present).mapToDouble(i -> values[i]).toArray());
      for (int i = 0; i < present.length; i++) {
        values[present[i]] = ranks[i];
      }
      return new Witnessed(phenotype.kind() == Phenotype.Kind.LINEAR, Witnesses.of(values));
    }

    @Override
    public boolean isReplacedBy(double[] values, double[] predictions) {
      Witnesses.Pairs pairs = ranks.beside(values);
      double median = Witnesses.median(pairs.then());
      if (Arrays.stream(pairs.then()).filter(rank -> rank != median).count() <= Witnesses.FEW) {
        return Agreement.of(values, predictions).isBelowZero();
      }
      Agreement withItself = Agreement.of(pairs.now(), Distribution.rankNormal(pairs.then()));
      return withItself.correlation() < LEAST_CORRELATION;
    }
  }

  /** Of a model without witnesses, whose summary tells roughly how well it predicted. */
  record Summarised(boolean linear, Agreement agreement) implements FittedPhenotype {
    /** If the number of samples differs by less than this share, so little is left to chance. */
    private static final double SAME_SAMPLES = 0.05;

    private static final double ERRORS_IN_SAME_SAMPLES = 2;

    @Override
    public boolean isReplacedBy(double[] values, double[] predictions) {
      Agreement now = Agreement.of(values, predictions);
      double then = agreement.correlation();
      boolean turned =
          Math.abs(now.samples() - agreement.samples()) <= SAME_SAMPLES * agreement.samples()
              && now.correlation() * then < 0
              && Math.abs(now.errorsAbove(then)) > ERRORS_IN_SAME_SAMPLES;
      return turned || now.isBelowZero();
    }
  }

  /**
   * NaN where there is none.
   *
   * @param rows the table's row for each of the model's samples, or {@link Table#NO_ROW}
   */
  static double[] values(Phenotype phenotype, int[] rows) {
    return Arrays.stream(rows)
        .mapToDouble(row -> row == Table.NO_ROW ? Double.NaN : phenotype.value(row))
        .toArray();
  }

  /** Rows without genotypes, such as a spreadsheet's mean, don't make a disease a measurement. */
  default void checkKind(Phenotype now, int[] rows, String path) throws BadInputException {
    BitSet known = new BitSet();
    Arrays.stream(rows).filter(row -> row != Table.NO_ROW).forEach(known::set);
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
