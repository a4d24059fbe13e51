package roost.scan.exact;

import static jdk.incubator.vector.FloatVector.broadcast;
import static jdk.incubator.vector.FloatVector.fromArray;
import static jdk.incubator.vector.VectorOperators.GT;
import static roost.scan.exact.Strips.FIXED;
import static roost.scan.exact.Strips.FLOATS;
import static roost.scan.exact.Strips.LANES;
import static roost.scan.exact.Tiles.TILE;

import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import jdk.incubator.vector.FloatVector;
import roost.scan.stats.Vectors;

/** What one fit knows of each slot. It is reused. */
final class FitSamples {
  final Tiles tiles;
  final float[] logOdds;

  /** The genotype, less its regression on the covariates as far as that is known. */
  final float[] adjusted;

  /** One more than the genotype, negative for a control. It is 0 for a slot that is left out. */
  final float[] marks;

  private final float[] room = new float[TILE];

  FitSamples(Tiles tiles) {
    this.tiles = tiles;
    logOdds = new float[tiles.count * TILE];
    adjusted = new float[logOdds.length];
    marks = new float[logOdds.length];
  }

  static long bytes(Tiles tiles) {
    return 3L * Float.BYTES * tiles.count * TILE;
  }

  /**
   * Takes the called slots that have the phenotype. The adjusted genotypes must be the plain ones.
   */
  void take(DiseaseFit disease, BitSet called) {
    int slots = tiles.design.slots();
    float[] odds = disease.odds();
    long[] words = called.toLongArray();
    for (int first = 0; first < slots; first += TILE) {
      int count = Math.min(TILE, slots - first);
      System.arraycopy(odds, first, marks, first, count);
      Arrays.fill(marks, first + count, first + TILE, 0);
      for (int word = first >>> 6; word << 6 < first + count; word++) {
        for (long bits = word < words.length ? ~words[word] : -1; bits != 0; bits &= bits - 1) {
          marks[(word << 6) + Long.numberOfTrailingZeros(bits)] = 0;
        }
      }
      Strips.toLogOdds(marks, first, TILE, room);
      System.arraycopy(room, 0, logOdds, first, TILE);
      takeMarks(first);
    }
    deepen(disease);
  }

  /** Takes a disease's outcomes and offsets by slot, and no genotype. */
  void take(double[] outcomes, IntToDoubleFunction offsets) {
    for (int slot = 0; slot < outcomes.length; slot++) {
      marks[slot] = Double.isNaN(outcomes[slot]) ? 0 : (float) (2 * outcomes[slot] - 1);
    }
    restart(offsets);
  }

  /** The log odds of all cases among the samples whose outcome is not certain. */
  double level() {
    int cases = 0;
    int controls = 0;
    for (int slot = 0; slot < marks.length; slot++) {
      int mark = varies(slot) ? (int) marks[slot] : 0;
      cases += Math.max(0, mark);
      controls += Math.max(0, -mark);
    }
    return StrictMath.log((cases + 0.5) / (controls + 0.5));
  }

  /** Gives Fisher's discriminant for the slopes and levels, as if the design were orthonormal. */
  void discriminate(double[] into) {
    double level = level();
    double share = 1 / (1 + StrictMath.exp(-level));
    float[] factors = new float[marks.length];
    float ofCase = (float) (1 / share);
    float ofControl = (float) (1 / (1 - share));
    double offsets = 0;
    int count = 0;
    for (int slot = 0; slot < marks.length; slot++) {
      if (varies(slot)) {
        factors[slot] = Math.max(0, marks[slot]) * ofCase + Math.min(0, marks[slot]) * ofControl;
        offsets += Math.abs(factors[slot]) * logOdds[slot];
        count++;
      }
    }
    double[] differences = Arrays.copyOf(tiles.sum(factors), tiles.slopes);
    double each = 1.0 / Math.max(1, count);
    double squares = Vectors.dot(differences, differences) * each * each;
    double within = Math.max(0.5, 1 - share * (1 - share) * squares);
    Arrays.fill(into, level - (0.5 - share) * squares / within - offsets * each / 2);
    for (int j = 0; j < differences.length; j++) {
      into[j] = differences[j] * each / within;
    }
  }

