package roost.cohort;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.function.IntToDoubleFunction;
import org.jspecify.annotations.Nullable;

/**
 * Every site and call of a cohort, as a function of the seed, so that none has to be kept.
 *
 * @param samples those of the first night
 * @param people null if all are alike
 */
record Genome(long seed, int variants, int samples, Kind kind, @Nullable People people) {
  static final byte MISSING = 3;

  private static final int CONTIGS = 22;
  private static final int DRAW_BITS = 21;
  private static final int DRAW_MASK = (1 << DRAW_BITS) - 1;
  private static final String BASES = "ACGT";

  /** Up to this many copies are dealt out one by one, so that a singleton has exactly one. */
  private static final int DEALT_COPIES = 16;

  private static final int SITE_STREAM = -1;
  private static final int CARRIER_STREAM = -2;
  private static final int PARENT_STREAM = -3;
  private static final int ANCESTRY_STREAM = -4;
  private static final int FAILURE_STREAM = -5;
  private static final int SIBLINGS = 4;

  /** A variant. They are numbered in the order of a scan's output. */
  record Site(int contig, int position, String id, char ref, char alt, double frequency) {
    /** The first five columns of a VCF record and of a scan's row. */
    String columns() {
      return contig + "\t" + position + "\t" + id + "\t" + ref + "\t" + alt;
    }
  }

  static boolean listsOnlyItsOwnSites(Kind kind, Batch batch) {
    return kind.sequenced() && kind != Kind.REGIONS && batch.index() % 2 == 1;
  }

  Linkage linkage() {
    return new Linkage(seed, variants);
  }

  Site site(int variant) {
    SplittableRandom random = random(variant, SITE_STREAM);
    int ref = random.nextInt(4);
    if (kind.linked()) {
      Linkage linkage = linkage();
      return new Site(
          linkage.contigOf(variant),
          linkage.positionOf(variant),
          "v" + linkage.lastingNumber(variant),
          BASES.charAt(ref),
          BASES.charAt((ref + random.nextInt(1, 4)) % 4),
          Spectrum.of(kind, linkage.frequencyDraw(variant), samples));
    }
    int perContig = Math.ceilDiv(variants, CONTIGS);
    return new Site(
        1 + variant / perContig,
        1 + variant % perContig * 50 + random.nextInt(50),
        "v" + variant,
        BASES.charAt(ref),
        BASES.charAt((ref + random.nextInt(1, 4)) % 4),
        Spectrum.of(kind, random.nextDouble(), samples));
  }

  /** What a scan tests: each sample's call or dosage, or NaN. */
  double[] values(int variant, Night night) {
    double[] all = new double[night.samples()];
    if (kind != Kind.IMPUTED) {
      byte[] calls = calls(variant, night);
      Arrays.setAll(all, i -> calls[i] == MISSING ? Double.NaN : calls[i]);
      return all;
    }
    Site site = site(variant);
    Arrays.fill(all, Double.NaN);
    for (Batch batch : night.present()) {
      short[] dosages = new short[batch.samples()];
      fillDosages(variant, site, batch, dosages);
      for (int i = 0; i < dosages.length; i++) {
        all[batch.firstSample() + i] = (double) dosages[i] / Imputation.WHOLE;
      }
    }
    return all;
  }

  /** Fills in the batch's imputed dosages, in 255ths of a copy. */
  void fillDosages(int variant, Site site, Batch batch, short[] dosages) {
    byte[] calls = new byte[dosages.length];
    fill(variant, site, batch, calls);
    Imputation.of(site.frequency()).blur(calls, random(variant, batch.index()).split(), dosages);
  }

  /** Each sample's copies of ALT. MISSING also where its batch is withdrawn or lacks the site. */
  byte[] calls(int variant, Night night) {
    Site site = site(variant);
    byte[] all = new byte[night.samples()];
    Arrays.fill(all, MISSING);
    for (Batch batch : night.present()) {
      byte[] calls = new byte[batch.samples()];
      if (fill(variant, site, batch, calls)) {
        System.arraycopy(calls, 0, all, batch.firstSample(), calls.length);
      }
    }
    return all;
  }

