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
import roost.scan.vcf.Unaligned;
import roost.scan.vcf.Variant;

/**
 * Writes and reads what one record says about one ALT. Every later night reads these bytes, so they
 * are few, and a change to them needs a new version of the kept pipeline. The digest of the file's
 * header is the value's label. In order:
 *
 * <ol>
 *   <li>A byte of flags, which also holds the alleles if each is one base, or ALT is a dot.
 *   <li>Other alleles, their end, their inserted bases and their content, spelled out.
 *   <li>For an indel that --fasta moved, how far, and its alleles before that.
 *   <li>The {@link Origin}, if the record is not as it was written.
 *   <li>The {@link VariantId ID}.
 *   <li>For a provisional record with several ALTs, the copies of any of them, after their size. A
 *       size of 0 says that the genotypes count REF: BGEN often has the common allele second, and
 *       then nearly all samples would be listed.
 *   <li>The genotypes.
 * </ol>
 *
 * <p>A variant that shortening has moved also leaves a trace where it was written: a byte and its
 * origin. Of a record that failed its FILTER there is only a byte, the alleles, spelled out, and
 * the ID; its trace is only a byte.
 */
public final class RecordValue {
  private static final String BASES = "ACGT";
  private static final Bytes ANY_BASE = Bytes.of("A");
  private static final int LOWER_CASE = 0x20;

  /** By character; -1 for one that is no base. */
  private static final int[] BASE_CODES =
      IntStream.range(0, 256).map(character -> BASES.indexOf(character & ~LOWER_CASE)).toArray();

  private static final int SPELLED_OUT = 1 << 4;
  private static final int PROVISIONAL = 1 << 5;
  private static final int HAS_ALL_ALTS = 1 << 6;
  private static final int HAS_ORIGIN = 1 << 7;

  /** No record has these flags, since alleles that are spelled out have no code. */
  private static final int TRACE = SPELLED_OUT | 1;

  private static final int FAILED = SPELLED_OUT | 2;
  private static final int FAILED_TRACE = SPELLED_OUT | 3;

  /** Of a record, failed or not, whose ID is part of its identity. */
  private static final int KNOWN_BY_ID = SPELLED_OUT | 4;

  private static final int MOVED_LEFT = SPELLED_OUT | 8;

  /** By two bits for each of REF and ALT. An ALT that repeats REF stands for a dot. */
  private static final Alleles[] SINGLE_BASES = new Alleles[SPELLED_OUT];

  static {
    Arrays.setAll(
        SINGLE_BASES,
        code -> {
          String ref = String.valueOf(BASES.charAt(code >> 2));
          String alt = String.valueOf(BASES.charAt(code & 3));
          return new Alleles(ref, alt.equals(ref) ? "." : alt, Variant.NO_END, 0, "");
        });
  }

  /**
   * A value's parts, with places counted from its start.
   *
   * @param turnedAt the genotypes that give REF's copies when they are flipped
   * @param countsRef whether the genotypes are those of REF
   */
  public record Layout(
      Alleles alleles,
      boolean provisional,
      @Nullable Unaligned unaligned,
      long origin,
      int idAt,
      int genotypesAt,
      int turnedAt,
      boolean countsRef) {}

  /** What is left of a record that failed its FILTER. */
  public record Failed(Alleles alleles, boolean provisional) {}

  private final GenotypeEncoder encoder = new GenotypeEncoder();
  private final Genotypes opposite = new Genotypes();
  private final ByteWriter out = new ByteWriter();
  private final ByteWriter piece = new ByteWriter();

  /** The result is valid until the next call. */
  public Bytes encode(Variant variant, Genotypes genotypes, @Nullable Genotypes allAlts) {
    long origin =
        variant.ref().length() == variant.writtenRef().length()
            ? Origin.NONE
            : Origin.after(Origin.of(variant.writtenRef()), variant.moved());
    return encode(variant, variant.ref(), origin, genotypes, allAlts);
  }

  /** The copy of a record without ALT for a later base of its REF. Only the origin tells whose. */
  public Bytes encodeEcho(Variant variant, long origin, Genotypes genotypes) {
    return encode(variant, ANY_BASE, origin, genotypes, null);
  }

  public Bytes encodeTrace(Bytes writtenRef) {
    return out.clear().put(TRACE).putLong(Origin.of(writtenRef)).view();
  }

  public Bytes encodeFailed(Variant variant) {
    out.clear()
        .put(
            FAILED
                | (variant.isProvisional() ? PROVISIONAL : 0)
                | (variant.isKnownById() ? KNOWN_BY_ID : 0));
    spellOut(variant.ref(), variant);
    VariantId.encode(variant.id(), out);
    return out.view();
  }

  public Bytes encodeFailedTrace() {
    return out.clear().put(FAILED_TRACE).view();
  }

