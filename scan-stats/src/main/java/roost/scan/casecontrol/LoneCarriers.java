package roost.scan.casecontrol;

import static jdk.incubator.vector.FloatVector.fromArray;
import static jdk.incubator.vector.VectorOperators.GT;
import static roost.scan.casecontrol.Floats.FLOATS;
import static roost.scan.casecontrol.Floats.LANES;

import java.util.Arrays;
import jdk.incubator.vector.FloatVector;
import roost.scan.exact.Strips;
import roost.scan.exact.Tiles;
import roost.scan.sums.Carriers;

/**
 * The sums over the carriers of a dense row that needs the second tier after all. It takes all
 * slots, since the covariates come from memory far sooner in order. It is reused.
 */
final class LoneCarriers {
  private static final int TILE = Tiles.TILE;

  private final Samples samples;
  private final char[] units = new char[TILE + Carriers.OVERRUN];
  private final float[] amounts = new float[TILE];
  private final float[] odds = new float[TILE];

  /** Each slot's gr and wg², and 1 for a usable carrier. */
  private final float[] scores = new float[TILE];

  private final float[] squares = new float[TILE];
  private final float[] carrying = new float[TILE];
  private final float[] partial = new float[Floats.STRIP];

  LoneCarriers(Samples samples) {
    this.samples = samples;
  }

  /** Sets a lane's sums, but for the amounts and those of the first tier's figures. */
  void sum(Row row, SlotSums into, int lane) {
    into.clear(lane);
    double[] products =
        samples.tiles.sum((first, count, factors) -> add(row, first, count, factors, into, lane));
    for (int j = 0; j < samples.slopes; j++) {
      into.add(SlotSums.KINDS + j, 0, lane, products[j]);
    }
    for (int level = 0; level < samples.levels; level++) {
      into.add(SlotSums.FACTORS, level, lane, products[samples.slopes + level]);
    }
  }

  private void add(Row row, int first, int count, float[] factors, SlotSums into, int lane) {
    row.genotype().calls.carriers().copyUnits(first, count, units, 0);
    Floats.convert(units, 0, count, amounts);
    System.arraycopy(row.lane().odds, first, odds, 0, count);
    Arrays.fill(odds, count, TILE, 0);
    setTerms(factors);
    into.add(SlotSums.SCORE, 0, lane, Strips.sum(scores, 0, TILE, partial));
    into.add(SlotSums.SQUARES, 0, lane, Strips.sum(squares, 0, TILE, partial));
    for (int from = first, to; from < first + count; from = to) {
      to = Math.min(first + count, samples.design.endOfLevel(from));
      double carriers = Strips.sum(carrying, from - first, to - first, partial);
      into.add(SlotSums.COUNT, samples.design.level(from), lane, carriers);
    }
  }

  /** The factors are wg. */
  private void setTerms(float[] factors) {
    FloatVector one = FloatVector.broadcast(FLOATS, 1f);
    for (int i = 0; i < TILE; i += LANES) {
      FloatVector signed = fromArray(FLOATS, odds, i);
      FloatVector g = fromArray(FLOATS, amounts, i);
      FloatVector inverse = one.div(signed.abs().add(one));
      FloatVector score = signed.mul(inverse).mul(g);
      FloatVector weighted = score.abs().mul(inverse);
      score.intoArray(scores, i);
      weighted.intoArray(factors, i);
      weighted.mul(g).intoArray(squares, i);
      FloatVector.zero(FLOATS).blend(one, score.abs().compare(GT, 0)).intoArray(carrying, i);
    }
  }
}
