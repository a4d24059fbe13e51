package roost.scan.selection;

import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import roost.scan.shuffle.SpeltPlace;

/** The variant that an ID spells, in any of the field's forms, such as chr1_100_A_C_b38. */
record SpeltAlleles(SpeltPlace written, SpeltPlace shortest) {
  private static final Pattern FORM =
      Pattern.compile(
          "(?i)(?:rs\\d+[:_-])?(.+?)[:_-](\\d{1,12})[:_-]?([ACGTN]+)[:_/>-]([ACGTN]+|\\*|<.+>)"
              + "(?![:_-](?!(?:\\3|\\4)(?![^:_-]))[ACGT]+(?![^:_-]))([:_-].*)?");

  /** Each base's complement is as far from the other end. */
  private static final String BASES = "ACNGT";

  private SpeltAlleles(SpeltPlace written) {
    this(written, VariantNames.shortest(written));
  }

  /**
   * Null if it spells none. Nor does 1:100:D:5, whose letters are no bases, or 1_100_A_C_G, which
   * has a third allele.
   */
  static @Nullable SpeltAlleles in(String id) {
    Matcher parts = FORM.matcher(id);
    if (!parts.matches()) {
      return null;
    }
    return new SpeltAlleles(
        new SpeltPlace(
            parts.group(1),
            Long.parseLong(parts.group(2)),
            parts.group(3).toUpperCase(Locale.ROOT),
            parts.group(4).toUpperCase(Locale.ROOT)));
  }

  /** As a record with these alleles would spell it: with a base for N, and on its strand. */
  SpeltAlleles asSpeltBeside(SpeltPlace variant, boolean provisional) {
    if (written.ref().equals("N")) {
      return with(variant.ref().substring(0, 1), written.alt());
    }
    String own = shortest.ref() + shortest.alt();
    boolean sharesAnAllele =
        own.contains(variant.ref()) || (provisional && own.contains(variant.alt()));
    return isSnp(written) && isSnp(variant) && !sharesAnAllele
        ? with(complement(written.ref()), complement(written.alt()))
        : this;
  }

  private SpeltAlleles with(String ref, String alt) {
    return new SpeltAlleles(new SpeltPlace(written.contig(), written.position(), ref, alt));
  }

  private static boolean isSnp(SpeltPlace place) {
    return place.ref().length() + place.alt().length() == 2
        && BASES.contains(place.ref())
        && BASES.contains(place.alt());
  }

  private static String complement(String base) {
    return String.valueOf(BASES.charAt(BASES.length() - 1 - BASES.indexOf(base)));
  }

  /** Whether one record can hold both: it spans the variant's position, and has its base there. */
  boolean covers(SpeltPlace variant) {
    String base = variant.ref().substring(0, 1);
    return hasAt(variant, written.ref(), base) || hasAt(variant, written.alt(), base);
  }

  /** Whether the variant is one of the SNPs that it falls into, as with bcftools norm -a. */
  boolean fallsInto(SpeltPlace variant) {
    return isSnp(variant)
        && written.ref().length() == written.alt().length()
        && hasAt(variant, written.ref(), variant.ref())
        && hasAt(variant, written.alt(), variant.alt());
  }

  private boolean hasAt(SpeltPlace variant, String allele, String base) {
    long offset = variant.position() - written.position();
    return variant.contig().equals(shortest.contig())
        && offset >= 0
        && offset < written.ref().length()
        && allele.startsWith(base, (int) offset);
  }

  boolean has(String ref, String alt) {
    return shortest.ref().equals(ref) && shortest.alt().equals(alt);
  }
}
