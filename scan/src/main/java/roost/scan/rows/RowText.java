package roost.scan.rows;

import static roost.scan.vcf.Variant.NO_END;

import java.util.EnumMap;
import java.util.Map;
import roost.api.Bytes;
import roost.scan.stats.Result;
import roost.scan.stats.Result.Outcome;
import roost.scan.stats.Trait;
import roost.scan.text.ByteWriter;
import roost.scan.text.SixDigits;

/** Prints the lines of the tables. Not thread-safe. Tests extend it to see every bit. */
class RowText {
  private static final Bytes NA = Bytes.of("NA");
  private static final Bytes NO_STATISTICS = Bytes.of("NA\tNA\tNA\tNA");
  private static final Bytes REDUNDANT = Bytes.of("REDUNDANT_COVARIATE");
  private static final Map<Outcome, Bytes> NOTES = new EnumMap<>(Outcome.class);

  static {
    for (Outcome outcome : Outcome.values()) {
      NOTES.put(outcome, Bytes.of(outcome.name()));
    }
    NOTES.put(Outcome.TESTED, Bytes.of("."));
  }

  private final ByteWriter text = new ByteWriter();

  static Bytes header(Trait trait) {
    return Bytes.of(
        "#CHROM\tPOS\tID\tREF\tALT\tA1\tOBS_CT\tBETA\tSE\t%s_STAT\tP\tA1_FREQ\tMAC\tNOTE\tEND%s\n"
            .formatted(trait.linear() ? "T" : "Z", trait.linear() ? "" : "\tCASE_CT\tA1_CASE_CT"));
  }

  /** CHROM, POS and P. Valid until the next line. */
  Bytes point(Bytes site, Result result) {
    int length = 0;
    for (int tabs = 0; tabs < 2; length++) {
      tabs += site.array()[site.offset() + length] == '\t' ? 1 : 0;
    }
    SixDigits.printFromLog10(
        result.log10P(), text.clear().put(site.array(), site.offset(), length));
    return text.put('\n').view();
  }

  /** Valid until the next line. */
  Bytes row(
      Variant variant,
      Trait trait,
      Alleles alleles,
      Outcome outcome,
      Result result,
      boolean redundant) {
    text.clear().put(variant.site()).put('\t').putDecimal(alleles.samples()).put('\t');
    if (outcome == Outcome.TESTED) {
      double sign = alleles.countsRef() ? -1 : 1;
      double scale = alleles.halved() ? 2 * trait.unit() : trait.unit();
      SixDigits.print(sign * scale * result.beta(), text);
      SixDigits.print(scale * result.standardError(), text.put('\t'));
      SixDigits.print(sign * result.statistic(), text.put('\t'));
      SixDigits.printFromLog10(result.log10P(), text.put('\t'));
    } else {
      text.put(NO_STATISTICS);
    }
    if (alleles.samples() == 0) {
      text.put('\t').put(NA);
    } else {
      SixDigits.print(alleles.altFrequency(), text.put('\t'));
    }
    putCount(alleles.minorCount());
    text.put('\t').put(redundant ? REDUNDANT : NOTES.getOrDefault(outcome, NA)).put('\t');
    if (variant.end() == NO_END) {
      text.put('.');
    } else {
      text.putDecimal(variant.end());
    }
    if (!trait.linear()) {
      putCount(result.cases());
      putCount(variant.halved() ? result.caseCopies() / 2 : result.caseCopies());
    }
    return text.put('\n').view();
  }

  /** A whole number keeps all its digits. */
  private void putCount(double count) {
    if (count == (long) count) {
      text.put('\t').putDecimal((long) count);
    } else {
      SixDigits.print(count, text.put('\t'));
    }
  }
}