  /** Fills in the batch's copies of ALT, or MISSING. Returns whether the batch lists the site. */
  boolean fill(int variant, Site site, Batch batch, byte[] calls) {
    SplittableRandom random = random(variant, batch.index());
    if (kind == Kind.FAMILIES) {
      inherit(site, random(variant, PARENT_STREAM).nextLong(), batch, random, calls);
      return true;
    }
    if (!kind.sequenced() && !kind.linked()) {
      drawEach(site, random, calls);
      return true;
    }
    Arrays.fill(calls, (byte) 0);
    if (kind.linked() && site.frequency() >= Spectrum.COMMON) {
      double draw = random(variant, PARENT_STREAM).nextDouble();
      People.ByAncestry among = frequencies(variant, site);
      IntToDoubleFunction frequency = among == null ? _ -> site.frequency() : among::of;
      linkage().fill(variant, frequency, draw, batch, random, calls);
    } else if (!addCarriers(variant, site, batch, random, calls)
        && listsOnlyItsOwnSites(kind, batch)) {
      return false;
    }
    if (kind.missingCalls() > 0) {
      dropCalls(random, calls);
      dropPatients(variant, batch, random, calls);
    }
    return true;
  }

  private People.@Nullable ByAncestry frequencies(int variant, Site site) {
    return people == null
        ? null
        : people.frequencies(site.frequency(), random(variant, ANCESTRY_STREAM));
  }

  private void dropPatients(int variant, Batch batch, SplittableRandom random, byte[] calls) {
    if (people == null) {
      return;
    }
    double failed = People.failedPatients(random(variant, FAILURE_STREAM));
    for (int i = 0; failed > 0 && i < calls.length; i++) {
      if (people.isPatient(batch.firstSample() + i) && random.nextDouble() < failed) {
        calls[i] = MISSING;
      }
    }
  }

  private void dropCalls(SplittableRandom random, byte[] calls) {
    double logCalled = StrictMath.log1p(-kind.missingCalls());
    for (long i = gap(random, logCalled); i < calls.length; i += 1 + gap(random, logCalled)) {
      calls[(int) i] = MISSING;
    }
  }

  private void drawEach(Site site, SplittableRandom random, byte[] calls) {
    long alt = Math.round(site.frequency() * DRAW_MASK);
    long absent = Math.round(kind.missingCalls() * DRAW_MASK);
    for (int i = 0; i < calls.length; i++) {
      long draws = random.nextLong();
      int copies =
          ((draws & DRAW_MASK) < alt ? 1 : 0) + ((draws >> DRAW_BITS & DRAW_MASK) < alt ? 1 : 0);
      calls[i] = (draws >> (2 * DRAW_BITS) & DRAW_MASK) < absent ? MISSING : (byte) copies;
    }
  }

  /** Consecutive samples are siblings, whose parents' four alleles are 16 bits of one draw each. */
  private void inherit(Site site, long salt, Batch batch, SplittableRandom random, byte[] calls) {
    long alt = Math.round(site.frequency() * Character.MAX_VALUE);
    for (int i = 0; i < calls.length; i++) {
      long parents = new SplittableRandom(salt + (batch.firstSample() + i) / SIBLINGS).nextLong();
      int copies = 0;
      for (int parent = 0; parent < 2; parent++) {
        int allele = 2 * parent + random.nextInt(2);
        copies += (char) (parents >>> (Character.SIZE * allele)) < alt ? 1 : 0;
      }
      calls[i] = random.nextDouble() < kind.missingCalls() ? MISSING : (byte) copies;
    }
  }

  private boolean addCarriers(
      int variant, Site site, Batch batch, SplittableRandom random, byte[] calls) {
    boolean any = false;
    long copies = Math.round(site.frequency() * 2 * samples);
    if (copies <= DEALT_COPIES && batch.firstSample() < samples) {
      SplittableRandom dealer = random(variant, CARRIER_STREAM);
      for (int copy = 0; copy < copies; copy++) {
        int i = dealer.nextInt(samples) - batch.firstSample();
        if (i >= 0 && i < calls.length) {
          calls[i] = (byte) Math.min(2, calls[i] + 1);
          any = true;
        }
      }
      return any;
    }
    People.ByAncestry among = frequencies(variant, site);
    double highest = among == null ? site.frequency() : among.highest();
    double logRef = StrictMath.log1p(-highest);
    for (long i = gap(random, logRef); i < 2L * calls.length; i += 1 + gap(random, logRef)) {
      int column = (int) (i / 2);
      if (among == null || random.nextDouble(highest) < among.of(batch.firstSample() + column)) {
        calls[column]++;
        any = true;
      }
    }
    return any;
  }

  /** The number of misses before the next hit. */
  private static long gap(SplittableRandom random, double logOfMissChance) {
    return (long) (StrictMath.log(1 - random.nextDouble()) / logOfMissChance);
  }

  SplittableRandom random(int variant, int stream) {
    long salt = new SplittableRandom(seed).nextLong();
    long number = kind.linked() ? linkage().lastingNumber(variant) : variant;
    return new SplittableRandom(salt ^ (number << 24) + stream).split();
  }
}
