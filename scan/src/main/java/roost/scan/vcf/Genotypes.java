package roost.scan.vcf;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One ALT allele's calls in one record, as bit sets over the file's sample columns. A haploid call
 * counts twice. The arrays are reused, and only their first {@link #words} words count.
 */
public final class Genotypes {
  private int words;
  private long[] carriers = {};
  private long[] homozygous = {};
  private long[] missing = {};
  private double @Nullable [] dosages;

  /** Makes every sample called, with no copy of the allele. */
  public void reset(int samples) {
    words = wordsFor(samples);
    dosages = null;
    if (carriers.length < words) {
      carriers = new long[words];
      homozygous = new long[words];
      missing = new long[words];
    } else {
      Arrays.fill(carriers, 0, words, 0);
      Arrays.fill(homozygous, 0, words, 0);
      Arrays.fill(missing, 0, words, 0);
    }
  }

  public static int wordsFor(int samples) {
    return (samples + 63) >>> 6;
  }

  public int words() {
    return words;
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

  /** If not null, the copies of each column among the carriers, who are those with more than 0. */
  public double @Nullable [] dosages() {
    return dosages;
  }

  void setDosages(double[] dosages) {
    this.dosages = dosages;
  }

  /** Records the copies of a column that had none. */
  public void setCopies(int column, int copies) {
    carriers[column >>> 6] |= (long) ((copies + 1) >>> 1) << column;
    homozygous[column >>> 6] |= (long) (copies >>> 1) << column;
  }

  int copies(int column) {
    return bit(carriers, column) + bit(homozygous, column);
  }

  void setMissing(int column) {
    missing[column >>> 6] |= 1L << column;
  }

  boolean isMissing(int column) {
    return bit(missing, column) != 0;
  }

  private static int bit(long[] set, int column) {
    return (int) (set[column >>> 6] >>> column) & 1;
  }
}
