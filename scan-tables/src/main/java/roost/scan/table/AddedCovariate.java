package roost.scan.table;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.UnaryOperator;
import roost.scan.support.Indexes;
import roost.scan.table.Covariates.Covariate;

/**
 * A covariate that explains more of a model's predictions than chance would. A fit's own covariates
 * explain none, so this needs no names, and finds a column that was replaced since.
 *
 * @param isHeritable whether it clearly comes from the genotypes, as BMI does, and doesn't shape
 *     them, as ancestry does
 */
public record AddedCovariate(String name, boolean isHeritable) {
  /** In standard errors. */
  private static final double CLEAR = 4;

  /** Reads all lines of some predictions, which only added covariates call for. */
  @FunctionalInterface
  public interface Lines {
    /** The odd autosomes' part of the predictions less the even ones', or its opposite. */
    double[] contrast() throws IOException;
  }

  /**
   * Finds them.
   *
   * @param whole the predictions from all autosomes
   * @param ownRows the row of each, or {@link Table#NO_ROW}
   */
  public static List<AddedCovariate> among(
      Covariates covariates, double[] whole, Lines lines, int[] ownRows) throws IOException {
    int[] known =
        Indexes.below(ownRows.length, i -> ownRows[i] != Table.NO_ROW && !Double.isNaN(whole[i]));
    UnaryOperator<double[]> byRow =
        given -> {
          double[] placed = new double[covariates.rows()];
          Arrays.fill(placed, Double.NaN);
          for (int i : known) {
            placed[ownRows[i]] = given[i];
          }
          return placed;
        };
    double[] values = byRow.apply(whole);
    List<Covariate> clear =
        covariates.named().parallelStream()
            .filter(covariate -> Explained.of(covariate, values).isClear())
            .toList();
    double[] contrast = clear.isEmpty() ? values : byRow.apply(lines.contrast());
    List<AddedCovariate> added = new ArrayList<>();
    for (Covariate covariate : clear) {
      boolean isHeritable =
          isHeritable(Explained.of(covariate, values), Explained.of(covariate, contrast));
      added.add(new AddedCovariate(covariate.name(), isHeritable));
    }
    return added;
  }

  /**
   * Ancestry makes the two halves' parts go together, by at least as much as it explains of both. A
   * covariate that they cause leaves them independent. Each difference is four covariances.
   */
  private static boolean isHeritable(Explained ofSum, Explained ofContrast) {
    double together = ofSum.variance() - ofContrast.variance();
    double explained = ofSum.explained() - ofContrast.explained();
    double error = (ofSum.variance() + ofContrast.variance()) / Math.sqrt(ofSum.samples());
    return explained - together > Math.max(explained / 2, CLEAR * error);
  }

  /** One word, which {@link #parse} reads. */
  String coded() {
    return (isHeritable ? '+' : '-') + name;
  }

  static AddedCovariate parse(String coded) {
    return new AddedCovariate(coded.substring(1), coded.charAt(0) == '+');
  }
}
