package roost.scan.casecontrol;

import static java.util.Objects.requireNonNull;
import static jdk.incubator.vector.FloatVector.fromArray;
import static jdk.incubator.vector.VectorOperators.GT;
import static roost.scan.casecontrol.Floats.FLOATS;
import static roost.scan.casecontrol.Floats.LANES;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import jdk.incubator.vector.FloatVector;
import roost.scan.exact.Strips;
import roost.scan.exact.Tiles;
import roost.scan.sums.Carriers;

/**
 * The sums over the carriers of those dense rows for which {@link DenseScores} won't do. Most of
 * their time would go to fetching the covariates, so many rows share that. It is reused.
 */
final class LoneCarriers {
  /** A row, where its sums go, and the units that it has already. */
  record Request(Row row, SlotSums into, int lane, long units, long caseUnits) {
    Request(Row row, PanelSums.OfVariant panel, int lane, DenseScores.Sums dense) {
      this(row, panel.carriers, lane, dense.units, dense.caseUnits);
    }
  }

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

  /** Sets each request's lane. The bends are only bounded. */
  void sum(List<Request> requests, Runnable progress) {
    if (requests.isEmpty()) {
      return;
    }
    List<Tiles.Factors> factors = new ArrayList<>();
    for (Request request : requests) {
      request.into().clear(request.lane());
      factors.add((first, count, into, at) -> add(request, first, count, into, at));
    }
    double[][] products = samples.tiles.sum(factors, progress);
    for (int i = 0; i < products.length; i++) {
      finish(requests.get(i), products[i]);
    }
  }

  private void finish(Request request, double[] products) {
    SlotSums into = request.into();
    int lane = request.lane();
    for (int j = 0; j < samples.slopes; j++) {
      into.add(SlotSums.KINDS + j, 0, lane, products[j]);
    }
    for (int level = 0; level < samples.levels; level++) {
      into.add(SlotSums.FACTORS, level, lane, products[samples.slopes + level]);
    }
    into.add(SlotSums.AMOUNT, 0, lane, (double) request.units());
    into.add(SlotSums.CASE_AMOUNT, 0, lane, (double) request.caseUnits());
    double spread = requireNonNull(request.row().model().leverages()).farthest();
    double bend = spread / 2 + 2 * Math.sqrt(spread);
    into.add(SlotSums.SWAY, 0, lane, bend * into.total(SlotSums.SQUARES, lane));
  }

  private void add(Request request, int first, int count, float[] factors, int at) {
    Row row = request.row();
    SlotSums into = request.into();
    int lane = request.lane();
    row.genotype().calls.carriers().copyUnits(first, count, units, 0);
    Floats.convert(units, 0, count, amounts);
    System.arraycopy(row.lane().odds, first, odds, 0, count);
    Arrays.fill(odds, count, TILE, 0);
    setTerms(factors, at);
    into.add(SlotSums.SCORE, 0, lane, Strips.sum(scores, 0, TILE, partial));
    into.add(SlotSums.SQUARES, 0, lane, Strips.sum(squares, 0, TILE, partial));
    for (int from = first, to; from < first + count; from = to) {
      to = Math.min(first + count, samples.design.endOfLevel(from));
      double carriers = Strips.sum(carrying, from - first, to - first, partial);
      into.add(SlotSums.COUNT, samples.design.level(from), lane, carriers);
    }
  }

  /** The factors are wg. */
  private void setTerms(float[] factors, int at) {
    FloatVector one = FloatVector.broadcast(FLOATS, 1f);
    for (int i = 0; i < TILE; i += LANES) {
      FloatVector signed = fromArray(FLOATS, odds, i);
      FloatVector g = fromArray(FLOATS, amounts, i);
      FloatVector inverse = one.div(signed.abs().add(one));
      FloatVector score = signed.mul(inverse).mul(g);
      FloatVector weighted = score.abs().mul(inverse);
      score.intoArray(scores, i);
      weighted.intoArray(factors, at + i);
      weighted.mul(g).intoArray(squares, i);
      FloatVector.zero(FLOATS).blend(one, score.abs().compare(GT, 0)).intoArray(carrying, i);
    }
  }
}
