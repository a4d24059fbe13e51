package roost.scan.genes;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import roost.scan.fit.Binary;
import roost.scan.sums.Design;
import roost.scan.tails.Shape;

/**
 * A null model on all of a phenotype's samples, in some {@link Frame}.
 *
 * @param unit a residual of 1, on the phenotype's own scale
 * @param rank the columns that are not redundant among its samples, or its rows of the table
 * @param lostRank the table's that only its samples without genotypes keep from being so
 * @param values by slot: the residual, or for a disease the {@link Odds}. NaN where not usable
 * @param strata by slot, for a linear phenotype's {@link Shape}. Empty if it is to have none
 */
@SuppressWarnings("ArrayRecordComponent")
record Fitted(double unit, int rank, int lostRank, SampleSums sums, float[] values, byte[] strata) {
  /** Strata nearly determine a phenotype if they leave less than this share of its variance. */
  private static final double LEAST_LEFT = 0.1;

  /** Takes the values of the regressions' slots, and rounds them. */
  static Fitted of(
      boolean linear,
      double unit,
      int rank,
      int lostRank,
      Regressions regressions,
      double[] values) {
    Arrays.setAll(values, i -> (float) values[i]);
    return new Fitted(
        unit,
        rank,
        lostRank,
        regressions.sums(linear, values),
        regressions.floatsBySlot(values),
        new byte[0]);
  }

  Fitted with(byte[] found) {
    return new Fitted(unit, rank, lostRank, sums, values, found);
  }

  @Nullable Shape shape(Frame frame) {
    return Shape.of(strata, slot -> values[slot], rank, frame::features);
  }

  /** Fits a model again in a frame with finer strata. Takes its values by that frame's slots. */
  static Fitted adjusted(boolean linear, double unit, int lostRank, Frame frame, float[] before) {
    int[] slots = IntStream.range(0, before.length).filter(s -> !Float.isNaN(before[s])).toArray();
    Regressions regressions = new Regressions(frame.covariates, slots);
    int rank = regressions.rank();
    double[] values = NullFit.picked(slots, before);
    if (linear) {
      regressions.subtractFit(values, rank);
    } else {
      double[] logOdds = regressions.logOdds(values, i -> Odds.logOf(values[i]), rank);
      Arrays.setAll(values, i -> Odds.of(values[i] > 0, logOdds[i]));
    }
    return of(linear, unit, rank, lostRank, regressions, values);
  }

  /** Takes the sums of squares, or for a disease of weights, without some strata and with them. */
  static boolean isDetermined(double without, double with) {
    return without > NullFit.SEPARATED && with < LEAST_LEFT * without;
  }

  static Fitted read(Design design, DataInput in) throws IOException {
    return new Fitted(
        in.readDouble(),
        in.readInt(),
        in.readInt(),
        new SampleSums(design, in),
        Binary.readFloats(in),
        Binary.readBytes(in));
  }

  void write(DataOutput out) throws IOException {
    out.writeDouble(unit);
    out.writeInt(rank);
    out.writeInt(lostRank);
    sums.write(out);
    Binary.writeFloats(values, out);
    Binary.writeBytes(strata, out);
  }
}
