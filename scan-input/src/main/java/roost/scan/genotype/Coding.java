package roost.scan.genotype;

import java.util.Locale;
import java.util.stream.Stream;

/** What a heterozygote counts as, between homozygotes that count 0 and 2. */
public enum Coding {
  ADDITIVE(0),
  RECESSIVE(-1),
  DOMINANT(1);

  /** What it adds to the one copy. */
  private final int shift;

  Coding(int shift) {
    this.shift = shift;
  }

  public static Coding named(String name) {
    return Stream.of(values())
        .filter(coding -> coding.word().equals(name))
        .findFirst()
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "--test takes additive, recessive or dominant, not " + name));
  }

  public String word() {
    return name().toLowerCase(Locale.ROOT);
  }

  /**
   * Makes every heterozygote one of the homozygotes, and leaves out what that makes stale.
   *
   * @param ofRef whether the genotypes count the other allele, which is dominant where ALT is
   *     recessive
   */
  public void recode(Genotypes genotypes, boolean ofRef) {
    int added = ofRef ? -shift : shift;
    if (genotypes.hasDosages()) {
      char[] units = genotypes.dosages();
      for (int column = 0; column < genotypes.samples(); column++) {
        units[column] += (char) (added * genotypes.chanceOfOneCopy(column));
      }
    } else if (added > 0) {
      System.arraycopy(genotypes.carriers(), 0, genotypes.homozygous(), 0, genotypes.words());
    } else if (added < 0) {
      System.arraycopy(genotypes.homozygous(), 0, genotypes.carriers(), 0, genotypes.words());
    }
    genotypes.forgetPloidy();
    genotypes.forgetChances();
  }
}
