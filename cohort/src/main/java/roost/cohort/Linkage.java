package roost.cohort;

import java.util.SplittableRandom;
import java.util.function.IntToDoubleFunction;

/**
 * A slice of a biobank's genome: two contigs, cut into blocks whose common variants are linked.
 *
 * <p>In each block, a haplotype has a place on a line of ancestry. A common variant's ALT lies on
 * the haplotypes at the line's start, but for those that have recombined. The blocks don't depend
 * on the number of variants, so a larger cohort has the same phenotypes, all of a smaller one's
 * variants, and more hits in proportion.
 */
record Linkage(long seed, int variants) {
  static final int BLOCKS = 200;

  /** This block and the next lie at 6:28,500,000-33,500,000, where the HLA genes do. */
  static final int CROWDED = 111;

  private static final int FIRST_CONTIG = 5;
  private static final int BLOCKS_PER_CONTIG = 100;
  private static final int FIRST_POSITION = 1_000_000;
  private static final int BLOCK_BASES = 2_500_000;
  private static final int SPACING = 25;
  static final int MOST_VARIANTS = BLOCKS * (BLOCK_BASES / SPACING);

  private static final double GOLDEN_SECTION = 0.6180339887498949;
  private static final double MOST_RECOMBINED = 0.5;

  int blockOf(int variant) {
    return variant / (variants / BLOCKS);
  }

  /** Its number within its block, which is the same in a cohort of any size. */
  int rankOf(int variant) {
    return variant % (variants / BLOCKS);
  }

  /** Its number in the largest cohort. */
  int lastingNumber(int variant) {
    return blockOf(variant) * (MOST_VARIANTS / BLOCKS) + rankOf(variant);
  }

  int contigOf(int variant) {
    return FIRST_CONTIG + blockOf(variant) / BLOCKS_PER_CONTIG;
  }

  int positionOf(int variant) {
    int start = FIRST_POSITION + blockOf(variant) % BLOCKS_PER_CONTIG * BLOCK_BASES;
    return start + SPACING * rankOf(variant);
  }

  /** From 0 to 1, and so even that every block has its share of common variants. */
  double frequencyDraw(int variant) {
    return (rankOf(variant) * GOLDEN_SECTION + (ancestry(blockOf(variant), -1) >>> 11) * 0x1p-53)
        % 1;
  }

  /** A sample's copies of an allele that has not recombined. */
  int copies(int block, int sample, double frequency) {
    long places = ancestry(block, sample);
    int end = onLine(frequency);
    return (lane(places, 0) < end ? 1 : 0) + (lane(places, 1) < end ? 1 : 0);
  }

  /**
   * Fills in a batch's copies of a common variant's ALT.
   *
   * @param frequency in each sample's ancestry
   * @param draw from 0 to 1, and the same for all batches
   */
  void fill(
      int variant,
      IntToDoubleFunction frequency,
      double draw,
      Batch batch,
      SplittableRandom random,
      byte[] calls) {
    int block = blockOf(variant);
    int recombined = onLine(MOST_RECOMBINED * draw);
    for (int i = 0; i < calls.length; i++) {
      long places = ancestry(block, batch.firstSample() + i);
      int end = onLine(frequency.applyAsDouble(batch.firstSample() + i));
      long draws = random.nextLong();
      int copies = 0;
      for (int side = 0; side < 2; side++) {
        int place = lane(lane(draws, 2 + side) < recombined ? draws : places, side);
        copies += place < end ? 1 : 0;
      }
      calls[i] = (byte) copies;
    }
  }

  private long ancestry(int block, int sample) {
    long salt = new SplittableRandom(seed * BLOCKS + block).nextLong();
    return new SplittableRandom(salt + sample).nextLong();
  }

  private static int onLine(double share) {
    return (int) Math.round(share * Character.MAX_VALUE);
  }

  private static int lane(long draws, int index) {
    return (char) (draws >>> (Character.SIZE * index));
  }
}