  /** By slot, as {@link Odds} has them. Those whose outcome is certain need setting. */
  float[] odds() {
    float[] odds = new float[tiles.design.slots()];
    for (int first = 0; first < odds.length; first += TILE) {
      setLogOddsAgainst(first);
      Strips.exp(room, TILE, 0);
      for (int i = 0; i < TILE; i++) {
        room[i] *= marks[first + i];
      }
      System.arraycopy(room, 0, odds, first, Math.min(TILE, odds.length - first));
    }
    return odds;
  }

  private void setLogOddsAgainst(int first) {
    for (int i = 0; i < TILE; i += LANES) {
      fromArray(FLOATS, logOdds, first + i)
          .mul(fromArray(FLOATS, marks, first + i))
          .neg()
          .min(Odds.DEPTH)
          .max(-Odds.DEPTH)
          .intoArray(room, i);
    }
  }

  /** Those whose log odds pass {@link Odds#DEPTH}, but whose outcome is not certain. */
  int[] deepSlots() {
    IntStream.Builder deep = IntStream.builder();
    for (int slot = 0; slot < logOdds.length; slot++) {
      if (Math.abs(logOdds[slot]) > Odds.DEPTH && varies(slot)) {
        deep.add(slot);
      }
    }
    return deep.build().toArray();
  }

  /** They have the odds at first. */
  private void takeMarks(int first) {
    for (int i = 0; i < TILE; i += LANES) {
      FloatVector odds = fromArray(FLOATS, marks, first + i);
      FloatVector sign = broadcast(FLOATS, -1).blend(1, odds.compare(GT, 0)).blend(0, odds.eq(0));
      fromArray(FLOATS, adjusted, first + i).add(1).mul(sign).intoArray(marks, first + i);
    }
  }

  /** Gives the disease's log odds back to all who are not left out. None may be certain. */
  void takeLogOdds(DiseaseFit disease) {
    float[] odds = disease.odds();
    for (int first = 0; first < marks.length; first += TILE) {
      for (int i = 0; i < TILE; i++) {
        room[i] = marks[first + i] == 0 ? 1 : Math.abs(odds[first + i]);
      }
      Strips.log(room, TILE, 0);
      for (int i = 0; i < TILE; i++) {
        float mark = marks[first + i];
        logOdds[first + i] = mark == 0 ? -FIXED : mark > 0 ? -room[i] : room[i];
      }
    }
    deepen(disease);
  }

  private void deepen(DiseaseFit disease) {
    WholeFit.Deep deep = disease.deep();
    for (int i = 0; i < deep.slots().length; i++) {
      int slot = deep.slots()[i];
      logOdds[slot] +=
          marks[slot] == 0 ? 0 : Math.copySign((float) deep.excesses()[i], logOdds[slot]);
    }
  }

  /** Gives other log odds to all who are not left out. */
  void restart(IntToDoubleFunction start) {
    for (int slot = 0; slot < marks.length; slot++) {
      logOdds[slot] = marks[slot] == 0 ? -FIXED : (float) start.applyAsDouble(slot);
    }
  }

  boolean varies(int slot) {
    return Math.abs(logOdds[slot]) < FIXED / 2;
  }

  /** For a slot that is not left out. */
  double copies(int slot) {
    return Math.abs(marks[slot]) - 1.0;
  }

  /** Whether so many samples have less than two copies. */
  boolean hasOthers(int least) {
    int count = 0;
    for (int slot = 0; slot < marks.length && count < least; slot++) {
      count += marks[slot] != 0 && copies(slot) < 1.5 ? 1 : 0;
    }
    return count >= least;
  }
}
