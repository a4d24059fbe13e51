package roost.scan.exact;

import static jdk.incubator.vector.FloatVector.broadcast;
import static jdk.incubator.vector.FloatVector.fromArray;
import static jdk.incubator.vector.VectorOperators.GT;
import static jdk.incubator.vector.VectorOperators.LT;
import static roost.scan.exact.Strips.FLOATS;
import static roost.scan.exact.Strips.LANES;
import static roost.scan.exact.Strips.STRIP;
import static roost.scan.exact.Tiles.TILE;

import java.util.Arrays;
import java.util.function.IntToDoubleFunction;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.VectorMask;
import roost.scan.stats.Lattice;

/**
 * Sums the cumulant function of U = Σa(Y − μ), with a term for each of some samples. Each term is
 * seen from its likelier outcome, so that tiny chances keep their digits. Not thread-safe.
 */
public final class Tilts {
  /** Σwa², Σw|a|³, Σwa⁴ and the largest |a|. */
  public record Moments(double squares, double cubes, double fourths, double reach) {}

  /** The function and its first five derivatives. */
  static final int ORDERS = 6;

  /**
   * Log odds that rise further from over minus half of it end certain, and their terms go on in a
   * line. From lower ones, a sample without weight could come to matter. The sums are then NaN.
   */
  private static final float MOST_RISE = 40;

  private static final int TILES_AT_ONCE = 8;

  private final float[] chances = new float[TILE];
  private final float[] turned = new float[TILE];
  private final float[] changes = new float[TILE];
  private final float[] room = new float[STRIP];
  private final float[] sums = new float[ORDERS * STRIP];

  /** The arrays must have whole strips. */
  public double[] at(double t, float[] logOdds, float[] adjusted, int count) {
    double[] totals = new double[ORDERS];
    for (int first = 0; first < count; first += TILE) {
      int length = Math.min(TILE, count - first);
      turn(logOdds, adjusted, first, length, (float) t);
      Strips.exp(chances, length, 0);
      Strips.exp(changes, length, 1);
      for (int lane = 0; lane < STRIP; lane += LANES) {
        addDerivatives(lane, length);
      }
      Strips.log(changes, length, 1);
      for (int lane = 0; lane < STRIP; lane += LANES) {
        addValues(lane, length, (float) t);
      }
      if (first + TILE >= count || first / TILE % TILES_AT_ONCE == TILES_AT_ONCE - 1) {
        for (int order = 0; order < ORDERS; order++) {
          totals[order] += Strips.total(sums, order * STRIP);
        }
        Arrays.fill(sums, 0);
      }
    }
    return totals;
  }

  private void turn(float[] logOdds, float[] adjusted, int first, int length, float t) {
    for (int i = 0; i < length; i += LANES) {
      FloatVector own = fromArray(FLOATS, logOdds, first + i);
      FloatVector a =
          fromArray(FLOATS, adjusted, first + i).blend(0, own.abs().compare(GT, Strips.FIXED / 2));
      a = a.blend(a.neg(), own.compare(GT, 0));
      VectorMask<Float> soars = a.mul(t).compare(GT, MOST_RISE);
      a =
          a.blend(0, own.abs().compare(GT, Strips.LIMIT))
              .blend(Float.NaN, soars.and(own.abs().compare(GT, MOST_RISE / 2)));
      own.abs().neg().intoArray(chances, i);
      a.intoArray(turned, i);
      a.mul(t).blend(MOST_RISE, soars).intoArray(changes, i);
    }
  }

  /** Turns the odds into chances p, and each eᵗᵃ − 1 into p times that. */
  private void addDerivatives(int lane, int length) {
    FloatVector first = FloatVector.zero(FLOATS);
    FloatVector second = first;
    FloatVector third = first;
    FloatVector fourth = first;
    FloatVector fifth = first;
    for (int i = lane; i < length; i += STRIP) {
      FloatVector a = fromArray(FLOATS, turned, i);
      FloatVector odds = fromArray(FLOATS, chances, i);
      FloatVector chance = odds.div(odds.add(1));
      FloatVector change = chance.mul(fromArray(FLOATS, changes, i));
      chance.intoArray(chances, i);
      change.intoArray(changes, i);
      FloatVector other = broadcast(FLOATS, 1).sub(chance).div(change.add(1));
      FloatVector rise = change.mul(other);
      FloatVector tilted = chance.add(rise);
      FloatVector weight = tilted.mul(other);
      FloatVector squared = a.mul(a);
      FloatVector square = weight.mul(squared);
      FloatVector cube = square.mul(other.sub(tilted)).mul(a);
      first = a.fma(rise, first);
      second = square.add(second);
      third = cube.add(third);
      fourth = square.fma(weight.fma(-6, 1).mul(squared), fourth);
      fifth = cube.fma(weight.fma(-12, 1).mul(squared), fifth);
    }
    fromArray(FLOATS, sums, STRIP + lane).add(first).intoArray(sums, STRIP + lane);
    fromArray(FLOATS, sums, 2 * STRIP + lane).add(second).intoArray(sums, 2 * STRIP + lane);
    fromArray(FLOATS, sums, 3 * STRIP + lane).add(third).intoArray(sums, 3 * STRIP + lane);
    fromArray(FLOATS, sums, 4 * STRIP + lane).add(fourth).intoArray(sums, 4 * STRIP + lane);
    fromArray(FLOATS, sums, 5 * STRIP + lane).add(fifth).intoArray(sums, 5 * STRIP + lane);
  }

