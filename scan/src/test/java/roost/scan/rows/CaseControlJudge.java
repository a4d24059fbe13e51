package roost.scan.rows;

import java.util.Arrays;
import java.util.List;
import org.apache.commons.math3.analysis.solvers.BrentSolver;
import roost.scan.levels.SmallLevels;
import roost.scan.rows.Reduction.Row;

/** Holds rows to the tolerances of docs/statistics.md, against fits on their called samples. */
public record CaseControlJudge(Cohort cohort, String phenotype) {
  public record Effect(double beta, double error) {}

  /** An SE beyond this stands for the infinite one of carriers who can only be controls. */
  static final double NO_INFORMATION = 1e3;

  /** A level that takes more of V may make a row conditional. */
  private static final double SMALL_LEVEL = SmallLevels.SLIGHT;

  /** The same for rows that may be conditional, which {@link SmallLevelsTest} holds to account. */
  List<String> missesBesideSmallLevels(List<Row> rows) {
    return misses(rows.parallelStream().filter(row -> !isConditional(row)).toList());
  }

  private boolean isConditional(Row row) {
    Regression data = new Regression(cohort, phenotype, cohort.variants.get(row.variant()));
    return !data.factors.isEmpty()
        && !Double.isNaN(row.log10P())
        && row.samples() == data.y.length
        && new LogisticOracle(data).shortfall() > SMALL_LEVEL;
  }

  List<String> misses(List<Row> rows) {
    return rows.parallelStream().map(this::miss).filter(miss -> !miss.isEmpty()).toList();
  }

  private String miss(Row row) {
    Regression data = new Regression(cohort, phenotype, cohort.variants.get(row.variant()));
    if (row.samples() != data.y.length) {
      return row + " has the wrong samples";
    }
    if (Arrays.stream(data.y).distinct().count() < 2) {
      return unless(row, "NO_CASE_OR_CONTROL");
    }
    if (data.y.length - data.x.size() < 2) {
      return unless(row, "TOO_FEW_SAMPLES");
    }
    if (data.isMonomorphic()) {
      return unless(row, "MONOMORPHIC");
    }
    LogisticOracle truth = new LogisticOracle(data);
    if (truth.isSeparated()) {
      return unless(row, "PERFECT_FIT");
    }
    if (!Double.isNaN(row.statistic())) {
      return miss(row, row.statistic(), truth);
    }
    // A burden has no Z. Near 1.95, it may be on either side.
    String asNormal = miss(row, Math.clamp(row.beta() / row.error(), -1.94999, 1.94999), truth);
    if (asNormal.isEmpty() || Math.abs(truth.z()) < 1.9) {
      return asNormal;
    }
    return miss(row, Math.copySign(Math.max(1.95, Math.abs(truth.z())), truth.z()), truth);
  }

  private static String miss(Row row, double z, LogisticOracle truth) {
    if (!(Math.abs(z - truth.z()) <= 0.02 + 0.01 * Math.abs(truth.z()))) {
      return row + " should have Z " + truth.z();
    }
    if (Math.abs(z) < 1.95) {
      return missOfNormalRow(row, z, truth);
    }
    double[] range = truth.log10PRange();
    if (!(row.log10P() >= 1.03 * range[0] - 0.15 && row.log10P() <= 0.97 * range[1] + 0.15)) {
      return row + " should have a log10 P in " + Arrays.toString(range);
    }
    return truth.firth(row.beta()).anyMatch(peak -> isNear(row, peak, truth.score))
        ? ""
        : row + " should have one of " + truth.firth(row.beta()).toList();
  }

  private static String unless(Row row, String note) {
    return row.note().equals(note) ? "" : row + " should be " + note;
  }

  private static String missOfNormalRow(Row row, double z, LogisticOracle truth) {
    if (!(Math.abs(row.log10P() - LogisticOracle.log10Normal(z)) < 1e-4)) {
      return row + " should have the normal P";
    }
    double error = Math.min(truth.error(), NO_INFORMATION);
    return Math.abs(Math.min(row.error(), NO_INFORMATION) - error) <= 0.05 * error
            && Math.abs(row.beta() - z * row.error()) <= 1e-4 * Math.abs(row.beta())
        ? ""
        : row + " should have the score test's effect, with SE " + truth.error();
  }

  private static boolean isNear(Row row, Effect firth, double score) {
    return isNear(new Effect(row.beta(), row.error()), row.log10P(), firth, score);
  }

  /** Whether a row of the tails has Firth's BETA, and an SE that claims no more than P and U. */
  public static boolean isNear(Effect row, double log10P, Effect firth, double score) {
    double allowed = Math.max(firth.error() / 4, 0.05 * Math.abs(firth.beta()));
    double byP = log10P < 0 ? Math.abs(row.beta()) / deviate(log10P) : 0;
    double byScore = Math.sqrt(Math.abs(row.beta() / score));
    return Math.abs(row.beta() - firth.beta()) <= allowed
        && row.error() >= Math.max(0.9 * firth.error(), Math.max(0.9999 * byP, 0.95 * byScore))
        && row.error() <= Math.max(1.1 * firth.error(), Math.max(1.001 * byP, 1.05 * byScore));
  }

  private static double deviate(double log10P) {
    return new BrentSolver(1e-9, 1e-14)
        .solve(200, z -> LogisticOracle.log10Normal(z) - log10P, 0, 1 + Math.sqrt(-5 * log10P));
  }
}
