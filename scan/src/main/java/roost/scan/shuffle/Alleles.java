package roost.scan.shuffle;

import java.util.Comparator;
import roost.scan.text.Names;
import roost.scan.vcf.Variant;

/**
 * What tells apart the variants at one position, which sort in output order. The alleles are {@link
 * Names raw} strings, with bases in capitals.
 *
 * @param end see {@link Variant#end}
 */
public record Alleles(String ref, String alt, long end) implements Comparable<Alleles> {
  private static final Comparator<Alleles> ORDER =
      Comparator.comparing(Alleles::ref)
          .thenComparing(Alleles::alt)
          .thenComparingLong(Alleles::end);

  public boolean hasNoAlt() {
    return alt.equals(".");
  }

  public Alleles turnedRound() {
    return new Alleles(/* ref= */ alt, /* alt= */ ref, end);
  }

  @Override
  public int compareTo(Alleles other) {
    return ORDER.compare(this, other);
  }

  @Override
  public String toString() {
    return Names.shown(ref) + ">" + Names.shown(alt);
  }
}
