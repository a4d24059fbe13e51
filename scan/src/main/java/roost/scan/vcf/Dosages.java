package roost.scan.vcf;

import java.util.BitSet;
import roost.scan.genotype.Genotypes;

/** A record's dosages. They are parsed one ALT at a time, so many ALTs need no more memory. */
final class Dosages {
  private static final long EACH_BYTE = 0x0101010101010101L;
  private static final int UNUSUAL = -1;

  /** The eight digits that {@link #shortNumber} reads have one before the point. */
  private static final double ONE = 1e7;

  private final SampleFields fields;
  private final FormatKeys keys;
  private final CallParser calls;
  private final SampleDosage general;
  private final Genotypes result = new Genotypes();
  private final BitSet without = new BitSet();
  private double[] values = {};

  Dosages(SampleFields fields, FormatKeys keys, CallParser calls) {
    this.fields = fields;
    this.keys = keys;
    this.calls = calls;
    general = new SampleDosage(fields, keys);
  }

  /** An ALT's dosages, with its hard calls where there are none. */
  Genotypes of(VcfHeader header, int alt, int alts) throws MalformedLine {
    int samples = header.samples();
    if (values.length < samples) {
      values = new double[samples];
    }
    result.reset(samples);
    result.setDosages(values);
    if (alt == 1) {
      without.clear();
    }
    Genotypes hard = calls.calls(alt);
    // Without GT, only the number of HDS or GP values tells a haploid sample.
    boolean diploidByDefault =
        keys.gt != FormatKeys.ABSENT
            || (keys.hds == FormatKeys.ABSENT && keys.gp == FormatKeys.ABSENT);
    boolean simple = alts == 1 && keys.ds != FormatKeys.ABSENT && diploidByDefault;
    for (int word = 0; word < result.words(); word++) {
      long left = CallParser.columnsIn(word, samples);
      if (simple) {
        left &= parseShortNumbers(word, samples) | calls.uncommon(word);
      }
      for (; left != 0; left &= left - 1) {
        parseColumn(header, word << 6 | Long.numberOfTrailingZeros(left), alt, alts, hard);
      }
    }
    return result;
  }

  /** The fast path for 64 columns, taken as diploid. Returns those that it can't read. */
  private long parseShortNumbers(int word, int samples) {
    byte[] text = fields.text();
    boolean followsGt = keys.gt == 0 && keys.ds == 1;
    long left = 0;
    for (int column = word << 6; column < Math.min(samples, (word + 1) << 6); column++) {
      int at =
          followsGt
              ? fields.start(column) + CommonCalls.BYTES_PER_CALL
              : fields.valueStart(column, keys.ds);
      int number = shortNumber(text, at);
      values[column] = number / ONE;
      left |= (long) ((number | (2 * (int) ONE - number)) >>> 31) << column;
    }
    return left;
  }

  /** Reads a digit and up to six decimals, with no branch on how many there are. */
  private static int shortNumber(byte[] text, int at) {
    long word = Fields.word(text, at);
    int noPoint = -((int) (word >>> 8 & 0xFF) ^ '.') >> 31;
    long digits = ((word & 0xFF) | (word >>> 8 & ~0xFFL & ~noPoint)) ^ ('0' * EACH_BYTE);
    long notDigits = ((digits + 0x76 * EACH_BYTE) | digits) & (EACH_BYTE << 7);
    int count = Long.numberOfTrailingZeros(notDigits) >>> 3;
    int follower = text[at + count + 1 + noPoint];
    digits &= (1L << (8 * count)) - 1;
    digits = (digits * (10 << 8 | 1)) >>> 8 & 0x00FF00FF00FF00FFL;
    digits = (digits * (100 << 16 | 1)) >>> 16 & 0x0000FFFF0000FFFFL;
    digits = (digits * (10_000L << 32 | 1)) >>> 32;
    boolean ends = follower == '\t' || follower == ':' || follower == '\n';
    return count > 0 && ends ? (int) digits : UNUSUAL;
  }

  private void parseColumn(VcfHeader header, int column, int alt, int alts, Genotypes hard)
      throws MalformedLine {
    try {
      values[column] = general.parse(column, alt, alts);
    } catch (MalformedLine e) {
      throw header.inColumn(column, e);
    }
    if (Double.isNaN(values[column])) {
      without.set(column);
      values[column] = hard.copies(column);
      if (hard.isMissing(column)) {
        result.setMissing(column);
      }
    }
  }

  /** The columns that had no dosage for some ALT since the first. */
  BitSet without() {
    return without;
  }
}
