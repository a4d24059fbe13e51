package roost.scan.casecontrol;

import static jdk.incubator.vector.FloatVector.fromArray;
import static jdk.incubator.vector.VectorOperators.GT;
import static roost.scan.casecontrol.Floats.FLOATS;
import static roost.scan.casecontrol.Floats.LANES;
import static roost.scan.casecontrol.Floats.STRIP;

import java.util.List;
import jdk.incubator.vector.FloatVector;

/**
 * What a tile of slots adds to the sums of a panel's diseases. For each sixteen of them, a slot has
 * a row of three strips. Its spread is s = xᵀH⁻¹x. It is reused.
 */
final class PanelTile {
  /** The most diseases of a panel. */
  static final int WIDTH = RunProducts.WIDTH;

  /** r, which is 0 only for a sample that lacks the phenotype. */
  static final int RESIDUALS = 0;

  static final int WEIGHTS = STRIP;

  /** w(s/2 + 2|μ − μ̄|√s). It bounds how far w strays from a line when the fit moves. */
  static final int BENDS = 2 * STRIP;

  static final int ROW = 3 * STRIP;

  /** The most floats that the slots of a part may bring into the second cache. */
  private static final int PART_FLOATS = 120_000;

  private static final int PARTS = 6;

  /** So many slots are turned and converted while they are in the first cache. */
  private static final int TURNED = Transposer.LENGTH;

  /** The slots of a part and of a tile. Sums are rounded there, so only the design decides them. */
  final int part;

  final int size;

  final float[] terms;

  /** How many lanes are in use. */
  int width;

  private final int room;
  private int firstSlot;
  private final PanelOdds odds;
  private final float[] turnedOdds = new float[TURNED * STRIP];
  private final float[] turnedSpreads = new float[turnedOdds.length];
  private final float[] typicalChances = new float[STRIP];

  /** Takes the most diseases of any panel. */
  PanelTile(Samples samples, PanelOdds odds, int mostLanes) {
    this.odds = odds;
    part = Floats.roundUp(PART_FLOATS / (samples.slopes + 3 * WIDTH) + 1, TURNED);
    size = PARTS * part;
    room = Math.min(size, Floats.roundUp(samples.slots, TURNED));
    terms = new float[Math.ceilDiv(mostLanes, STRIP) * room * ROW];
  }

  void load(List<Lane> panel, int from, int to) {
    firstSlot = from;
    width = panel.size();
    for (int lane = 0; lane < width; lane += STRIP) {
      loadLanes(panel.subList(lane, Math.min(width, lane + STRIP)), to - from, lane);
    }
  }

  /** A slot's terms for a lane start so many rows after this. */
  int originOf(int lane) {
    return (lane / STRIP * room - firstSlot) * ROW + lane % STRIP;
  }

  private void loadLanes(List<Lane> lanes, int slots, int firstLane) {
    for (int lane = 0; lane < lanes.size(); lane++) {
      typicalChances[lane] = lanes.get(lane).typicalChance();
    }
    for (int done = 0; done < slots; done += TURNED) {
      int count = Math.min(TURNED, slots - done);
      odds.fetch(firstLane, firstSlot + done, count, turnedOdds, turnedSpreads);
      for (int lane = 0; lane < lanes.size(); lane += LANES) {
        convert(lane, originOf(firstLane + lane) + (firstSlot + done) * ROW);
      }
    }
  }

  private void convert(int lane, int to) {
    FloatVector one = FloatVector.broadcast(FLOATS, 1f);
    FloatVector typical = fromArray(FLOATS, typicalChances, lane);
    float[] terms = this.terms;
    for (int i = 0; i < TURNED; i++) {
      FloatVector own = fromArray(FLOATS, turnedOdds, i * STRIP + lane);
      FloatVector spread = fromArray(FLOATS, turnedSpreads, i * STRIP + lane);
      FloatVector inverse = one.div(own.abs().add(1));
      FloatVector residual = own.mul(inverse);
      FloatVector weight = residual.abs().mul(inverse);
      FloatVector stray =
          FloatVector.zero(FLOATS).blend(one, own.compare(GT, 0)).sub(residual).sub(typical).abs();
      int at = to + i * ROW;
      residual.intoArray(terms, at + RESIDUALS);
      weight.intoArray(terms, at + WEIGHTS);
      stray
          .add(stray)
          .fma(spread.sqrt(), spread.mul(0.5f))
          .mul(weight)
          .intoArray(terms, at + BENDS);
    }
  }
}
