package roost.scan.casecontrol;

import static jdk.incubator.vector.FloatVector.broadcast;
import static jdk.incubator.vector.FloatVector.fromArray;
import static jdk.incubator.vector.VectorOperators.GT;
import static roost.scan.casecontrol.Floats.FLOATS;
import static roost.scan.casecontrol.Floats.INTS;
import static roost.scan.casecontrol.Floats.LANES;
import static roost.scan.casecontrol.Floats.STRIP;
import static roost.scan.casecontrol.RunProducts.WIDTH;
import static roost.scan.casecontrol.SlotSums.RUN;
import static roost.scan.genotype.Piece.UNITS_PER_COPY;

import java.util.Arrays;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;
import roost.scan.sums.Listed;

/** The sums over some {@link StripCarriers}, once their log odds have moved. It is reused. */
final class MovedCarriers {
  /** So many carriers are moved at once. */
  private static final int TOGETHER = 4;

  /** Σgr and Σwg². */
  final double[] scores = new double[STRIP];

  final double[] squares = new double[STRIP];

  /** Vectors of a {@link StripSolver}: Σwgx, and how Σwg² changes with each coefficient. */
  final double[] products;

  final double[] exposures;

  /** Their squared lengths, and that of their sum. */
  final double[] explained = new double[STRIP];

  final double[] exposed = new double[STRIP];
  final double[] together = new double[STRIP];

  private final double[] both;
  private final Samples samples;
  private final StripCarriers carriers;
  private final RunProducts multiplier;

  /** How far each carrier has moved, and the bits of the longest of those. */
  private final float[] moves;

  private final int[] longest = new int[STRIP];
  private final float[] coefficients;
  private final float[] units = new float[RUN];

  /** The moves of the odds' logarithms, and what the odds gain by them. */
  private final float[] turned = new float[RUN * STRIP];

  private final float[] gains = new float[turned.length];

  /** Of a run: rows of the products and exposures, and of the scores and squares. */
  private final float[] ofCovariates;

  private final float[] ofLevel = new float[WIDTH];
  private final float[] ofGenotype = new float[WIDTH];

  @SuppressWarnings("unused") // It keeps the compiler from dropping the reads.
  private int touched;

  MovedCarriers(Samples samples, StripCarriers carriers) {
    this.samples = samples;
    this.carriers = carriers;
    multiplier = new RunProducts(samples);
    products = StripSolver.newVector(samples);
    exposures = StripSolver.newVector(samples);
    moves = new float[carriers.odds.length + TOGETHER * STRIP];
    both = StripSolver.newVector(samples);
    coefficients = new float[products.length];
    ofCovariates = new float[(samples.slopes + RunProducts.COLUMNS) * WIDTH];
  }

  /** Sets a lane's shift for all later sums. */
  void setShift(double[] shift, int lane) {
    for (int i = 0; i < shift.length; i++) {
      coefficients[i * STRIP + lane] = (float) shift[i];
    }
  }

  /** The longest move, or NaN if one is. */
  double move(int lane) {
    return Float.intBitsToFloat(longest[lane]);
  }

  /** How far each carrier has moved. */
  float[] movesOf(int lane) {
    float[] own = new float[carriers.list.size()];
    for (int i = 0; i < own.length; i++) {
      own[i] = moves[i * STRIP + lane];
    }
    return own;
  }

  void sum(Genotype genotype, StripSolver solver) {
    carriers.fetch(genotype);
    Arrays.fill(scores, 0);
    Arrays.fill(squares, 0);
    Arrays.fill(products, 0);
    Arrays.fill(exposures, 0);
    Arrays.fill(longest, 0);
    for (int done = 0, count; done < carriers.list.size(); done += count) {
      count = carriers.runLength(done);
      addRun(carriers.list, done, count);
    }
    solver.measure(products, explained);
    solver.measure(exposures, exposed);
    for (int i = 0; i < both.length; i++) {
      both[i] = products[i] + exposures[i];
    }
    solver.measure(both, together);
  }

  private void addRun(Listed list, int done, int count) {
    int from = list.from() + done;
    int level = (samples.slopes + 1 + samples.design.level(list.slots()[from])) * STRIP;
    touched += samples.touch(list.slots(), from, count);
    Floats.convert(list.units(), from, count, units);
    for (int lane = 0; lane < carriers.lanes; lane += LANES) {
      for (int i = 0; i < count; i += TOGETHER) {
        predict(list.slots(), from + i, from + count - 1, level, (done + i) * STRIP, lane);
      }
      turnMoves(done, count, lane);
    }
    Floats.setGains(turned, gains, count * STRIP);
    for (int lane = 0; lane < carriers.lanes; lane += LANES) {
      setTerms(done, count, lane);
    }
    multiplier.multiply(list.slots(), from, count, STRIP + carriers.lanes, ofCovariates, 0);
    for (int j = 0; j < samples.slopes; j++) {
      add(ofCovariates, j * WIDTH, products, exposures, j * STRIP);
    }
    add(ofLevel, 0, products, exposures, level);
    add(ofGenotype, 0, scores, squares, 0);
  }

