package roost.scan.shuffle;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import roost.api.Bytes;
import roost.scan.genotype.GenotypeEncoder;
import roost.scan.genotype.Genotypes;
import roost.scan.text.ByteReader;
import roost.scan.text.ByteWriter;
import roost.scan.text.Names;
import roost.scan.vcf.Variant;

/**
 * Writes and reads what one record says about one ALT. Every later night reads these bytes, so they
 * are few, and a change to them needs a new version of the kept pipeline. The digest of the file's
 * header is the value's label. In order:
 *
 * <ol>
 *   <li>A byte of flags, which also holds the alleles if each is one base, or ALT is a dot.
 *   <li>Other alleles and their end, spelled out.
 *   <li>The {@link VariantId ID}.
 *   <li>For a provisional record with several ALTs, the copies of any of them, after their size.
 *   <li>The genotypes.
 * </ol>
 */
public final class RecordValue {
  private static final String BASES = "ACGT";
  private static final int LOWER_CASE = 0x20;

  /** By character; -1 for one that is no base. */
  private static final int[] BASE_CODES =
      IntStream.range(0, 256).map(character -> BASES.indexOf(character & ~LOWER_CASE)).toArray();

  private static final int SPELLED_OUT = 1 << 4;
  private static final int PROVISIONAL = 1 << 5;
  private static final int HAS_ALL_ALTS = 1 << 6;

  /** By two bits for each of REF and ALT. An ALT that repeats REF stands for a dot. */
  private static final Alleles[] SINGLE_BASES = new Alleles[SPELLED_OUT];

  static {
    Arrays.setAll(
        SINGLE_BASES,
        code -> {
          String ref = String.valueOf(BASES.charAt(code >> 2));
          String alt = String.valueOf(BASES.charAt(code & 3));
          return new Alleles(ref, alt.equals(ref) ? "." : alt, Variant.NO_END);
        });
  }

  /**
   * A value's parts, with places counted from its start.
   *
   * @param turnedAt the genotypes that give REF's copies when they are flipped
   */
  public record Layout(
      Alleles alleles, boolean provisional, int idAt, int genotypesAt, int turnedAt) {}

  private final GenotypeEncoder encoder = new GenotypeEncoder();
  private final ByteWriter out = new ByteWriter();
  private final ByteWriter piece = new ByteWriter();

  /** The result is valid until the next call. */
  public Bytes encode(Variant variant, Genotypes genotypes, @Nullable Genotypes allAlts) {
    int code = codeOf(variant.ref(), variant.alt());
    out.clear()
        .put(
            code
                | (variant.isProvisional() ? PROVISIONAL : 0)
                | (allAlts == null ? 0 : HAS_ALL_ALTS));
    if (code == SPELLED_OUT) {
      putAllele(variant.ref());
      putAllele(variant.alt());
      out.putVarint(variant.end());
    }
    VariantId.encode(variant.id(), out);
    if (allAlts != null) {
      encoder.encode(allAlts, piece.clear());
      out.putSized(piece.view());
    }
    encoder.encode(genotypes, out);
    return out.view();
  }

  private static int codeOf(Bytes ref, Bytes alt) {
    if (ref.length() > 1 || alt.length() > 1) {
      return SPELLED_OUT;
    }
    int refCode = BASE_CODES[ref.array()[ref.offset()] & 0xFF];
    int altCode = BASE_CODES[alt.array()[alt.offset()] & 0xFF];
    if (refCode >= 0 && alt.array()[alt.offset()] == '.') {
      return refCode << 2 | refCode;
    }
    return refCode < 0 || altCode < 0 || refCode == altCode ? SPELLED_OUT : refCode << 2 | altCode;
  }

  /** In VCF a base's case means nothing, and that of a name does. */
  private void putAllele(Bytes allele) {
    int mask = Variant.isBases(allele) ? ~LOWER_CASE : ~0;
    out.putVarint(allele.length());
    for (int i = 0; i < allele.length(); i++) {
      out.put(allele.array()[allele.offset() + i] & mask);
    }
  }

  public static Layout decode(Bytes value, ByteReader in) {
    int flags = in.open(value).get();
    Alleles alleles =
        (flags & SPELLED_OUT) == 0
            ? SINGLE_BASES[flags & (SPELLED_OUT - 1)]
            : new Alleles(getAllele(in), getAllele(in), in.getVarint());
    int idAt = in.position() - value.offset();
    VariantId.skip(in);
    int allAltsBytes = (flags & HAS_ALL_ALTS) == 0 ? 0 : in.getCount();
    int turnedAt = in.position() - value.offset();
    return new Layout(alleles, (flags & PROVISIONAL) != 0, idAt, turnedAt + allAltsBytes, turnedAt);
  }

  private static String getAllele(ByteReader in) {
    Bytes allele = in.getSized(new Bytes());
    return Names.raw(allele.array(), allele.offset(), allele.offset() + allele.length());
  }
}
