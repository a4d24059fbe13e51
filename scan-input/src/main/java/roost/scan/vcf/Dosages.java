package roost.scan.vcf;

import java.util.Arrays;
import roost.scan.genotype.Genotypes;
import roost.scan.text.Contigs;

/** A record's dosages. They are parsed one ALT at a time, so many ALTs need no more memory. */
final class Dosages implements RecordCalls {
  private final SampleFields fields;
  private final FormatKeys keys;
  private final CallParser calls;
  private final SampleDosage general;
  private final ShortNumbers shortNumbers = new ShortNumbers();
  private final Genotypes result = new Genotypes();
  private long[] without = {};
  private VcfHeader header = VcfHeader.EMPTY;
  private int alts;
  private boolean mayBeHaploid;
  private final DosageCheck check = new DosageCheck();
  private double[] values = {};

  Dosages(SampleFields fields, FormatKeys keys, CallParser calls) {
    this.fields = fields;
    this.keys = keys;
    this.calls = calls;
    general = new SampleDosage(fields, keys);
  }

  /** Starts on a record. */
  Dosages in(VcfHeader header, Site site) {
    this.header = header;
    alts = site.alts();
    mayBeHaploid = site.mayBeHaploid();
    // X may also go by an accession, and then only the other calls show that.
    boolean isUnknown = Contigs.code(site.contig()) == Contigs.OTHER;
    general.start(alts, mayBeHaploid || (isUnknown && calls.calls().of(1).haploids() != null));
    return this;
  }

  /** An ALT's dosages, with its hard calls where there are none. */
  @Override
  public Genotypes of(int alt) throws MalformedLine {
    int samples = header.samples();
    if (values.length < samples + Long.SIZE) {
      values = new double[samples + Long.SIZE];
      without = new long[Genotypes.wordsFor(samples)];
    }
    result.reset(samples);
    if (alt == 1) {
      Arrays.fill(without, 0, result.words(), 0);
    }
    Genotypes hard = calls.calls().of(alt);
    // Without GT, only the number of HDS or GP values tells that a DS is haploid.
    boolean mayHidePloidy =
        keys.gt == FormatKeys.ABSENT
            && keys.ds != FormatKeys.ABSENT
            && (mayBeHaploid || keys.hds != FormatKeys.ABSENT || keys.gp != FormatKeys.ABSENT);
    boolean simple = alts == 1 && !mayHidePloidy;
    for (int word = 0; word < result.words(); word++) {
      long left = CallParser.columnsIn(word, samples);
      if (simple) {
        left &=
            parseShortNumbers(word, samples, firstKey())
                | calls.uncommon(word)
                | mayBeSingle(word, samples);
      }
      for (; left != 0; left &= left - 1) {
        parseColumn(word << 6 | Long.numberOfTrailingZeros(left), alt, hard);
      }
    }
    result.setDosages(values);
    if (keys.gt != FormatKeys.ABSENT) {
      result.keepCalls(hard);
    }
    check.refuse(hard, result, this, mayBeHaploid || keys.gp != FormatKeys.ABSENT);
    return result;
  }

  private int firstKey() {
    return keys.ds != FormatKeys.ABSENT
        ? keys.ds
        : keys.hds != FormatKeys.ABSENT ? keys.hds : keys.gp;
  }

  @Override
  public void giveChances(int allele, Genotypes dosages, Chances into) throws MalformedLine {
    int key = keys.gp != FormatKeys.ABSENT ? keys.gp : keys.hds;
    for (int word = 0; key != FormatKeys.ABSENT && word < dosages.words(); word++) {
      long unusual =
          alts == 1 && allele == 1
              ? parseShortNumbers(word, dosages.samples(), key) | calls.uncommon(word)
              : -1;
      for (long left = Chances.wanted(dosages, word); left != 0; left &= left - 1) {
        int lane = Long.numberOfTrailingZeros(left);
        int column = word << 6 | lane;
        double first = shortNumbers.value(0, lane);
        double second = shortNumbers.value(1, lane);
        if ((unusual >>> lane & 1) != 0) {
          general.giveChances(column, allele, into);
        } else if (key == keys.gp && keys.ds != FormatKeys.ABSENT) {
          into.setBesideDs(column, allele, first, second, shortNumbers.value(2, lane));
        } else if (key == keys.gp) {
          into.setGenotypes(column, first, second, shortNumbers.value(2, lane));
        } else {
          into.setHaplotypes(column, first, second);
        }
      }
    }
  }

  /** The fast path for 64 columns, taken as diploid. Returns those that it can't read. */
  private long parseShortNumbers(int word, int samples, int key) {
    byte[] text = fields.text();
    boolean followsGt = keys.gt == 0 && key == 1;
    int first = word << 6;
    int count = Math.min(Long.SIZE, samples - first);
    int[] starts = shortNumbers.starts();
    if (followsGt) {
      for (int i = 0; i < count; i++) {
        starts[i] = fields.start(first + i) + CommonCalls.BYTES_PER_CALL;
      }
    } else {
      for (int i = 0; i < count; i++) {
        starts[i] = fields.valueStart(first + i, key);
      }
    }
    Arrays.fill(starts, count, Long.SIZE, 0);
    return key == keys.ds
        ? shortNumbers.ds(text, values, first)
        : key == keys.hds
            ? shortNumbers.hds(text, values, first)
            : shortNumbers.gp(text, values, first);
  }

  /**
   * The fast path reads one field, and a later one may show another ploidy. Returns one word's
   * columns where it may. Mostly all have as many commas as the first, which then speaks for them.
   */
  private long mayBeSingle(int word, int samples) {
    if (keys.gt == FormatKeys.ABSENT || !keys.hasSeveralDosages()) {
      return 0;
    }
    int first = word << 6;
    int count = Math.min(Long.SIZE, samples - first);
    if (general.listsBothCopies(first)
        && fields.commas(first, first + count) == count * fields.commas(first, first + 1)) {
      return 0;
    }
    long columns = 0;
    for (int i = 0; i < count; i++) {
      columns |= general.listsBothCopies(first + i) ? 0 : 1L << i;
    }
    return columns;
  }

  private void parseColumn(int column, int alt, Genotypes hard) throws MalformedLine {
    try {
      values[column] = general.parse(column, alt);
    } catch (MalformedLine e) {
      throw header.inColumn(column, e);
    }
    if (values[column] == SampleDosage.UNCALLED) {
      values[column] = 0;
      result.setMissing(column);
    } else if (Double.isNaN(values[column])) {
      without[column >>> 6] |= 1L << column;
      values[column] = hard.copies(column);
      if (hard.isMissing(column)) {
        result.setMissing(column);
      } else if (hard.isHaploid(column)) {
        result.setHaploid(column);
      }
    } else if (general.wasHaploid()) {
      result.setHaploid(column);
    }
  }

  /** Those that had none for some ALT since the first. */
  @Override
  public long withoutDosage(int word) {
    return without[word];
  }

  /** A half call counts only where it stood in for a dosage. */
  @Override
  public int halfCalls() {
    int count = 0;
    for (int word = 0; word < result.words(); word++) {
      count += Long.bitCount(halfCalled(word) & without[word]);
    }
    return count;
  }

  @Override
  public long halfCalled(int word) {
    return calls.calls().halfCalled(word);
  }

  @Override
  public int polyploidCalls() {
    return calls.calls().polyploidCalls();
  }
}
