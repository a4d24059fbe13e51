package roost.scan.rows;

import java.util.Arrays;
import java.util.List;
import roost.scan.rows.LogisticOracle.Effect;
import roost.scan.rows.Reduction.Row;

/** Holds rows to the tolerances of docs/statistics.md, against fits on their called samples. */
record CaseControlJudge(Cohort cohort, String phenotype) {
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
    if (!(Math.abs(row.statistic() - truth.z()) <= 0.02 + 0.01 * Math.abs(truth.z()))) {
      return row + " should have Z " + truth.z();
    }
    if (Math.abs(row.statistic()) < 2) {
      if (!(Math.abs(row.log10P() - LogisticOracle.log10Normal(row.statistic())) < 1e-4)) {
        return row + " should have the normal P";
      }
    } else {
      double[] range = truth.log10PRange();
      if (!(row.log10P() >= 1.03 * range[0] - 0.15 && row.log10P() <= 0.97 * range[1] + 0.15)) {
        return row + " should have a log10 P in " + Arrays.toString(range);
      }
    }
    return truth.firth(row.beta()).anyMatch(peak -> isNear(row, peak))
        ? ""
        : row + " should have one of " + truth.firth(row.beta()).toList();
  }

  private static String unless(Row row, String note) {
    return row.note().equals(note) ? "" : row + " should be " + note;
  }

  private static boolean isNear(Row row, Effect firth) {
    double allowed = Math.max(firth.error() / 4, 0.05 * Math.abs(firth.beta()));
    return Math.abs(row.beta() - firth.beta()) <= allowed
        && Math.abs(row.error() - firth.error()) <= 0.1 * firth.error();
  }
}