  private void addValues(int lane, int length, float t) {
    FloatVector sum = FloatVector.zero(FLOATS);
    for (int i = lane; i < length; i += STRIP) {
      FloatVector rise = fromArray(FLOATS, turned, i).mul(t);
      FloatVector beyond = rise.sub(MOST_RISE);
      FloatVector log = fromArray(FLOATS, changes, i).add(beyond.blend(0, beyond.compare(LT, 0)));
      sum = rise.neg().fma(fromArray(FLOATS, chances, i), log).add(sum);
    }
    fromArray(FLOATS, sums, lane).add(sum).intoArray(sums, lane);
  }

  public Moments moments(float[] logOdds, float[] adjusted, int count) {
    double squares = 0;
    double cubes = 0;
    double fourths = 0;
    float reach = 0;
    for (int first = 0; first < count; first += TILE) {
      int length = Math.min(TILE, count - first);
      tilt(0, logOdds, adjusted, first, length);
      setPowers(adjusted, first, length);
      squares += Strips.sum(chances, 0, length, room);
      cubes += Strips.sum(changes, 0, length, room);
      fourths += Strips.sum(turned, 0, length, room);
      reach = Math.max(reach, Strips.largestSize(adjusted, first, first + length));
    }
    return new Moments(squares, cubes, fourths, reach);
  }

  private void setPowers(float[] adjusted, int first, int length) {
    for (int i = 0; i < length; i += LANES) {
      FloatVector size = fromArray(FLOATS, adjusted, first + i).abs();
      FloatVector square = fromArray(FLOATS, changes, i).mul(size).mul(size);
      square.intoArray(chances, i);
      square.mul(size).intoArray(changes, i);
      square.mul(size).mul(size).intoArray(turned, i);
    }
  }

  /** Gives what a tilt does to each μ beyond the first order, and to each wa. */
  public void bend(
      double t, float[] logOdds, float[] adjusted, int count, float[] pulls, float[] shares) {
    for (int first = 0; first < count; first += TILE) {
      int length = Math.min(TILE, count - first);
      tilt(0, logOdds, adjusted, first, length);
      System.arraycopy(chances, 0, pulls, first, length);
      System.arraycopy(changes, 0, shares, first, length);
      tilt((float) t, logOdds, adjusted, first, length);
      subtract((float) t, adjusted, first, length, pulls, shares);
    }
  }

  private void subtract(
      float t, float[] adjusted, int first, int length, float[] pulls, float[] shares) {
    for (int i = 0; i < length; i += LANES) {
      FloatVector a = fromArray(FLOATS, adjusted, first + i);
      FloatVector weight = fromArray(FLOATS, shares, first + i);
      fromArray(FLOATS, chances, i)
          .sub(fromArray(FLOATS, pulls, first + i))
          .sub(weight.mul(a).mul(t))
          .intoArray(pulls, first + i);
      fromArray(FLOATS, changes, i).sub(weight).mul(a).intoArray(shares, first + i);
    }
  }

  /** Adds each sample's copies, with its weight at a tilt. */
  public void addWeights(
      double t,
      float[] logOdds,
      float[] adjusted,
      IntToDoubleFunction copies,
      int count,
      Lattice lattice) {
    for (int first = 0; first < count; first += TILE) {
      int length = Math.min(TILE, count - first);
      tilt((float) t, logOdds, adjusted, first, length);
      for (int i = 0; i < length; i++) {
        if (changes[i] > 0) {
          lattice.add(copies.applyAsDouble(first + i), changes[i], false);
        }
      }
    }
  }

  /** Leaves each μ in the chances, and its weight in the changes. Remote samples have none. */
  private void tilt(float t, float[] logOdds, float[] adjusted, int first, int length) {
    move(t, logOdds, adjusted, first, length);
    Strips.exp(chances, length, 0);
    for (int i = 0; i < length; i += LANES) {
      FloatVector moved = fromArray(FLOATS, turned, i);
      FloatVector odds =
          fromArray(FLOATS, chances, i).blend(0, moved.abs().compare(GT, Strips.LIMIT));
      FloatVector more = broadcast(FLOATS, 1).div(odds.add(1));
      FloatVector less = odds.mul(more);
      less.blend(more, moved.compare(GT, 0)).intoArray(chances, i);
      less.mul(more).intoArray(changes, i);
    }
  }

  private void move(float t, float[] logOdds, float[] adjusted, int first, int length) {
    for (int i = 0; i < length; i += LANES) {
      FloatVector moved =
          fromArray(FLOATS, adjusted, first + i)
              .fma(broadcast(FLOATS, t), fromArray(FLOATS, logOdds, first + i));
      moved.intoArray(turned, i);
      moved.abs().neg().intoArray(chances, i);
    }
  }
}
