package roost.scan.genotype;

import static roost.scan.genotype.Units.SHORTS;

import java.util.Arrays;
import jdk.incubator.vector.ShortVector;
import jdk.incubator.vector.VectorOperators;
import org.jspecify.annotations.Nullable;

/**
 * One ALT allele's calls in one record, as bit sets over the file's sample columns. A haploid call
 * counts twice. The arrays are reused, and only their first {@link #words} words count. Bits past
 * the last sample are 0.
 */
public final class Genotypes {

  private int samples;
  private long[] carriers = {};
  private long[] homozygous = {};
  private long[] missing = {};
  private long[] haploid = {};
  private boolean hasHaploids;
  private boolean pseudoautosomal;
  private long[] withoutCall = {};
  private boolean keepsCalls;
  private char[] units = {};
  private boolean hasDosages;
  private @Nullable Genotypes oneCopy;
  private boolean hasChances;

  /** Makes every sample called, with no copy of the allele. */
  public void reset(int samples) {
    resize(samples);
    Arrays.fill(carriers, 0, words(), 0);
    Arrays.fill(homozygous, 0, words(), 0);
    Arrays.fill(missing, 0, words(), 0);
  }

  /** For a caller that then sets every word. */
  public void resize(int samples) {
    this.samples = samples;
    hasDosages = false;
    hasChances = false;
    hasHaploids = false;
    pseudoautosomal = false;
    keepsCalls = false;
    if (carriers.length < words()) {
      carriers = new long[words()];
      homozygous = new long[words()];
      missing = new long[words()];
    }
  }

  public static int wordsFor(int samples) {
    return (samples + 63) >>> 6;
  }

  public int samples() {
    return samples;
  }

  public int words() {
    return wordsFor(samples);
  }

  /** The samples with at least one copy. */
  public long[] carriers() {
    return carriers;
  }

  /** The samples with two copies. */
  public long[] homozygous() {
    return homozygous;
  }

  public long[] missing() {
    return missing;
  }

  /** The samples that the file writes with one copy, or null if none. They may lack a call. */
  public long @Nullable [] haploids() {
    return hasHaploids ? haploid : null;
  }

  /** Marks some samples of one word as haploid. */
  public void addHaploids(int word, long bits) {
    if (!hasHaploids) {
      haploid = cleared(haploid);
      hasHaploids = true;
    }
    haploid[word] |= bits;
  }

  /** Says that the file puts the record where men too have two copies of X, as by naming XY. */
  public void markPseudoautosomal() {
    pseudoautosomal = true;
  }

  public boolean isPseudoautosomal() {
    return pseudoautosomal;
  }

  private long[] cleared(long[] set) {
    long[] room = set.length < words() ? new long[words()] : set;
    Arrays.fill(room, 0, words(), 0);
    return room;
  }

  /** Keeps the record's calls beside these dosages, which can't tell heterozygotes apart. */
  public void keepCalls(Genotypes calls) {
    withoutCall = cleared(withoutCall);
    System.arraycopy(calls.missing, 0, withoutCall, 0, words());
    System.arraycopy(calls.carriers, 0, carriers, 0, words());
    System.arraycopy(calls.homozygous, 0, homozygous, 0, words());
    keepsCalls = true;
  }

  /** The samples whose {@link #keepCalls kept call} is missing, or null if none are kept. */
  long @Nullable [] withoutCall() {
    return keepsCalls ? withoutCall : null;
  }

  public void setHaploid(int column) {
    addHaploids(column >>> 6, 1L << column);
  }

  public boolean isHaploid(int column) {
    return hasHaploids && bit(haploid, column) != 0;
  }

  /** Makes this another allele of the same record, of which nobody has a copy yet. */
  public void resetLike(Genotypes other) {
    reset(other.samples);
    pseudoautosomal = other.pseudoautosomal;
    System.arraycopy(other.missing, 0, missing, 0, words());
    for (int word = 0; other.hasHaploids && word < words(); word++) {
      addHaploids(word, other.haploid[word]);
    }
  }

  /** For Y and MT, where every call counts once. */
  public void forgetPloidy() {
    hasHaploids = false;
  }

  /** One word of the samples that have a call. */
  public long called(int word) {
    return -1L >>> Math.max(0, Long.SIZE * (word + 1) - samples) & ~missing[word];
  }

  /** One word of the called samples with more copies than this, which is between 0 and 2. */
  public long above(int word, double copies) {
    if (!hasDosages) {
      return copies < 1 ? carriers[word] : homozygous[word];
    }
    short limit = (short) Units.of(copies);
    long bits = 0;
    for (int i = 0; i < Long.SIZE; i += SHORTS.length()) {
      ShortVector lanes = ShortVector.fromCharArray(SHORTS, units, word * Long.SIZE + i);
      bits |= lanes.compare(VectorOperators.UGT, limit).toLong() << i;
    }
    return bits & called(word);
  }

