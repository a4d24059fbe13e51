package roost.scan.levels;

import static roost.scan.genotype.Piece.UNITS_PER_COPY;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import roost.scan.stats.Called;
import roost.scan.stats.LinearRow;
import roost.scan.stats.Vectors;
import roost.scan.sums.CarrierLister;
import roost.scan.sums.Carriers;
import roost.scan.sums.Design;
import roost.scan.sums.Listed;

/** A phenotype's null model with an intercept for each of some levels. Not thread-safe. */
public final class LevelFit {
  /** The values of a column that are not 0. */
  @FunctionalInterface
  public interface Genotype {
    /** A slot's values add up, and those of slots outside the fit are passed over. */
    void addTo(Sink sink);

    static Genotype of(Carriers carriers) {
      Listed listed = new CarrierLister().of(carriers);
      return sink -> {
        for (int i = listed.from(); i < listed.to(); i++) {
          sink.add(listed.slots()[i], (double) listed.units()[i] / UNITS_PER_COPY);
        }
      };
    }
  }

  @FunctionalInterface
  public interface Sink {
    void add(int slot, double copies);
  }

  /**
   * A column's score U, and its variance V, which for a linear phenotype is in residual variances.
   *
   * @param squares Σwg²
   * @param whitened L⁻¹Σwgx
   */
  @SuppressWarnings("ArrayRecordComponent")
  public record Score(double score, double variance, double squares, double[] whitened) {
    public boolean varies() {
      return variance > Called.MONOMORPHIC * squares;
    }

    public double z() {
      return score / Math.sqrt(variance);
    }
  }

  final Levels levels;
  final Within within;

  /** By sample. */
  final double[] weights;

  final double[] residuals;

  private final int[] sampleOfSlot;

  /** L⁻¹Σrx, which is what the fit's last step has left. */
  private final double[] left;

  /** By sample, and 0 between uses. */
  private final double[] copies;

  /** Least squares, of values by slot. */
  public static LevelFit linear(
      Design design, List<float[]> more, Levels levels, IntToDoubleFunction values) {
    double[] weights = new double[levels.samples()];
    Arrays.fill(weights, 1);
    Within within = new Within(design, more, levels);
    within.weigh(weights);
    double[] residuals = Arrays.stream(levels.slots).mapToDouble(values).toArray();
    within.centre(weights, residuals);
    Vectors.addScaled(residuals, -1, within.fitted(within.whitenedSum(residuals)));
    return new LevelFit(design, levels, within, weights, residuals, within.newVector());
  }

  LevelFit(
      Design design,
      Levels levels,
      Within within,
      double[] weights,
      double[] residuals,
      double[] left) {
    this.levels = levels;
    this.within = within;
    this.weights = weights;
    this.residuals = residuals;
    this.left = left;
    copies = new double[weights.length];
    sampleOfSlot = new int[design.slots()];
    Arrays.fill(sampleOfSlot, -1);
    for (int i = 0; i < weights.length; i++) {
      sampleOfSlot[levels.slots[i]] = i;
    }
  }

  public Levels levels() {
    return levels;
  }

  /** −1 for a slot outside the fit. */
  public int sampleOf(int slot) {
    return sampleOfSlot[slot];
  }

  /** By sample. Not to be changed. */
  public double[] residuals() {
    return residuals;
  }

  /** The covariates that are not redundant. */
  public int slopes() {
    return within.slopes();
  }

  public int rank() {
    return levels.count() + slopes();
  }

  /** Σw. */
  public double weight() {
    return IntStream.range(0, levels.count()).mapToDouble(within::weightOf).sum();
  }

  /** Its cost goes with the values that are not 0. */
  public Score scoreOf(Genotype genotype) {
    BitSet carriers = new BitSet();
    BitSet slots = new BitSet();
    genotype.addTo(
        (slot, value) -> {
          int sample = sampleOfSlot[slot];
          if (sample >= 0) {
            carriers.set(sample);
            slots.set(slot);
            copies[sample] += value;
          }
        });
    double[] whitened = within.newVector();
    double[] row = within.newVector();
    // The covariates lie in the order of the slots, and a column with its gaps may need most.
    for (int slot = slots.nextSetBit(0); slot >= 0; slot = slots.nextSetBit(slot + 1)) {
      int i = sampleOfSlot[slot];
      within.add(i, weights[i] * copies[i], row, whitened);
    }
    double score = 0;
    double squares = 0;
    double ofLevels = 0;
    for (int i = carriers.nextSetBit(0); i >= 0; ) {
      int level = levels.levelOf(i);
      double sum = 0;
      for (; i >= 0 && i < levels.end(level); i = carriers.nextSetBit(i + 1)) {
        double weighted = weights[i] * copies[i];
        sum += weighted;
        score += residuals[i] * copies[i];
        squares += weighted * copies[i];
        copies[i] = 0;
      }
      ofLevels += sum * sum / within.weightOf(level);
    }
    within.whiten(whitened);
    return new Score(
        score - Vectors.dot(whitened, left),
        squares - ofLevels - Vectors.dot(whitened, whitened),
        squares,
        whitened);
  }

  /** A column's and the residuals, in the order of their slots. */
  public LinearRow.Samples samplesOf(Genotype genotype, Score score) {
    double[] adjusted = adjusted(copiesOf(genotype), score);
    int[] slots =
        IntStream.range(0, sampleOfSlot.length).filter(slot -> sampleOf(slot) >= 0).toArray();
    return new LinearRow.Samples(
        slots,
        IntStream.of(slots).mapToDouble(slot -> adjusted[sampleOf(slot)]).toArray(),
        IntStream.of(slots).mapToDouble(slot -> residuals[sampleOf(slot)]).toArray());
  }

  /** A new array, by sample. */
  double[] copiesOf(Genotype genotype) {
    double[] all = new double[weights.length];
    genotype.addTo(
        (slot, value) -> {
          if (sampleOfSlot[slot] >= 0) {
            all[sampleOfSlot[slot]] += value;
          }
        });
    return all;
  }

  /** A new array with what the levels and covariates leave of a column's copies. */
  double[] adjusted(double[] ofSamples, Score score) {
    double[] adjusted = ofSamples.clone();
    within.centre(weights, adjusted);
    Vectors.addScaled(adjusted, -1, within.fitted(score.whitened()));
    return adjusted;
  }
}
