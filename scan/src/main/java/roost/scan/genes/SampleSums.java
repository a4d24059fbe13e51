package roost.scan.genes;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Arrays;
import roost.scan.fit.Binary;
import roost.scan.stats.Equations;
import roost.scan.sums.Design;
import roost.scan.sums.Layout;
import roost.scan.sums.NarrowSums;

/** A null model's sums over some samples: Σwxxᵀ, Σrx, and how many there are. Immutable. */
final class SampleSums {
  /** An intercept for so many samples changes Z by under a quarter of its stated accuracy. */
  private static final int LARGE_LEVEL = 200;

  final int samples;
  final int cases;

  /** Σr². */
  final double squares;

  /** Σw. */
  final double weight;

  private final Design design;
  private final double[] sums;
  private final int[] byLevel;

  /** Takes the samples' weights and residuals, in the order of their slots. */
  SampleSums(Design design, int[] slots, double[] weights, double[] residuals) {
    this.design = design;
    sums = Layout.allocate(design.layout().sampleSums());
    NarrowSums summer = new NarrowSums(design);
    summer.sumWeights(slots, weights, sums);
    summer.addResiduals(slots, residuals, sums);
    byLevel = new int[design.layout().levels()];
    int positive = 0;
    double squared = 0;
    double weighed = 0;
    for (int i = 0; i < slots.length; i++) {
      byLevel[design.level(slots[i])]++;
      positive += residuals[i] > 0 ? 1 : 0;
      squared += residuals[i] * residuals[i];
      weighed += weights[i];
    }
    samples = slots.length;
    cases = positive;
    squares = squared;
    weight = weighed;
  }

  /** Those of all but some samples. */
  SampleSums(SampleSums all, SampleSums some) {
    design = all.design;
    samples = all.samples - some.samples;
    cases = all.cases - some.cases;
    squares = all.squares - some.squares;
    weight = all.weight - some.weight;
    sums = new double[design.layout().sampleSums()];
    Arrays.setAll(sums, i -> all.sums[i] - some.sums[i]);
    byLevel = new int[all.byLevel.length];
    Layout layout = design.layout();
    for (int level = 0; level < byLevel.length; level++) {
      byLevel[level] = all.byLevel[level] - some.byLevel[level];
      if (byLevel[level] == 0) {
        Arrays.fill(sums, layout.weights(level), layout.weights(level + 1), 0);
      }
    }
  }

  /** Reads what {@link #write} wrote. */
  SampleSums(Design design, DataInput in) throws IOException {
    this.design = design;
    samples = in.readInt();
    cases = in.readInt();
    squares = in.readDouble();
    weight = in.readDouble();
    sums = Binary.readDoubles(in);
    byLevel = Binary.readInts(in);
  }

  void write(DataOutput out) throws IOException {
    out.writeInt(samples);
    out.writeInt(cases);
    out.writeDouble(squares);
    out.writeDouble(weight);
    Binary.writeDoubles(Arrays.copyOf(sums, design.layout().sampleSums()), out);
    Binary.writeInts(byLevel, out);
  }

  /** Σr², or for a disease Σw. */
  double spread(boolean linear) {
    return linear ? squares : weight;
  }

  /** The levels that have a sample. */
  int levels() {
    return (int) Arrays.stream(byLevel).filter(size -> size > 0).count();
  }

  /**
   * By level: the share of itself by which a disease's V is too small there, since an intercept
   * that is fitted to m samples takes an m-th of their weight away. Empty if no level is small.
   */
  double[] shortfalls() {
    return Arrays.stream(byLevel).noneMatch(size -> size > 1 && size < LARGE_LEVEL)
        ? new double[0]
        : Arrays.stream(byLevel).mapToDouble(size -> size > 1 ? 1.0 / (size - 1) : 0).toArray();
  }

  int terms() {
    return design.layout().slopes() + design.layout().levels();
  }

  Equations factor() {
    Equations equations = new Equations(design);
    equations.factorDirect(sums);
    return equations;
  }

  /** L⁻¹Σrx. */
  double[] whitenedScore(Equations equations) {
    double[] score = equations.newVector();
    equations.whiten(sums, design.layout()::residuals, score);
    return score;
  }
}
