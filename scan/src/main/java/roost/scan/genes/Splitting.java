package roost.scan.genes;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import roost.scan.genes.DrawnScores.Term;
import roost.scan.stats.PValues;

/**
 * The chance that the squares of some {@link DrawnScores} reach a sum, by multilevel splitting.
 *
 * <p>Each term has a normal deviate, which picks its value by rank. A round keeps the half of the
 * draws that have the larger sums, copies them, and stirs the deviates wherever a sum stays above
 * the half's edge. So each round halves the chance. See journal/skat-tails.md.
 */
final class Splitting {
  /** A sum, and the chance of reaching it. */
  record Point(double sum, double log10P) {}

  /** They reach about 1e-12. */
  private static final int MOST_ROUNDS = 40;

  private static final int DRAWS = 256;
  private static final int STIRS = 6;

  /** The stirs are made so strong that about this share is kept. */
  private static final double KEPT = 0.4;

  /** The deviates' size counts this much, in mean sums, so that no lump ends the climb. */
  private static final double TIE_BREAK = 1e-10;

  /** Normal deviates in a mixed order, of which each stir takes a stretch. */
  private static final float[] NOISE = noise(1 << 15);

  private final List<Term> terms;
  private final SplittableRandom random;
  private final Runnable progress;
  private final double tieBreak;

  /** By term, and then by draw. */
  private final float[][] deviates;

  private final float[][] stirred;

  /** By column, and then by draw. */
  private final float[][] scores;

  private final float[] values = new float[DRAWS];
  private final float[] sizes = new float[DRAWS];
  private double[] sums;
  private double strength = 0.7;

  /** Takes the mean of the sum. */
  Splitting(DrawnScores drawn, double mean, long seed, Runnable progress) {
    this.progress = progress;
    terms = drawn.terms();
    random = new SplittableRandom(seed);
    tieBreak = TIE_BREAK * mean / Math.max(1, terms.size());
    deviates = new float[terms.size()][DRAWS];
    stirred = new float[terms.size()][DRAWS];
    scores = new float[drawn.columns()][DRAWS];
    sums = stir(1);
    keep(IntStream.range(0, DRAWS).toArray());
  }

  private static float[] noise(int count) {
    float[] noise = new float[count];
    for (int i = 0; i < count; i += 2) {
      noise[i] = (float) PValues.normalDeviate(StrictMath.log10((i + 1.0) / count));
      noise[i + 1] = -noise[i];
    }
    SplittableRandom random = new SplittableRandom(0);
    for (int i = count - 1; i > 0; i--) {
      int other = random.nextInt(i + 1);
      float own = noise[i];
      noise[i] = noise[other];
      noise[other] = own;
    }
    return noise;
  }

  /** The edge of each round. The last point is the sum itself, unless the rounds ended before. */
  List<Point> climbTo(double sum) {
    List<Point> points = new ArrayList<>();
    for (double log10P = 0; points.size() < MOST_ROUNDS; ) {
      progress.run();
      double[] sorted = sums.clone();
      Arrays.sort(sorted);
      double edge = sorted[DRAWS / 2 - 1];
      int[] above = IntStream.range(0, DRAWS).filter(i -> sums[i] > edge).toArray();
      if (edge >= sum || above.length == 0) {
        long reached = Arrays.stream(sums).filter(own -> own >= sum).count();
        points.add(
            new Point(sum, log10P + StrictMath.log10((double) Math.max(1, reached) / DRAWS)));
        break;
      }
      log10P += StrictMath.log10((double) above.length / DRAWS);
      points.add(new Point(edge, log10P));
      refill(above, edge);
      for (int i = 0; i < STIRS; i++) {
        stirAbove(edge);
      }
    }
    return points;
  }

  /** Copies those above the edge over the others. */
  private void refill(int[] above, double edge) {
    int[] below = IntStream.range(0, DRAWS).filter(i -> sums[i] <= edge).toArray();
    for (float[] own : deviates) {
      for (int i = 0; i < below.length; i++) {
        own[below[i]] = own[above[i % above.length]];
      }
    }
    for (int i = 0; i < below.length; i++) {
      sums[below[i]] = sums[above[i % above.length]];
    }
  }

  private void stirAbove(double edge) {
    double[] tried = stir(strength);
    int[] kept = IntStream.range(0, DRAWS).filter(i -> tried[i] > edge).toArray();
    keep(kept);
    for (int draw : kept) {
      sums[draw] = tried[draw];
    }
    strength = Math.min(1, strength * StrictMath.exp((double) kept.length / DRAWS - KEPT));
  }

  private void keep(int[] draws) {
    for (int term = 0; term < deviates.length; term++) {
      for (int draw : draws) {
        deviates[term][draw] = stirred[term][draw];
      }
    }
  }

  /** Blends new deviates in, which leaves them normal. Returns each draw's sum with those. */
  private double[] stir(double share) {
    for (float[] column : scores) {
      Arrays.fill(column, 0);
    }
    Arrays.fill(sizes, 0);
    float kept = (float) Math.sqrt(1 - share * share);
    for (int place = 0; place < deviates.length; place++) {
      System.arraycopy(NOISE, random.nextInt(NOISE.length - DRAWS), stirred[place], 0, DRAWS);
      blend(deviates[place], kept, stirred[place], (float) share, sizes);
      Term term = terms.get(place);
      lookUp(term.sum().table(), stirred[place], values);
      for (int i = 0; i < term.columns().length; i++) {
        addScaled(scores[term.columns()[i]], (float) term.times()[i], values);
      }
    }
    Arrays.fill(values, 0);
    for (float[] column : scores) {
      addSquares(values, column);
    }
    double[] made = new double[DRAWS];
    Arrays.setAll(made, draw -> values[draw] + tieBreak * sizes[draw]);
    return made;
  }

  private static void blend(float[] old, float kept, float[] fresh, float share, float[] sizes) {
    for (int i = 0; i < DRAWS; i++) {
      float deviate = kept * old[i] + share * fresh[i];
      fresh[i] = deviate;
      sizes[i] += deviate * deviate * (deviate * deviate);
    }
  }

  private static void lookUp(float[] table, float[] own, float[] into) {
    for (int i = 0; i < DRAWS; i++) {
      int step = (int) ((own[i] + Law.REACH) * Law.STEPS_PER_DEVIATION);
      into[i] = table[Math.max(0, Math.min(step, Law.TABLE - 1))];
    }
  }

  private static void addScaled(float[] into, float times, float[] own) {
    for (int i = 0; i < DRAWS; i++) {
      into[i] += times * own[i];
    }
  }

  private static void addSquares(float[] into, float[] own) {
    for (int i = 0; i < DRAWS; i++) {
      into[i] += own[i] * own[i];
    }
  }
}
