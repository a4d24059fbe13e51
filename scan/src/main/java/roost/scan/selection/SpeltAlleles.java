package roost.scan.selection;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import roost.scan.shuffle.SpeltPlace;

/**
 * The variant that an ID spells, in any of the field's forms, such as chr1_100_A_C_b38.
 *
 * @param from where its REF starts as it is written, and {@code to} where that ends
 */
record SpeltAlleles(SpeltPlace shortest, long from, long to) {
  private static final Pattern FORM =
      Pattern.compile(
          "(?i)(?:rs\\d+[:_-])?(.+?)[:_-](\\d{1,12})[:_-]?([ACGTN]+)[:_/>-]([ACGTN]+|\\*|<.+>)([:_-].*)?");

  /** Null if it spells none. Nor does 1:100:D:5, whose letters are no bases. */
  static @Nullable SpeltAlleles in(String id) {
    Matcher parts = FORM.matcher(id);
    if (!parts.matches()) {
      return null;
    }
    long position = Long.parseLong(parts.group(2));
    return new SpeltAlleles(
        VariantNames.shortest(
            new SpeltPlace(parts.group(1), position, parts.group(3), parts.group(4))),
        position,
        position + parts.group(3).length());
  }

  boolean covers(SpeltPlace variant) {
    return variant.contig().equals(shortest.contig())
        && variant.position() >= from
        && variant.position() < to;
  }

  boolean has(String ref, String alt) {
    return shortest.ref().equals(ref) && shortest.alt().equals(alt);
  }
}
