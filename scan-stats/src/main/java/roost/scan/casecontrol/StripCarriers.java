package roost.scan.casecontrol;

import static jdk.incubator.vector.FloatVector.broadcast;
import static jdk.incubator.vector.FloatVector.fromArray;
import static jdk.incubator.vector.VectorOperators.GT;
import static jdk.incubator.vector.VectorOperators.NE;
import static roost.scan.casecontrol.Floats.FLOATS;
import static roost.scan.casecontrol.Floats.LANES;
import static roost.scan.casecontrol.Floats.STRIP;
import static roost.scan.casecontrol.RunProducts.WIDTH;
import static roost.scan.casecontrol.SlotSums.RUN;

import java.util.List;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.VectorMask;
import roost.scan.sums.CarrierLister;
import roost.scan.sums.Listed;

/**
 * The carriers of a variant that isn't common, in a strip of diseases. A {@link Genotype#rare}
 * one's are too few to be worth a visit to each tile, so they are summed here. It is reused.
 */
final class StripCarriers {
  private static final Listed NONE = Listed.of(new int[0]);

  Listed list = NONE;

  /** A strip for each carrier. */
  final float[] odds;

  /** How many lanes are in use. */
  int lanes;

  private final Samples samples;
  private final PanelOdds panel;
  private final CarrierLister lister = new CarrierLister();
  private final ListProducts runs;
  private final RunProducts products;
  private final float[] typicalChances = new float[STRIP];
  private final float[] units = new float[RUN];
  private final float[] spreads = new float[RUN * STRIP];

  /** A row for each kind of {@link SlotSums}, and then for each covariate. */
  private final float[] sums;

  private int firstLane;

  @SuppressWarnings("unused") // It keeps the compiler from dropping the reads.
  private int touched;

  StripCarriers(Samples samples, PanelOdds panel) {
    this.samples = samples;
    this.panel = panel;
    odds = new float[samples.slots / Genotype.COMMON * STRIP];
    runs = new ListProducts(samples);
    products = new RunProducts(samples);
    sums = new float[(SlotSums.KINDS + samples.slopes + RunProducts.COLUMNS) * WIDTH];
  }

  /** Goes to some diseases, of which the first has this lane in the panel. */
  void start(List<Lane> strip, int first) {
    firstLane = first;
    lanes = strip.size();
    for (int lane = 0; lane < lanes; lane++) {
      typicalChances[lane] = strip.get(lane).typicalChance();
    }
  }

  /** Lets go of the variant. */
  void forget() {
    list = NONE;
  }

  /** Goes to a variant. */
  void fetch(Genotype genotype) {
    list = lister.of(genotype.calls.carriers());
    panel.fetchOdds(firstLane, list.slots(), list.from(), list.size(), odds, 0);
  }

  /** Adds to its sums at the diseases' own fits. */
  void sum(SlotSums into) {
    int[] slots = list.slots();
    for (int done = 0, count; done < list.size(); done += count) {
      int from = list.from() + done;
      count = runLength(done);
      touched += samples.touch(slots, from, count);
      panel.fetchSpreads(firstLane, slots, from, count, spreads);
      Floats.convert(list.units(), from, count, units);
      for (int lane = 0; lane < lanes; lane += LANES) {
        weigh(done, count, lane);
      }
      products.multiply(slots, from, count, lanes, sums, SlotSums.KINDS * WIDTH);
      int level = samples.design.level(slots[from]);
      for (int kind = 0; kind < SlotSums.KINDS + samples.slopes; kind++) {
        into.addStrip(kind, level, firstLane, sums, kind * WIDTH);
      }
    }
  }

  /** How many carriers are summed at once, after so many. They have one level. */
  int runLength(int done) {
    return runs.runLength(list.slots(), list.from() + done, list.size() - done);
  }

  /** Sets the factors to wg, and all sums that need no covariates. */
  private void weigh(int done, int count, int lane) {
    FloatVector zero = FloatVector.zero(FLOATS);
    FloatVector one = broadcast(FLOATS, 1f);
    FloatVector typical = fromArray(FLOATS, typicalChances, lane);
    FloatVector amount = zero;
    FloatVector caseAmount = zero;
    FloatVector score = zero;
    FloatVector squares = zero;
    FloatVector sway = zero;
    FloatVector usable = zero;
    FloatVector total = zero;
    float[] factors = products.factors;
    for (int i = 0; i < count; i++) {
      FloatVector g = broadcast(FLOATS, units[i]);
      FloatVector own = fromArray(FLOATS, odds, (done + i) * STRIP + lane);
      FloatVector spread = fromArray(FLOATS, spreads, i * STRIP + lane);
      FloatVector inverse = one.div(own.abs().add(one));
      FloatVector residual = own.mul(inverse);
      FloatVector weighted = residual.abs().mul(inverse).mul(g);
      VectorMask<Float> has = own.compare(NE, zero);
      VectorMask<Float> isCase = own.compare(GT, zero);
      FloatVector stray = zero.blend(one, isCase).sub(residual).sub(typical).abs();
      weighted.intoArray(factors, i * WIDTH + lane);
      sway = stray.add(stray).fma(spread.sqrt(), spread.mul(0.5f)).fma(weighted.mul(g), sway);
      amount = amount.add(g, has);
      usable = usable.add(one, has);
      caseAmount = caseAmount.add(g, isCase);
      score = residual.fma(g, score);
      squares = weighted.fma(g, squares);
      total = total.add(weighted);
    }
    zero.add(amount).intoArray(sums, SlotSums.AMOUNT * WIDTH + lane);
    zero.add(caseAmount).intoArray(sums, SlotSums.CASE_AMOUNT * WIDTH + lane);
    zero.add(score).intoArray(sums, SlotSums.SCORE * WIDTH + lane);
    zero.add(squares).intoArray(sums, SlotSums.SQUARES * WIDTH + lane);
    zero.add(sway).intoArray(sums, SlotSums.SWAY * WIDTH + lane);
    zero.add(usable).intoArray(sums, SlotSums.COUNT * WIDTH + lane);
    zero.add(total).intoArray(sums, SlotSums.FACTORS * WIDTH + lane);
  }
}
