package roost.scan.table;

import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.ObjIntConsumer;
import roost.scan.support.Indexes;
import roost.scan.table.Covariates.Covariate;

/**
 * A covariate that explains more of a model's predictions than chance would. A fit's own covariates
 * explain none, so this needs no names, and finds a column that was replaced since.
 *
 * @param isHeritable whether it may come from the genotypes, as BMI does. Ancestry shapes them
 */
public record AddedCovariate(String name, boolean isHeritable) {
  private static final int AUTOSOMES = 22;

  /** The autosomes are dealt to so many, which bounds the memory. */
  private static final int PARTS = 8;

  /** Reads all lines of some predictions, which only added covariates call for. */
  @FunctionalInterface
  public interface Lines {
    /** Hands on each line that there is, with its number. */
    void giveTo(ObjIntConsumer<double[]> taker) throws IOException;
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
    double[] values = new double[covariates.rows()];
    Arrays.fill(values, Double.NaN);
    Arrays.stream(known).forEach(i -> values[ownRows[i]] = whole[i]);
    List<Covariate> clear =
        covariates.named().parallelStream()
            .filter(covariate -> Explained.of(covariate, values).isClear())
            .toList();
    if (clear.isEmpty()) {
      return List.of();
    }
    List<String> heritable = heritableAmong(clear, covariates.complete(), lines, known, ownRows);
    return clear.stream()
        .map(own -> new AddedCovariate(own.name(), heritable.contains(own.name())))
        .toList();
  }

  /** None, unless there is a line for each autosome. */
  private static List<String> heritableAmong(
      List<Covariate> clear, BitSet complete, Lines lines, int[] known, int[] ownRows)
      throws IOException {
    float[][] parts = new float[PARTS][known.length];
    double[] whole = new double[known.length];
    BitSet seen = new BitSet();
    lines.giveTo(
        (values, line) -> {
          for (int i = 0; line <= AUTOSOMES && i < known.length; i++) {
            // A line is the whole less its autosome's part.
            parts[line % PARTS][i] -= (float) values[known[i]];
            whole[i] += values[known[i]] / (AUTOSOMES - 1);
          }
          seen.set(line, line <= AUTOSOMES);
        });
    if (seen.cardinality() < AUTOSOMES) {
      return List.of();
    }
    for (int line = 1; line <= AUTOSOMES; line++) {
      for (int i = 0; i < known.length; i++) {
        parts[line % PARTS][i] += (float) whole[i];
      }
    }
    int[] used =
        Indexes.below(
            known.length, i -> !Double.isNaN(whole[i]) && complete.get(ownRows[known[i]]));
    for (int part = 0; part < PARTS; part++) {
      for (int i = 0; i < used.length; i++) {
        parts[part][i] = parts[part][used[i]];
      }
      parts[part] = Arrays.copyOf(parts[part], used.length);
    }
    return new GenomeParts(List.of(parts), used.length)
        .heritableAmong(clear, Arrays.stream(used).map(i -> ownRows[known[i]]).toArray());
  }

  /** One word, which {@link #parse} reads. */
  String coded() {
    return (isHeritable ? '+' : '-') + name;
  }

  static AddedCovariate parse(String coded) {
    return new AddedCovariate(coded.substring(1), coded.charAt(0) == '+');
  }
}