  private static void add(float[] row, int at, double[] first, double[] second, int to) {
    Floats.addWidened(first, to, 1, row, at, STRIP);
    Floats.addWidened(second, to, 1, row, at + STRIP, STRIP);
  }

  /** Beyond the last carrier it takes that one again. */
  private void predict(int[] slots, int from, int last, int level, int to, int lane) {
    float[] x = samples.covariates;
    float[] coefficients = this.coefficients;
    int slopes = samples.slopes;
    int first = slots[from] * slopes;
    int second = slots[Math.min(last, from + 1)] * slopes;
    int third = slots[Math.min(last, from + 2)] * slopes;
    int fourth = slots[Math.min(last, from + 3)] * slopes;
    FloatVector a = FloatVector.zero(FLOATS);
    FloatVector b = a;
    FloatVector c = a;
    FloatVector d = a;
    for (int j = 0; j < slopes; j++) {
      FloatVector slope = fromArray(FLOATS, coefficients, j * STRIP + lane);
      a = slope.fma(broadcast(FLOATS, x[first + j]), a);
      b = slope.fma(broadcast(FLOATS, x[second + j]), b);
      c = slope.fma(broadcast(FLOATS, x[third + j]), c);
      d = slope.fma(broadcast(FLOATS, x[fourth + j]), d);
    }
    FloatVector intercept = fromArray(FLOATS, coefficients, level + lane);
    intercept.add(a).intoArray(moves, to + lane);
    intercept.add(b).intoArray(moves, to + STRIP + lane);
    intercept.add(c).intoArray(moves, to + 2 * STRIP + lane);
    intercept.add(d).intoArray(moves, to + 3 * STRIP + lane);
  }

  /** A case's odds are those of being a control. Sizes sort as their bits do. */
  private void turnMoves(int done, int count, int lane) {
    float[] odds = carriers.odds;
    IntVector most = IntVector.zero(INTS);
    for (int i = 0; i < count; i++) {
      int at = (done + i) * STRIP + lane;
      FloatVector move = fromArray(FLOATS, moves, at);
      most = most.max(move.reinterpretAsInts().and(Integer.MAX_VALUE));
      move.blend(move.neg(), fromArray(FLOATS, odds, at).compare(GT, 0))
          .intoArray(turned, i * STRIP + lane);
    }
    IntVector.fromArray(INTS, longest, lane).max(most).intoArray(longest, lane);
  }

  /** A row of factors has wg, and then g² times the slope of w. */
  private void setTerms(int done, int count, int lane) {
    FloatVector zero = FloatVector.zero(FLOATS);
    FloatVector one = broadcast(FLOATS, 1f);
    FloatVector score = zero;
    FloatVector square = zero;
    FloatVector weights = zero;
    FloatVector slopes = zero;
    float[] odds = carriers.odds;
    float[] factors = multiplier.factors;
    for (int i = 0; i < count; i++) {
      FloatVector own = fromArray(FLOATS, odds, (done + i) * STRIP + lane);
      FloatVector moved = fromArray(FLOATS, gains, i * STRIP + lane).fma(own, own);
      FloatVector inverse = one.div(moved.abs().add(one));
      FloatVector residual = moved.mul(inverse);
      FloatVector g = broadcast(FLOATS, units[i] * (1f / UNITS_PER_COPY));
      FloatVector weight = residual.abs().mul(inverse).mul(g);
      FloatVector sign = one.blend(one.neg(), moved.compare(GT, zero));
      FloatVector slope = residual.add(residual).add(sign).mul(weight.mul(g));
      weight.intoArray(factors, i * WIDTH + lane);
      slope.intoArray(factors, i * WIDTH + STRIP + lane);
      score = residual.fma(g, score);
      square = weight.fma(g, square);
      weights = weights.add(weight);
      slopes = slopes.add(slope);
    }
    zero.add(weights).intoArray(ofLevel, lane);
    zero.add(slopes).intoArray(ofLevel, STRIP + lane);
    zero.add(score).intoArray(ofGenotype, lane);
    zero.add(square).intoArray(ofGenotype, STRIP + lane);
  }
}
