package roost.scan.sums;

import static roost.scan.sums.Products.DOUBLES;
import static roost.scan.sums.Products.LANES;
import static roost.scan.sums.Products.load;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.UnaryOperator;
import jdk.incubator.vector.DoubleVector;

/**
 * For each variant of a block and phenotype of a panel, the plain sums over the samples that lack
 * the phenotype. It goes through those few samples, and not through each variant's many.
 */
final class LackingSums {
  private static final int CHUNK = 32;

  private final Design design;
  private final Products.Rows rows;
  private final Layout layout;
  private final UnaryOperator<List<Listed>> filter;
  private final BySlot carriers;
  private final BySlot uncalled;
  private final PlainSums plain;
  private final double[] plainSums;

  /** Each variant's uncalled samples that lack the phenotype in hand. */
  private int[][] lists = {};

  private int[] sizes = {};
  private int variants;

  /** A level's Σgx and Σg² are the sum of g(x + ge), where e is 1 just past the end of x. */
  private final double[] x;

  private final double[] e;

  /** By lane, variant and level. */
  private double[] carrierSums = {};

  /** By lane and variant, in the usual layout. */
  private double[] uncalledSums = {};

  LackingSums(Design design, BitSet lackingAny) {
    this.design = design;
    layout = design.layout();
    boolean few = 2 * lackingAny.cardinality() < design.slots();
    filter = few ? new SlotFilter(lackingAny, design.slots())::apply : UnaryOperator.identity();
    carriers = new BySlot(design);
    uncalled = new BySlot(design);
    rows = new Products.Rows(design.rows, CHUNK);
    plain = new PlainSums(design);
    plainSums = Layout.allocate(plain.length());
    x = new double[Products.roundUp(layout.columns() + 1, 2 * LANES)];
    e = new double[x.length];
    e[layout.columns()] = 1;
  }

  void take(Block block) {
    variants = block.size();
    carriers.take(filter.apply(block.carriers()));
    uncalled.take(filter.apply(block.missing()));
    if (sizes.length < variants) {
      lists = new int[variants][0];
      sizes = new int[variants];
    }
  }

  /** Makes the sums of a panel's first lanes. */
  void start(Panel panel, int lanes) {
    carrierSums = Layout.cleared(carrierSums, lanes * variants * layout.levels() * x.length);
    uncalledSums = Layout.cleared(uncalledSums, lanes * variants * layout.sampleSums());
    for (int lane = 0; lane < lanes; lane++) {
      int[] lacking = panel.lacking(lane);
      Arrays.fill(sizes, 0);
      for (int from = 0; from < lacking.length; from += CHUNK) {
        int to = Math.min(from + CHUNK, lacking.length);
        rows.pick(lacking, from, to - from, layout.columns());
        rows.prefetch(to - from, layout.columns());
        carriers.prefetch(lacking, from, to);
        uncalled.prefetch(lacking, from, to);
        for (int i = from; i < to; i++) {
          addCarrier(lacking[i], lane);
          listUncalled(lacking[i]);
        }
      }
      for (int variant = 0; variant < variants; variant++) {
        if (sizes[variant] > 0) {
          Arrays.fill(plainSums, 0);
          plain.addSamples(lists[variant], 0, sizes[variant], plainSums, 0);
          plain.copy(plainSums, 0, uncalledSums, (lane * variants + variant) * layout.sampleSums());
        }
      }
    }
  }

  private void addCarrier(int slot, int lane) {
    int from = carriers.starts[slot];
    int to = carriers.starts[slot + 1];
    if (from < to) {
      System.arraycopy(design.rows, slot * layout.columns(), x, 0, layout.columns());
      int at = (lane * variants * layout.levels() + design.level(slot)) * x.length;
      for (int j = 0; j < x.length; j += 2 * LANES) {
        scatter(j, from, to, at + j);
      }
    }
  }

  private void scatter(int column, int from, int to, int first) {
    DoubleVector lowX = load(x, column);
    DoubleVector highX = load(x, column + LANES);
    DoubleVector lowE = load(e, column);
    DoubleVector highE = load(e, column + LANES);
    double[] sums = carrierSums;
    int[] entries = carriers.entries;
    int each = layout.levels() * x.length;
    for (int i = from; i < to; i++) {
      int at = first + BySlot.variant(entries[i]) * each;
      DoubleVector g = DoubleVector.broadcast(DOUBLES, (double) BySlot.units(entries[i]));
      g.fma(lowE, lowX).fma(g, load(sums, at)).intoArray(sums, at);
      g.fma(highE, highX).fma(g, load(sums, at + LANES)).intoArray(sums, at + LANES);
    }
  }

  private void listUncalled(int slot) {
    for (int i = uncalled.starts[slot]; i < uncalled.starts[slot + 1]; i++) {
      int variant = BySlot.variant(uncalled.entries[i]);
      if (sizes[variant] == lists[variant].length) {
        lists[variant] = Arrays.copyOf(lists[variant], 2 * sizes[variant] + 16);
      }
      lists[variant][sizes[variant]++] = slot;
    }
  }

  /**
   * Takes them out of the plain sums over all of a variant's uncalled samples, and its carriers.
   */
  void subtract(int lane, int variant, double[] fromUncalled, double[] fromCarriers) {
    int at = (lane * variants + variant) * layout.sampleSums();
    for (int i = 0; i < layout.sampleSums(); i++) {
      fromUncalled[i] -= uncalledSums[at + i];
    }
    at = (lane * variants + variant) * layout.levels() * x.length;
    for (int level = 0; level < layout.levels(); level++, at += x.length) {
      for (int j = 0; j < layout.columns(); j++) {
        fromCarriers[layout.carriers(level) + j] -= carrierSums[at + j];
      }
      fromCarriers[Layout.COPIES] -= carrierSums[at];
      fromCarriers[Layout.SQUARES] -= carrierSums[at + layout.columns()];
    }
  }
}
