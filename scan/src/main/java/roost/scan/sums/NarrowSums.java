package roost.scan.sums;

import java.util.function.IntToDoubleFunction;
import roost.scan.sums.Products.Rows;

/** Sums for one phenotype, with vectors across the covariates. */
public final class NarrowSums implements WeightedSums {
  /** The rows of so many samples stay in the first cache between passes. */
  private static final int CHUNK = 96;

  private final Design design;
  private final Layout layout;
  private final Rows rows;
  private final double[] weights = new double[CHUNK];
  private final double[] residuals = new double[CHUNK];

  public NarrowSums(Design design) {
    this.design = design;
    layout = design.layout();
    rows = new Rows(design.rows, CHUNK);
  }

  @Override
  public void addSamples(Panel panel, Listed samples, double[] sums) {
    int[] slots = samples.slots();
    for (int from = samples.from(); from < samples.to(); from += CHUNK) {
      int count = Math.min(CHUNK, samples.to() - from);
      gatherSamples(panel, slots, from, count, sums);
      addWeights(slots, from, count, sums);
      addResiduals(slots, from, count, sums);
    }
  }

  /** With each listed slot's weight and residual given. Leaves out the counts. */
  public void addSamples(int[] slots, double[] weights, double[] residuals, double[] sums) {
    for (int from = 0; from < slots.length; from += CHUNK) {
      int count = Math.min(CHUNK, slots.length - from);
      System.arraycopy(weights, from, this.weights, 0, count);
      System.arraycopy(residuals, from, this.residuals, 0, count);
      addWeights(slots, from, count, sums);
      addResiduals(slots, from, count, sums);
    }
  }

  /** Only Σrx, with the residual for each place in the list. */
  public void addResiduals(int[] slots, IntToDoubleFunction residual, double[] sums) {
    for (int from = 0; from < slots.length; from += CHUNK) {
      int count = Math.min(CHUNK, slots.length - from);
      for (int i = 0; i < count; i++) {
        residuals[i] = residual.applyAsDouble(from + i);
      }
      rows.pick(slots, from, count, layout.columns());
      addResiduals(slots, from, count, sums);
    }
  }

  private void gatherSamples(Panel panel, int[] slots, int from, int count, double[] sums) {
    double[] values = panel.residuals();
    double outcome = sums[Layout.OUTCOME];
    int usable = 0;
    for (int i = 0; i < count; i++) {
      double r = values[slots[from + i]];
      int has = Panel.has(r);
      usable += has;
      residuals[i] = r;
      weights[i] = panel.linear() ? has : Panel.weight(r);
      outcome = panel.linear() ? Math.fma(r, r, outcome) : outcome + (r > 0 ? 1 : 0);
    }
    sums[Layout.COUNT] += usable;
    sums[Layout.OUTCOME] = outcome;
  }

  private void addWeights(int[] slots, int from, int count, double[] sums) {
    rows.pick(slots, from, count, layout.columns());
    rows.prefetch(count, layout.columns());
    for (int i = 0, end; i < count; i = end) {
      end = design.endOfLevel(slots, from + i, from + count) - from;
      int at = layout.weights(design.level(slots[from + i]));
      Products.addScaled(rows, layout.columns(), weights, i, end, sums, at);
    }
    Products.addTriangle(rows, layout.slopes(), weights, count, sums, Layout.TRIANGLE);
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
      weights[i] = panel.linear() ? usable : g * Panel.weight(r);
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