  public boolean hasDosages() {
    return hasDosages;
  }

  /**
   * Puts dosages in place of the calls. Returns their {@link Units}, of which the caller sets those
   * that are not missing. It has room for whole words.
   */
  public char[] useDosages() {
    hasDosages = true;
    if (units.length < Long.SIZE * words()) {
      units = new char[Long.SIZE * words()];
    }
    return units;
  }

  /** The same, from each column's copies. */
  public void setDosages(double[] copies) {
    char[] into = useDosages();
    for (int column = 0; column < samples; column++) {
      into[column] = Units.of(copies[column]);
    }
  }

  /** Of a column that is not missing, whether it has a call or a dosage. */
  public int units(int column) {
    return hasDosages ? units[column] : copies(column) * Piece.UNITS_PER_COPY;
  }

  char[] dosages() {
    return units;
  }

  /**
   * Puts beside the dosages each sample's chance of having just one copy, which is the same for the
   * other allele. Returns those chances in {@link Units}, for the caller to set.
   */
  public char[] useChancesOfOneCopy() {
    oneCopy = oneCopy == null ? new Genotypes() : oneCopy;
    oneCopy.reset(samples);
    hasChances = true;
    return oneCopy.useDosages();
  }

  void forgetChances() {
    hasChances = false;
  }

  /** As dosages, or null if these are whole calls or bare dosages. */
  @Nullable Genotypes chancesOfOneCopy() {
    return hasChances ? oneCopy : null;
  }

  /** In units, of a column that is not missing. Without chances, a dosage counts as a call. */
  public int chanceOfOneCopy(int column) {
    Genotypes chances = chancesOfOneCopy();
    if (chances != null) {
      return chances.units[column];
    }
    return units(column) == Piece.UNITS_PER_COPY ? Piece.UNITS_PER_COPY : 0;
  }

  /** Whether these are dosages, and most of the first few hundred are two whole copies. */
  public boolean startsWithFullDosages() {
    int looked = hasDosages ? Math.min(words(), 4) : 0;
    int lead = 0;
    for (int word = 0; word < looked; word++) {
      lead += 2 * Long.bitCount(above(word, 1.9999)) - Long.bitCount(called(word));
    }
    return lead > 0;
  }

  /** Makes these the copies of the allele that others don't count. */
  public void setToOppositeOf(Genotypes other) {
    resetLike(other);
    if (other.hasDosages) {
      char[] into = useDosages();
      char[] from = other.units;
      for (int column = 0; column < samples; column++) {
        into[column] = (char) (Units.BOTH_COPIES - from[column]);
      }
    }
    Genotypes chances = other.chancesOfOneCopy();
    if (chances != null) {
      System.arraycopy(chances.units, 0, useChancesOfOneCopy(), 0, samples);
    }
    if (other.keepsCalls) {
      keepCalls(other);
    }
    if (other.keepsCalls || !other.hasDosages) {
      for (int word = 0; word < words(); word++) {
        carriers[word] = ~other.homozygous[word] & called(word);
        homozygous[word] = ~other.carriers[word] & called(word);
      }
    }
  }

  /** Takes away the copies of another allele of the same record. */
  public void subtract(Genotypes other) {
    for (int column = 0; hasDosages && column < samples; column++) {
      units[column] = (char) Math.max(0, units[column] - other.units(column));
    }
    for (int word = 0; word < words(); word++) {
      missing[word] |= other.missing[word];
      long one =
          (carriers[word] & ~other.carriers[word]) | (homozygous[word] & ~other.homozygous[word]);
      carriers[word] = one & ~missing[word];
      homozygous[word] &= ~other.carriers[word] & ~missing[word];
    }
  }

  /** Records the copies of a column that had none. */
  public void setCopies(int column, int copies) {
    carriers[column >>> 6] |= (long) ((copies + 1) >>> 1) << column;
    homozygous[column >>> 6] |= (long) (copies >>> 1) << column;
  }

  public int copies(int column) {
    return bit(carriers, column) + bit(homozygous, column);
  }

  public void setMissing(int column) {
    missing[column >>> 6] |= 1L << column;
  }

  /** Makes a called column 0/0. */
  public void clearCopies(int column) {
    carriers[column >>> 6] &= ~(1L << column);
    homozygous[column >>> 6] &= ~(1L << column);
  }

  public void takeAsMissing(int column) {
    setMissing(column);
    clearCopies(column);
  }

  public boolean isMissing(int column) {
    return bit(missing, column) != 0;
  }

  private static int bit(long[] set, int column) {
    return (int) (set[column >>> 6] >>> column) & 1;
  }
}
