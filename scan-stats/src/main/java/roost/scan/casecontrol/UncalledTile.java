package roost.scan.casecontrol;

import static jdk.incubator.vector.FloatVector.broadcast;
import static jdk.incubator.vector.FloatVector.fromArray;
import static jdk.incubator.vector.VectorOperators.GT;
import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.LSHR;
import static jdk.incubator.vector.VectorOperators.NE;
import static roost.scan.casecontrol.Floats.FLOATS;
import static roost.scan.casecontrol.Floats.LANES;
import static roost.scan.casecontrol.Floats.STRIP;
import static roost.scan.casecontrol.RunProducts.WIDTH;

import java.util.List;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;

/**
 * A panel's residuals and leverages for a range of slots, and their sums over runs of a list. It is
 * reused.
 */
final class UncalledTile {
  /** The kinds of {@link SlotSums} that a list has, in the order of its rows of sums. */
  static final int[] KINDS = {
    SlotSums.COUNT,
    SlotSums.CASES,
    SlotSums.FACTORS,
    SlotSums.SQUARES,
    SlotSums.SWAY,
    SlotSums.HEAVY_SWAY
  };

  /** The first of those, which each level has of its own. */
  static final int OF_LEVEL = 3;

  /** Smaller tiles would fit the second cache, but each visit also fetches a list's sums. */
  private static final int FLOATS_IN_CACHE = 680_000;

  private static final int HALF = Float.SIZE / 2;
  private static final int LOW_HALF = (1 << HALF) - 1;

  /** The most slots. Sums are rounded there, so only the design decides it. */
  final int size;

  /** A list has a row of sums for each kind and then for each covariate. They lie so far apart. */
  final int stride;

  final int rows;

  /** A slot has a row of r, and one with the high halves of its leverage and its heavy part. */
  private final float[] terms;

  /** How long those rows are. A vector may reach into the next, in lanes that aren't in use. */
  private final int length;

  private final Samples samples;
  private final PanelOdds panel;
  private final RunProducts products;
  private final float[] sums;
  private final float[] odds = new float[Transposer.LENGTH * STRIP];
  private final float[] spreads = new float[odds.length];
  private final float[] usualWeights = new float[WIDTH];
  private int firstSlot;
  private int lanes;

  @SuppressWarnings("unused") // It keeps the compiler from dropping the reads.
  private int touched;

  /** Takes the most diseases of any panel. */
  UncalledTile(Samples samples, PanelOdds panel, int mostLanes) {
    this.samples = samples;
    this.panel = panel;
    size = Floats.roundUp(FLOATS_IN_CACHE / (samples.slopes + 2 * WIDTH) + 1, Transposer.LENGTH);
    stride = Floats.roundUp(mostLanes, STRIP);
    rows = KINDS.length + samples.slopes;
    length = mostLanes <= Math.min(LANES, RunProducts.NARROW) ? mostLanes : stride;
    terms = new float[Math.min(size, samples.slots) * 2 * length + STRIP];
    products = new RunProducts(samples);
    sums = new float[(rows + RunProducts.COLUMNS) * WIDTH];
  }

  /** Goes to some diseases. */
  void start(List<Lane> diseases) {
    lanes = diseases.size();
    for (int lane = 0; lane < lanes; lane++) {
      Leverages leverages = diseases.get(lane).model.leverages();
      usualWeights[lane] = leverages == null ? 0 : leverages.usualWeight();
    }
  }

  /** Goes to a range of slots. */
  void load(int from, int to) {
    firstSlot = from;
    for (int slot = from; slot < to; slot += Transposer.LENGTH) {
      int count = Math.min(Transposer.LENGTH, to - slot);
      for (int lane = 0; lane < lanes; lane += LANES) {
        if (lane % STRIP == 0) {
          panel.fetch(lane, slot, count, odds, spreads);
        }
        convert(count, (slot - from) * 2 * length + lane, lane);
      }
    }
  }

  private void convert(int count, int to, int lane) {
    FloatVector one = broadcast(FLOATS, 1f);
    FloatVector usual = fromArray(FLOATS, usualWeights, lane);
    for (int i = 0; i < count; i++) {
      FloatVector own = fromArray(FLOATS, odds, i * STRIP + lane % STRIP);
      FloatVector spread = fromArray(FLOATS, spreads, i * STRIP + lane % STRIP);
      FloatVector inverse = one.div(own.abs().add(one));
      FloatVector residual = own.mul(inverse);
      FloatVector weight = residual.abs().mul(inverse);
      FloatVector heavy = weight.sub(usual).blend(0, weight.lt(usual)).mul(spread);
      int at = to + i * 2 * length;
      residual.intoArray(terms, at);
      // They are bounds, so both are rounded up.
      IntVector high = weight.mul(spread).reinterpretAsInts().add(LOW_HALF).and(~LOW_HALF);
      high.or(heavy.reinterpretAsInts().add(LOW_HALF).lanewise(LSHR, HALF))
          .reinterpretAsFloats()
          .intoArray(terms, at + length);
    }
  }

  /** Adds a run of its slots to a list's sums. Each lane takes them in order. */
  void add(int[] slots, int from, int count, float[] into, int at) {
    touched += samples.touch(slots, from, count);
    for (int lane = 0; lane < lanes; lane += LANES) {
      takeResiduals(slots, from, count, lane);
    }
    products.multiply(slots, from, count, lanes, sums, KINDS.length * WIDTH);
    if (stride == WIDTH) {
      Floats.add(into, at, sums, rows * WIDTH);
      return;
    }
    for (int lane = 0; lane < lanes; lane += LANES) {
      for (int row = 0, to = at + lane; row < rows; row++, to += stride) {
        fromArray(FLOATS, sums, row * WIDTH + lane)
            .add(fromArray(FLOATS, into, to))
            .intoArray(into, to);
      }
    }
  }

  /** Sets the factors to r, and the sums that need no covariates. */
  private void takeResiduals(int[] slots, int from, int count, int lane) {
    FloatVector zero = FloatVector.zero(FLOATS);
    FloatVector usable = zero;
    FloatVector cases = zero;
    FloatVector total = zero;
    FloatVector weight = zero;
    FloatVector sway = zero;
    FloatVector heavy = zero;
    float[] terms = this.terms;
    float[] factors = products.factors;
    int length = this.length;
    for (int i = 0; i < count; i++) {
      int at = (slots[from + i] - firstSlot) * 2 * length + lane;
      FloatVector residual = fromArray(FLOATS, terms, at);
      FloatVector both = fromArray(FLOATS, terms, at + length);
      residual.intoArray(factors, i * WIDTH + lane);
      usable = usable.add(1, residual.compare(NE, zero));
      cases = cases.add(1, residual.compare(GT, zero));
      total = total.add(residual);
      weight = weight.add(residual.abs().sub(residual.mul(residual)));
      sway = sway.add(both);
      heavy = heavy.add(both.reinterpretAsInts().lanewise(LSHL, HALF).reinterpretAsFloats());
    }
    zero.add(usable).intoArray(sums, lane);
    zero.add(cases).intoArray(sums, WIDTH + lane);
    zero.add(total).intoArray(sums, 2 * WIDTH + lane);
    zero.add(weight).intoArray(sums, 3 * WIDTH + lane);
    zero.add(sway).intoArray(sums, 4 * WIDTH + lane);
    zero.add(heavy).intoArray(sums, 5 * WIDTH + lane);
  }
}
