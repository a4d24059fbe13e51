package roost.scan.shuffle;

import roost.api.Bytes;
import roost.formats.ByteSearch;
import roost.scan.text.ByteWriter;
import roost.scan.vcf.Variant;

/**
 * A variant as bytes that sort in output order: the contig's code (then its name and a tab, if it
 * is no human one), POS in five bytes, REF, a tab and ALT. A tab sorts before all printable text.
 */
public final class VariantKey {
  private static final int POSITION_BYTES = 5;
  private static final int LOWER_CASE = 0x20;

  private final Bytes otherContig = new Bytes();
  private final Bytes alleles = new Bytes();
  private final Bytes alt = new Bytes();
  private int contig;
  private long position;

  public static Bytes encode(Variant variant, ByteWriter out) {
    int contig = Contigs.code(variant.contig());
    out.clear().put(contig);
    if (contig == Contigs.OTHER) {
      out.put(variant.contig()).put('\t');
    }
    for (int i = POSITION_BYTES - 1; i >= 0; i--) {
      out.put((int) (variant.position() >>> (8 * i)));
    }
    putAllele(variant.ref(), out);
    putAllele(variant.alt(), out.put('\t'));
    return out.view();
  }

  /** In VCF a base's case means nothing, and that of a name does. */
  private static void putAllele(Bytes allele, ByteWriter out) {
    byte[] text = allele.array();
    int end = allele.offset() + allele.length();
    int mask = ~LOWER_CASE;
    for (int at = allele.offset(); at < end; at++) {
      mask |= "ACGTN".indexOf(text[at] & ~LOWER_CASE) < 0 ? LOWER_CASE : 0;
    }
    for (int at = allele.offset(); at < end; at++) {
      out.put(text[at] & mask);
    }
  }

  /** Becomes a view of a key. */
  public void decode(Bytes key) {
    byte[] bytes = key.array();
    int end = key.offset() + key.length();
    int at = key.offset();
    contig = bytes[at++];
    if (contig == Contigs.OTHER) {
      otherContig.set(bytes, at, ByteSearch.first(bytes, at, end, '\t') - at);
      at += otherContig.length() + 1;
    }
    position = 0;
    for (int i = 0; i < POSITION_BYTES; i++) {
      position = position << 8 | (bytes[at++] & 0xFF);
    }
    alleles.set(bytes, at, end - at);
    int altStart = ByteSearch.first(bytes, at, end, '\t') + 1;
    alt.set(bytes, altStart, end - altStart);
  }

  /** Whether everyone has at most one copy of the contig. */
  public boolean isHaploid() {
    return contig == Contigs.Y || contig == Contigs.MT;
  }

  /** Prints the columns from CHROM to A1. */
  public void print(Bytes id, ByteWriter out) {
    printLocus('\t', out);
    out.put('\t').put(id).put('\t').put(alleles).put('\t').put(alt);
  }

  private void printLocus(char separator, ByteWriter out) {
    if (contig == Contigs.OTHER) {
      out.put(otherContig);
    } else {
      Contigs.print(contig, out);
    }
    out.put(separator).putDecimal(position);
  }

  @Override
  public String toString() {
    ByteWriter locus = new ByteWriter();
    printLocus(':', locus);
    return locus.view() + " " + alleles.toString().replace('\t', '>');
  }
}
