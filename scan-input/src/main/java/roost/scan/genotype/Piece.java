package roost.scan.genotype;

import java.util.Arrays;
import roost.scan.text.ByteReader;

/**
 * Reads what {@link GenotypeEncoder} wrote, in its order: the missing calls, the carriers, either
 * as a list or as bits, and then any haploid samples. A list is written straight to its place in
 * the caller's array, with a base added to each column. It is reused.
 */
public final class Piece {
  /** Dosages of up to four decimals are whole numbers of units, and two copies fit in a char. */
  public static final int UNITS_PER_COPY = 30_000;

  static final int DOSAGES = 1;
  static final int HAPLOIDS = 2;
  static final int PSEUDOAUTOSOMAL = 4;
  static final int FLAG_BITS = 3;

  // What follows dosages.
  static final int KEPT_CALLS = 1;
  static final int CHANCES = 2;

  private final SetReader sets = new SetReader();
  private final SetReader twoCopies = new SetReader();
  private final IndexList homozygous = new IndexList();
  private final DosageReader amounts = new DosageReader();
  private char[] everyones = {};
  private long[] homozygousBits = {};
  private int samples;
  private boolean dosages;
  private boolean haploids;
  private boolean pseudoautosomal;

  /** The size of the set that comes next. */
  private int count;

  /** Starts on a piece of a file with so many samples, and returns how many have no call. */
  public int open(ByteReader in, int samples) {
    this.samples = samples;
    int head = in.getCount();
    dosages = (head & DOSAGES) != 0;
    haploids = (head & HAPLOIDS) != 0;
    pseudoautosomal = (head & PSEUDOAUTOSOMAL) != 0;
    count = head >>> FLAG_BITS;
    return count;
  }

  /**
   * Reads only the counts of a piece, and returns the most copies of the allele that it can hold.
   */
  public int mostCopies(ByteReader in, int samples) {
    SetReader.skip(in, open(in, samples), samples);
    int carriers = in.getCount();
    if (carriers == 0 || dosages) {
      return 2 * carriers;
    }
    SetReader.skip(in, carriers, samples);
    return carriers + in.getCount();
  }

  /** Returns how many carriers follow: called columns that have any of the allele. */
  public int listMissing(ByteReader in, int base, int[] into, int first) {
    sets.list(in, count, samples, base, into, first);
    count = in.getCount();
    return count;
  }

  /** Whether so many have no call that {@link #missingBits} is the quicker way. */
  public boolean lacksMany() {
    return SetCoder.isDense(count, samples);
  }

  /** In place of {@link #listMissing}. Valid until the carriers are read. */
  public long[] missingBits(ByteReader in) {
    long[] missing = sets.bits(in, count, samples);
    count = in.getCount();
    return missing;
  }

  /** How many follow, once the missing calls are read. */
  public int carriers() {
    return count;
  }

  public boolean hasDosages() {
    return dosages;
  }

  /** Whether the carriers are calls, and so many that {@link #carrierBits} is the quicker way. */
  public boolean isDense() {
    return !dosages && SetCoder.isDense(count, samples);
  }

  /** Whether the carriers have dosages, and are so many that {@link #allUnits} is quicker. */
  public boolean hasDenseDosages() {
    return dosages && SetCoder.isDense(count, samples);
  }

  /** In place of listing {@link #hasDenseDosages dense} carriers. A missing call has 0. */
  public void allUnits(ByteReader in, char[] units, int first) {
    amounts.read(in, samples, units, first);
  }

  /** Also writes how much of the allele each has, at the same places. */
  public void listCarriers(ByteReader in, int base, int[] into, char[] units, int first) {
    if (count == 0) {
      return;
    }
    if (hasDenseDosages()) {
      listDense(in, base, into, units, first);
      return;
    }
    sets.list(in, count, samples, base, into, first);
    if (dosages) {
      amounts.read(in, count, units, first);
    } else {
      readCalls(in, units, first);
    }
  }

  private void listDense(ByteReader in, int base, int[] into, char[] units, int first) {
    everyones = everyones.length < samples ? new char[samples] : everyones;
    char[] all = everyones;
    allUnits(in, all, 0);
    for (int column = 0, at = first, end = first + count; at < end; column++) {
      into[at] = base + column;
      units[at] = all[column];
      at += -all[column] >>> 31;
    }
  }

  private void readCalls(ByteReader in, char[] units, int first) {
    Arrays.fill(units, first, first + count, (char) UNITS_PER_COPY);
    int twos = in.getCount();
    int[] places = homozygous.resize(twos);
    twoCopies.list(in, twos, count, first, places, 0);
    for (int i = 0; i < twos; i++) {
      units[places[i]] = 2 * UNITS_PER_COPY;
    }
  }

  /** Reads the carriers of a {@link #isDense dense} piece. Valid until the next piece. */
  public long[] carrierBits(ByteReader in) {
    long[] carriers = sets.bits(in, count, samples);
    long[] among = twoCopies.bits(in, in.getCount(), count);
    if (homozygousBits.length < carriers.length) {
      homozygousBits = new long[carriers.length];
    }
    for (int word = 0, at = 0; word < Genotypes.wordsFor(samples); word++) {
      long next = among[at >>> 6] >>> at | among[(at >>> 6) + 1] << 1 << ~at;
      homozygousBits[word] = Long.expand(next, carriers[word]);
      at += Long.bitCount(carriers[word]);
    }
    return carriers;
  }

  /** As in {@link Genotypes#markPseudoautosomal}. */
  public boolean isPseudoautosomal() {
    return pseudoautosomal;
  }

  public boolean hasHaploids() {
    return haploids;
  }

  /** Reads the haploid columns, after the carriers. Some of them may have no call. */
  public long[] haploidBits(ByteReader in) {
    return sets.bits(in, in.getCount(), samples);
  }

  /** Those of the last {@link #carrierBits} that have two copies. */
  public long[] homozygousBits() {
    return homozygousBits;
  }
}
