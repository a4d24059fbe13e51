package roost.scan.sums;

import java.util.Arrays;
import roost.scan.sums.Products.Rows;

/** Sums for one phenotype, with vectors across the covariates. */
public final class NarrowSums implements WeightedSums {
  private static final int CHUNK = Packed.ROWS;

  private final Design design;
  private final Layout layout;
  private final Rows rows;
  private final Moments moments;
  private final double[] own;
  private final double[] weights = new double[CHUNK];
  private final double[] residuals = new double[CHUNK];

  public NarrowSums(Design design) {
    this.design = design;
    layout = design.layout();
    rows = new Rows(design.rows, CHUNK);
    moments = new Moments(design);
    own = new double[length()];
  }

  @Override
  public void sumSamples(Panel panel, Listed samples, double[] sums) {
    Arrays.fill(own, 0);
    addSamples(panel, samples, samples.from(), samples.to(), own, 0);
    copy(own, 0, sums);
  }

  /** How many sums its own form has: those of {@link Moments}, and the usable samples. */
  int length() {
    return moments.length() + 1;
  }

  /** Adds to sums of its own form. */
  void addSamples(Panel panel, Listed samples, int from, int to, double[] own, int first) {
    int[] slots = samples.slots();
    double[] values = panel.residuals();
    int usable = 0;
    for (int start = from, end; start < to; start = end) {
      end = design.endOfLevel(slots, start, Math.min(to, start + CHUNK));
      // In so short a loop, many are fetched at once.
      for (int i = start; i < end; i++) {
        residuals[i - start] = values[slots[i]];
      }
      for (int i = 0; i < end - start; i++) {
        int has = Panel.has(residuals[i]);
        usable += has;
        weights[i] = has;
      }
      moments.addWeighted(slots, start, end - start, weights, residuals, own, first);
    }
    own[first + moments.length()] += usable;
  }

  /** Sets the usual layout from its own form. */
  void copy(double[] own, int first, double[] sums) {
    copyMoments(own, first, sums);
    sums[Layout.COUNT] = own[first + moments.length()];
  }

  private void copyMoments(double[] own, int first, double[] sums) {
    Arrays.fill(sums, 0, layout.sampleSums(), 0);
    moments.addTo(sums, 1, own, first);
    moments.copyResiduals(sums, own, first);
  }

  /** Sets the triangle and the weights, with each listed slot's weight given. */
  public void sumWeights(int[] slots, double[] weights, double[] sums) {
    Arrays.fill(residuals, 0);
    Arrays.fill(own, 0);
    for (int from = 0, end; from < slots.length; from = end) {
      end = design.endOfLevel(slots, from, Math.min(slots.length, from + CHUNK));
      System.arraycopy(weights, from, this.weights, 0, end - from);
      moments.addWeighted(slots, from, end - from, this.weights, residuals, own, 0);
    }
    copyMoments(own, 0, sums);
  }

  /** Only Σrx, with the residual for each place in the list. */
  public void addResiduals(int[] slots, double[] given, double[] sums) {
    for (int from = 0; from < slots.length; from += CHUNK) {
      int count = Math.min(CHUNK, slots.length - from);
      System.arraycopy(given, from, residuals, 0, count);
      rows.pick(slots, from, count, layout.columns());
      addResiduals(slots, from, count, sums);
    }
  }

  private void addResiduals(int[] slots, int from, int count, double[] sums) {
    for (int i = 0, end; i < count; i = end) {
      end = design.endOfLevel(slots, from + i, from + count) - from;
      int at = layout.residuals(design.level(slots[from + i]));
      Products.addScaled(rows, layout.columns(), residuals, i, end, sums, at);
    }
  }

  @Override
  public void addCarriers(Panel panel, Listed carriers, int from, int to, double[] sums, int at) {
    for (int start = from, end; start < to; start = end) {
      end = design.endOfLevel(carriers.slots(), start, Math.min(to, start + CHUNK));
      gatherCarriers(panel, carriers, start, end - start, sums, at);
      addCarrierRows(carriers.slots(), start, end - start, sums, at);
    }
  }

  private void gatherCarriers(
      Panel panel, Listed carriers, int from, int count, double[] sums, int at) {
    double[] values = panel.residuals();
    int[] slots = carriers.slots();
    char[] units = carriers.units();
    long copies = 0;
    double score = sums[at + Layout.SCORE];
    double squares = sums[at + Layout.SQUARES];
    for (int i = 0; i < count; i++) {
      double r = values[slots[from + i]];
      double g = units[from + i];
      int usable = units[from + i] & -Panel.has(r);
      weights[i] = usable;
      copies += usable;
      score = Math.fma(g, r, score);
      squares = Math.fma(g, weights[i], squares);
    }
    sums[at + Layout.COPIES] += (double) copies;
    sums[at + Layout.SCORE] = score;
    sums[at + Layout.SQUARES] = squares;
  }

  /** For carriers of one level, whose gw are in {@link #weights}. */
  private void addCarrierRows(int[] slots, int from, int count, double[] sums, int at) {
    rows.pick(slots, from, count, layout.columns());
    int first = at + layout.carriers(design.level(slots[from]));
    Products.addScaled(rows, layout.columns(), weights, 0, count, sums, first);
  }
}
