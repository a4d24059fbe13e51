package roost.scan.joined;

import roost.api.Bytes;
import roost.scan.text.Names;
import roost.scan.vcf.Variant;

/**
 * A variant, as a VCF or a .pvar lists it.
 *
 * @param cells from CHROM to ALT, {@link Names raw}
 * @param end where a symbolic allele ends
 */
record Site(String cells, long end, boolean provisional) {
  static final String END_HEADER =
      "##INFO=<ID=END,Number=1,Type=Integer,Description=\"Where a symbolic allele ends\">\n";

  /** Takes a scan's cells, which end with A1. */
  static Site of(Bytes ofScan, long end, boolean provisional) {
    String text = Names.raw(ofScan.array(), ofScan.offset(), ofScan.offset() + ofScan.length());
    return new Site(text.substring(0, text.lastIndexOf('\t')), end, provisional);
  }

  String contig() {
    return cells.substring(0, cells.indexOf('\t'));
  }

  long position() {
    int from = cells.indexOf('\t') + 1;
    return Long.parseLong(cells, from, cells.indexOf('\t', from), 10);
  }

  String cellsOn(String contig) {
    return contig + cells.substring(cells.indexOf('\t'));
  }

  boolean hasEnd() {
    return end != Variant.NO_END;
  }

  /** A .pgen has its own flags for PR, and PLINK 2.00a3 aborts if the .pvar has them too. */
  String info(boolean withPr) {
    boolean flagged = withPr && provisional;
    if (!hasEnd()) {
      return flagged ? "PR" : ".";
    }
    return "END=" + end + (flagged ? ";PR" : "");
  }
}
