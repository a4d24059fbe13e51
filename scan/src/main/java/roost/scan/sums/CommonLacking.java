package roost.scan.sums;

import static roost.scan.sums.Triples.COLUMNS;
import static roost.scan.sums.Triples.SECOND;
import static roost.scan.sums.Triples.THIRD;
import static roost.scan.sums.Triples.load;

import java.util.Arrays;
import jdk.incubator.vector.DoubleVector;

/**
 * For a block's common variants and each phenotype of a wide panel, sums over the carriers that
 * lack the phenotype. It goes through those few samples, and not through each variant's many. For
 * that, the bits of 64 variants are turned round, so that each slot has a word. Not thread-safe.
 */
final class CommonLacking {
  private static final double[] COPIES = {1, 2};

  private final Design design;
  private final int columns;
  private final int rowLength;
  private final long[] carrying = new long[Long.SIZE];
  private final long[] homozygous = new long[Long.SIZE];

  /** By lane and variant. */
  private final int[] twos = new int[Panel.MAX_WIDTH * Long.SIZE];

  /** By lane, variant and column. */
  private double[] sums = {};

  CommonLacking(Design design) {
    this.design = design;
    columns = design.layout().columns();
    rowLength = Products.roundUp(columns, COLUMNS);
  }

  /** Adds them to sets that are numbered by variant and lane. */
  void add(Block.Common common, Panel panel, CarrierSums into) {
    for (int first = 0; first < common.size(); first += Long.SIZE) {
      int count = Math.min(Long.SIZE, common.size() - first);
      for (int from = 0, to; from < design.slots(); from = to) {
        to = design.endOfLevel(from);
        sums = Layout.cleared(sums, panel.width() * Long.SIZE * rowLength);
        Arrays.fill(twos, 0);
        for (int word = from >>> 6; word << 6 < to; word++) {
          gather(common, first, count, word);
          addSlots(panel, Math.max(from, word << 6), Math.min(to, (word + 1) << 6));
        }
        for (int i = 0; i < count; i++) {
          moveSums(i, design.level(from), panel.width(), common.number(first + i), into);
        }
      }
    }
  }

  private void gather(Block.Common common, int first, int count, int word) {
    for (int i = 0; i < count; i++) {
      CarrierBits bits = common.bits(first + i);
      carrying[i] = bits.carrying(word);
      homozygous[i] = bits.homozygous(word);
    }
    Arrays.fill(carrying, count, Long.SIZE, 0);
    Arrays.fill(homozygous, count, Long.SIZE, 0);
    transpose(carrying);
    transpose(homozygous);
  }

  /** Swaps the two quarters off the diagonal, of the whole square and then of ever smaller ones. */
  private static void transpose(long[] square) {
    long mask = 0xFFFF_FFFFL;
    for (int half = Long.SIZE / 2; half > 0; half /= 2, mask ^= mask << half) {
      for (int i = 0; i < Long.SIZE / 2; i++) {
        int upper = i + (i & -half);
        long differing = (square[upper] >>> half ^ square[upper + half]) & mask;
        square[upper] ^= differing << half;
        square[upper + half] ^= differing;
      }
    }
  }

  private void addSlots(Panel panel, int from, int to) {
    for (int slot = from; slot < to; slot++) {
      long any = carrying[slot % Long.SIZE];
      long both = homozygous[slot % Long.SIZE];
      for (int lanes = panel.lackingLanes(slot); lanes != 0; lanes &= lanes - 1) {
        int first = Integer.numberOfTrailingZeros(lanes) * Long.SIZE;
        for (long rest = both; rest != 0; rest &= rest - 1) {
          twos[first + Long.numberOfTrailingZeros(rest)]++;
        }
        for (int column = 0; column < columns; column += COLUMNS) {
          scatter(slot * columns + column, any, both, first * rowLength + column);
        }
      }
    }
  }

  private void scatter(int row, long any, long both, int first) {
    DoubleVector a = load(design.rows, row);
    DoubleVector b = load(design.rows, row + SECOND);
    DoubleVector c = load(design.rows, row + THIRD);
    double[] sums = this.sums;
    for (long rest = any; rest != 0; rest &= rest - 1) {
      int variant = Long.numberOfTrailingZeros(rest);
      int at = first + variant * rowLength;
      DoubleVector g = Triples.broadcast(COPIES[(int) (both >>> variant) & 1]);
      DoubleVector newA = a.fma(g, load(sums, at));
      DoubleVector newB = b.fma(g, load(sums, at + SECOND));
      DoubleVector newC = c.fma(g, load(sums, at + THIRD));
      newA.intoArray(sums, at);
      newB.intoArray(sums, at + SECOND);
      newC.intoArray(sums, at + THIRD);
    }
  }

  private void moveSums(int variant, int level, int width, int number, CarrierSums into) {
    for (int lane = 0; lane < width; lane++) {
      int set = number * width + lane;
      int own = lane * Long.SIZE + variant;
      // The first column is 1, so its sum is the copies.
      into.addCalls(set, (int) sums[own * rowLength] - twos[own], twos[own]);
      for (int column = 0; column < columns; column += COLUMNS) {
        into.addColumns(set, level, column, sums, own * rowLength + column);
      }
    }
  }
}
