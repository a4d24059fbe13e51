package roost.scan.stats;

import java.util.BitSet;
import org.jspecify.annotations.Nullable;
import roost.scan.sums.Carriers;

/** A genotype that was tested against a linear phenotype, in the unit of that one's residuals. */
public interface LinearRow {
  /**
   * What least squares found.
   *
   * @param score U = Σg̃r
   * @param squares V = Σg̃²
   * @param variance that of the row's residuals, in the model without the genotype
   * @param rank that model's columns
   * @param mostCopies bounds any sample's g
   */
  record Sums(
      double score, double squares, double variance, int samples, int rank, double mostCopies) {}

  /** The row's own samples, with what the covariates leave of their genotypes and values. */
  @SuppressWarnings("ArrayRecordComponent")
  record Samples(int[] slots, double[] genotypes, double[] residuals) {}

  /** Takes carriers, who may lack the phenotype. */
  interface Counter {
    void add(int slot, double copies);

    void add(Carriers carriers);
  }

  Sums sums();

  /** It may have slots that lack the phenotype. */
  BitSet calledSlots();

  void addCarriers(Counter counter);

  /** Its carriers, if other phenotypes' rows have the same ones and the same covariates. */
  default @Nullable Carriers ofVariant() {
    return null;
  }

  /** This takes a pass over their covariates, so it is the last resort. */
  Samples samples();
}
