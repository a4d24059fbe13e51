package roost.scan.carriers;

import java.util.Optional;
import java.util.function.DoubleUnaryOperator;
import roost.scan.stats.Lattice;

/**
 * What the tails need of a row's fit without the genotype, beside its {@link Terms}. The length of
 * some moves d of the log odds is √Σwd², and that of a sum v of covariates is √(vᵀH⁻¹v).
 */
public interface NullRow {
  /**
   * The fit's error figures.
   *
   * @param score that of U
   * @param weights that of all weights together, as a share
   * @param variance a further one for the others' part of V
   * @param logOdds how far the log odds may be from the true ones, as a length
   * @param adjusted the same for the adjusted genotypes
   * @param stride that of a stride of one copy, where the others hold most of V
   */
  record Errors(
      double score,
      double weights,
      double variance,
      double logOdds,
      double adjusted,
      double stride) {}

  /**
   * What Firth's penalty does through the covariates.
   *
   * @param growth by what share it raises all weights
   * @param length that of its further moves
   * @param revived what groups without cases may add to V at an effect, once they have half a case
   */
  record Penalty(double growth, double length, DoubleUnaryOperator revived) {}

  /**
   * With p = Σ pull·x and c = Σ share·x over the terms: cᵀH⁻¹p, pᵀH⁻¹p and cᵀH⁻¹c as far as they
   * are known, and the lengths that p and c may have beyond that.
   */
  record Products(
      double mixed, double pulled, double shared, double furtherPull, double furtherShare) {}

  /** What the covariates' leverages add to the effect's slope, and its error figure. */
  record Pull(double value, double error) {}

  /** U. */
  double score();

  /** V. */
  double variance();

  Errors errors();

  Penalty penalty();

  Others others();

  Products productsOf(Terms terms);

  /**
   * Σwa(p − p̄) over the terms at an effect, with p = (½ − μ)xᵀH⁻¹x, if their spreads are known.
   */
  default Optional<Pull> pullOfTerms(double effect) {
    return Optional.empty();
  }

  /** Whether every carrier has a term. */
  boolean listsAll();

  /** Whether all genotypes are whole calls. */
  boolean isWhole();

  /** Adds the others' weights, and says whether that shows how they blur U's steps. */
  boolean addOthers(Lattice lattice);

  /** No term's xᵀH⁻¹x is larger. */
  double farthest();
}
