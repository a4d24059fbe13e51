package roost.scan.shuffle;

import java.util.Comparator;
import roost.scan.text.Names;
import roost.scan.vcf.Variant;

/**
 * What tells apart the variants at one position, which sort in output order. The alleles are {@link
 * Names raw} strings, with bases in capitals.
 *
 * @param end see {@link Variant#end}
 * @param inserted see {@link Variant#inserted}
 */
public record Alleles(String ref, String alt, long end, long inserted)
    implements Comparable<Alleles> {
  private static final Comparator<Alleles> ORDER =
      Comparator.comparing(Alleles::ref)
          .thenComparing(Alleles::alt)
          .thenComparingLong(Alleles::end)
          .thenComparingLong(Alleles::inserted);

  public static Alleles withNoAlt(String ref) {
    return new Alleles(ref, ".", Variant.NO_END, 0);
  }

  public boolean hasNoAlt() {
    return alt.equals(".");
  }

  public Alleles turnedRound() {
    return new Alleles(/* ref= */ alt, /* alt= */ ref, end, inserted);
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
