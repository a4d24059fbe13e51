package roost.scan.vcf;

import java.util.Arrays;
import java.util.BitSet;
import roost.scan.genotype.Genotypes;

/** A record's dosages. They are parsed one ALT at a time, so many ALTs need no more memory. */
final class Dosages {
  private final SampleFields fields;
  private final FormatKeys keys;
  private final CallParser calls;
  private final SampleDosage general;
  private final ShortNumbers shortNumbers = new ShortNumbers();
  private final Genotypes result = new Genotypes();
  private final BitSet without = new BitSet();
  private final OppositeDosages opposites = new OppositeDosages();
  private double[] values = {};

  Dosages(SampleFields fields, FormatKeys keys, CallParser calls) {
    this.fields = fields;
    this.keys = keys;
    this.calls = calls;
    general = new SampleDosage(fields, keys);
  }

  /** An ALT's dosages, with its hard calls where there are none. */
  Genotypes of(VcfHeader header, int alt, Site site) throws MalformedLine {
    int alts = site.alts();
    boolean mayBeHaploid = site.mayBeHaploid();
    int samples = header.samples();
    if (values.length < samples + Long.SIZE) {
      values = new double[samples + Long.SIZE];
    }
    result.reset(samples);
    result.setDosages(values);
    if (alt == 1) {
      without.clear();
    }
    Genotypes hard = calls.calls(alt);
    // Without GT, only the number of HDS or GP values tells that a DS is haploid.
    boolean mayHidePloidy =
        keys.gt == FormatKeys.ABSENT
            && keys.ds != FormatKeys.ABSENT
            && (mayBeHaploid || keys.hds != FormatKeys.ABSENT || keys.gp != FormatKeys.ABSENT);
    boolean simple = alts == 1 && !mayHidePloidy;
    for (int word = 0; word < result.words(); word++) {
      long left = CallParser.columnsIn(word, samples);
      if (simple) {
        left &= parseShortNumbers(word, samples) | calls.uncommon(word);
      }
      for (; left != 0; left &= left - 1) {
        parseColumn(
            header, word << 6 | Long.numberOfTrailingZeros(left), alt, alts, mayBeHaploid, hard);
      }
    }
    if (opposites.areIn(hard, result, without)) {
      throw new MalformedLine(
          "its homozygous calls mostly have the opposite dosage, so a tool seems to have turned REF, ALT and GT round and left DS, HDS or GP as it was; correct the dosages, or scan without --dosage");
    }
    return result;
  }

  /** The fast path for 64 columns, taken as diploid. Returns those that it can't read. */
  private long parseShortNumbers(int word, int samples) {
    byte[] text = fields.text();
    boolean isDs = keys.ds != FormatKeys.ABSENT;
    boolean isHds = !isDs && keys.hds != FormatKeys.ABSENT;
    int key = isDs ? keys.ds : isHds ? keys.hds : keys.gp;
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
    return isDs
        ? shortNumbers.ds(text, values, first)
        : isHds ? shortNumbers.hds(text, values, first) : shortNumbers.gp(text, values, first);
  }

  private void parseColumn(
      VcfHeader header, int column, int alt, int alts, boolean mayBeHaploid, Genotypes hard)
      throws MalformedLine {
    try {
      values[column] = general.parse(column, alt, alts, mayBeHaploid);
    } catch (MalformedLine e) {
      throw header.inColumn(column, e);
    }
    if (values[column] == SampleDosage.UNCALLED) {
      values[column] = 0;
      result.setMissing(column);
    } else if (Double.isNaN(values[column])) {
      without.set(column);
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

  /** The columns that had no dosage for some ALT since the first. */
  BitSet without() {
    return without;
  }
}
