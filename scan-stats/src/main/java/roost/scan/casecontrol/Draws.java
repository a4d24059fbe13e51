package roost.scan.casecontrol;

import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntPredicate;
import roost.scan.support.Indexes;

/**
 * Nested random draws of a disease's samples, each twice the size of the last. A sample's chance
 * goes with its weight, its leverage, and how far out it lies, so that no term of a sum stands for
 * much and outliers are in every draw.
 *
 * @param ends where the draw of each size ends among the members
 * @param members for each, its slot's bits and its chance in a draw of size 1. Those that a draw
 *     adds are in the order of their slots
 */
@SuppressWarnings("ArrayRecordComponent")
record Draws(int[] ends, float[] members) {
  static final int SMALLEST = 256;

  /** With fewer members for each column, a draw could miss a whole direction. */
  static final int MEMBERS_PER_COLUMN = 11;

  private static final int LARGEST = 1 << 16;

  private static final double FAIR_SHARE = 0.25;

  /** A larger draw than one sample in so many saves too little. */
  private static final int LEAST_SAVING = 4;

  /**
   * Samples with more than so many times the usual spread don't take the chances of other outliers.
   */
  private static final double FAR = 400;

  /** The first draw that has so many members. */
  static int having(double members) {
    int draw = 0;
    while (SMALLEST << draw < members) {
      draw++;
    }
    return draw;
  }

  /** Takes the weights and spreads by slot. Draws that are too small for any row stay empty. */
  static Draws of(int usable, float[] weights, float[] spreads, Samples samples) {
    int sizes = 0;
    while (SMALLEST << sizes <= Math.min(LARGEST, usable / LEAST_SAVING)) {
      sizes++;
    }
    float[] chances = chances(weights, spreads);
    float[] luck = samples.luck;
    int least = Math.min(sizes, having(MEMBERS_PER_COLUMN * samples.newVector().length));
    byte[] firstDraw = new byte[weights.length];
    int[] starts = new int[sizes + 2];
    for (int i = 0; i < weights.length; i++) {
      int draw = Math.clamp(Math.getExponent(luck[i] / chances[i] / SMALLEST) + 1L, least, sizes);
      firstDraw[i] = (byte) draw;
      starts[draw + 1]++;
    }
    for (int draw = 0; draw < sizes; draw++) {
      starts[draw + 1] += starts[draw];
    }
    float[] members = new float[2 * starts[sizes]];
    int[] ends = Arrays.copyOf(starts, sizes);
    for (int i = 0; i < weights.length; i++) {
      if (firstDraw[i] < sizes) {
        int at = 2 * ends[firstDraw[i]]++;
        members[at] = Float.intBitsToFloat(i);
        members[at + 1] = chances[i];
      }
    }
    return new Draws(ends, members);
  }

  /**
   * The draws that rows may use. Error figures come from the members that were drawn by chance, so
   * in every direction those must hold a fair share of the information that they stand for.
   */
  BitSet sound(Samples samples, float[] weights, Information all) {
    SampleSquares squares = new SampleSquares(samples);
    BitSet sound = new BitSet();
    boolean[] wanted = new boolean[all.size];
    // Most members are never sure to be drawn, so their weights only halve from draw to draw.
    Information unsure = new Information(samples);
    IntPredicate mayBeSure = i -> (SMALLEST << (ends.length - 1)) * members[2 * i + 1] >= 1;
    int[] others = Indexes.below(members.length / 2, mayBeSure);
    for (int draw = 0; draw < ends.length; draw++) {
      squares.start(unsure);
      for (int i = draw == 0 ? 0 : ends[draw - 1]; i < ends[draw]; i++) {
        if (!mayBeSure.test(i)) {
          add(i, 0, weights, squares);
        }
      }
      squares.finish();
      Solver surplus = new Solver(samples);
      surplus.matrix.add(Math.scalb(1.0, -draw), unsure);
      surplus.matrix.add(-1, all);
      for (int i = 0; i < all.size; i++) {
        wanted[i] = all.diagonal(i) > 0;
        surplus.matrix.addToDiagonal(i, SlotSums.ROUNDING / 10 * all.diagonal(i));
      }
      squares.start(surplus.matrix);
      for (int i = 0; i < others.length && others[i] < ends[draw]; i++) {
        add(others[i], draw, weights, squares);
      }
      squares.finish();
      surplus.factor(wanted);
      sound.set(draw, surplus.keepsAll(wanted, 0));
    }
    return sound;
  }

  private void add(int member, int draw, float[] weights, SampleSquares squares) {
    int slot = Float.floatToRawIntBits(members[2 * member]);
    double chance = (SMALLEST << draw) * members[2 * member + 1];
    squares.add(slot, weights[slot] / (chance < 1 ? FAIR_SHARE * chance : 1), 0);
  }

  private static float[] chances(float[] weights, float[] spreads) {
    double weight = 0;
    double leverage = 0;
    for (int i = 0; i < weights.length; i++) {
      weight += weights[i];
      leverage += weights[i] > 0 ? weights[i] * spreads[i] : 0;
    }
    float far = (float) (FAR * leverage / weight);
    float[] chances = new float[weights.length];
    double distance = 0;
    for (int i = 0; i < weights.length; i++) {
      float spread = spreads[i] < far ? spreads[i] : far;
      chances[i] = weights[i] > 0 ? spread * spread : 0;
      distance += chances[i];
    }
    float byWeight = (float) (0.4 / weight);
    float byLeverage = (float) (0.4 / leverage);
    float byDistance = (float) (0.2 / distance);
    for (int i = 0; i < weights.length; i++) {
      if (weights[i] > 0) {
        chances[i] = weights[i] * (byWeight + byLeverage * spreads[i]) + byDistance * chances[i];
      }
    }
    return chances;
  }
}