  private Bytes encode(
      Variant variant, Bytes ref, long origin, Genotypes genotypes, @Nullable Genotypes allAlts) {
    Unaligned written = variant.unaligned();
    int code =
        variant.isKnownById()
            ? KNOWN_BY_ID
            : written != null ? MOVED_LEFT : codeOf(ref, variant.alt());
    boolean countsRef =
        variant.isProvisional() && allAlts == null && genotypes.startsWithFullDosages();
    out.clear()
        .put(
            code
                | (variant.isProvisional() ? PROVISIONAL : 0)
                | (allAlts == null && !countsRef ? 0 : HAS_ALL_ALTS)
                | (origin == Origin.NONE ? 0 : HAS_ORIGIN));
    if ((code & SPELLED_OUT) != 0) {
      spellOut(ref, variant);
    }
    if (written != null) {
      out.putVarint(written.shift());
      putAllele(Names.bytes(written.ref()));
      putAllele(Names.bytes(written.alt()));
    }
    if (origin != Origin.NONE) {
      out.putLong(origin);
    }
    VariantId.encode(variant.id(), out);
    if (allAlts != null) {
      encoder.encode(allAlts, piece.clear());
      out.putSized(piece.view());
    } else if (countsRef) {
      out.put(0);
      opposite.setToOppositeOf(genotypes);
    }
    encoder.encode(countsRef ? opposite : genotypes, out);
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

  private void spellOut(Bytes ref, Variant variant) {
    putAllele(ref);
    putAllele(variant.alt());
    out.putVarint(variant.end()).putVarint(variant.inserted());
    out.putSized(Names.bytes(variant.content()));
  }

  /** In VCF a base's case means nothing, and that of a name does. */
  private void putAllele(Bytes allele) {
    int mask = Variant.isBases(allele) ? ~LOWER_CASE : ~0;
    out.putVarint(allele.length());
    for (int i = 0; i < allele.length(); i++) {
      out.put(allele.array()[allele.offset() + i] & mask);
    }
  }

  /** The origin that a trace holds, or {@link Origin#NONE} if the value is a record. */
  public static long decodeTrace(Bytes value, ByteReader in) {
    return in.open(value).get() == TRACE ? in.getLong() : Origin.NONE;
  }

  public static boolean isFailedTrace(Bytes value, ByteReader in) {
    return in.open(value).get() == FAILED_TRACE;
  }

  /** Whether it has calls, and so is neither a trace nor what is left of a failed record. */
  public static boolean isRecord(Bytes value, ByteReader in) {
    return decodeTrace(value, in) == Origin.NONE
        && !isFailedTrace(value, in)
        && decodeFailed(value, in) == null;
  }

  /** See {@link Variant#isKnownById}. */
  public static boolean isKnownById(Bytes value) {
    return (value.array()[value.offset()] & KNOWN_BY_ID) == KNOWN_BY_ID;
  }

  /** Null if the value is something else. */
  public static @Nullable Failed decodeFailed(Bytes value, ByteReader in) {
    int flags = in.open(value).get();
    return (flags & FAILED_TRACE) == FAILED
        ? new Failed(getAlleles(in), (flags & PROVISIONAL) != 0)
        : null;
  }

  public static Layout decode(Bytes value, ByteReader in) {
    int flags = in.open(value).get();
    Alleles alleles =
        (flags & SPELLED_OUT) == 0 ? SINGLE_BASES[flags & (SPELLED_OUT - 1)] : getAlleles(in);
    Unaligned written =
        (flags & MOVED_LEFT) == MOVED_LEFT
            ? new Unaligned(in.getVarint(), getText(in), getText(in))
            : null;
    long origin = (flags & HAS_ORIGIN) == 0 ? Origin.NONE : in.getLong();
    int idAt = in.position() - value.offset();
    VariantId.skip(in);
    int allAltsBytes = (flags & HAS_ALL_ALTS) == 0 ? 0 : in.getCount();
    int turnedAt = in.position() - value.offset();
    return new Layout(
        alleles,
        (flags & PROVISIONAL) != 0,
        written,
        origin,
        idAt,
        turnedAt + allAltsBytes,
        turnedAt,
        (flags & HAS_ALL_ALTS) != 0 && allAltsBytes == 0);
  }

  /** The ID of a record, failed or not. A trace has none. */
  public static String idOf(Bytes value) {
    ByteReader in = new ByteReader();
    if (decodeFailed(value, in) == null) {
      in.open(value.array(), value.offset() + decode(value, in).idAt());
    }
    return VariantId.decode(in);
  }

  private static Alleles getAlleles(ByteReader in) {
    return new Alleles(getText(in), getText(in), in.getVarint(), in.getVarint(), getText(in));
  }

  private static String getText(ByteReader in) {
    Bytes text = in.getSized(new Bytes());
    return Names.raw(text.array(), text.offset(), text.offset() + text.length());
  }
}
