package roost.cohort;

import java.util.SplittableRandom;

/** Every site and call of a cohort, as a function of the seed, so that none has to be kept. */
record Genome(long seed, int variants, double missing) {
  static final byte MISSING = 3;

  private static final int CONTIGS = 22;
  private static final double RAREST = 0.001;
  private static final double COMMONEST = 0.5;
  private static final int DRAW_BITS = 21;
  private static final int DRAW_MASK = (1 << DRAW_BITS) - 1;
  private static final String BASES = "ACGT";

  /** A variant. They are numbered in the order of a scan's output. */
  record Site(int contig, int position, String id, char ref, char alt, double frequency) {}

  Site site(int variant) {
    SplittableRandom random = random(variant, -1);
    int perContig = Math.ceilDiv(variants, CONTIGS);
    int ref = random.nextInt(4);
    return new Site(
        1 + variant / perContig,
        1 + variant % perContig * 50 + random.nextInt(50),
        "v" + variant,
        BASES.charAt(ref),
        BASES.charAt((ref + random.nextInt(1, 4)) % 4),
        RAREST * StrictMath.pow(COMMONEST / RAREST, random.nextDouble()));
  }

  /** Fills in the batch's copies of ALT, or MISSING, at the places of its samples. */
  void calls(int variant, Site site, Batch batch, byte[] bySample) {
    SplittableRandom random = random(variant, batch.index());
    long alt = Math.round(site.frequency() * DRAW_MASK);
    long absent = Math.round(missing * DRAW_MASK);
    for (int i = batch.firstSample(); i < batch.firstSample() + batch.samples(); i++) {
      long draws = random.nextLong();
      int copies =
          ((draws & DRAW_MASK) < alt ? 1 : 0) + ((draws >> DRAW_BITS & DRAW_MASK) < alt ? 1 : 0);
      bySample[i] = (draws >> (2 * DRAW_BITS) & DRAW_MASK) < absent ? MISSING : (byte) copies;
    }
  }

  private SplittableRandom random(int variant, int stream) {
    long salt = new SplittableRandom(seed).nextLong();
    return new SplittableRandom(salt ^ ((long) variant << 24) + stream).split();
  }
}
