package roost.scan.vcf;

import roost.api.Bytes;
import roost.formats.ByteSearch;
import roost.scan.text.Names;

/** A record's first eight columns, and one of its ALT alleles. A view of the reader's text. */
final class Site {
  private static final long MAX_POSITION = (1L << 40) - 1;

  private static final int CHROM = 0;
  private static final int POS = 1;
  private static final int ID = 2;
  private static final int REF = 3;
  private static final int ALT = 4;
  private static final int FILTER = 6;
  private static final int INFO = 7;

  private final int[] ends = new int[INFO + 1];
  private final Variant variant = new Variant();
  private byte[] text = {};
  private int start;
  private int alts;

  void parse(byte[] text, int start, VcfHeader header) throws MalformedLine {
    this.text = text;
    this.start = start;
    for (int column = 0, at = start; column <= INFO; column++) {
      ends[column] = Fields.end(text, at);
      if (column < INFO && text[ends[column]] == '\n') {
        throw wrongColumnCount(header);
      }
      at = ends[column] + 1;
    }
    variant.contig().set(text, start, ends[CHROM] - start);
    column(ID, variant.id());
    column(REF, variant.ref());
    if (variant.contig().length() == 0 || variant.ref().length() == 0) {
      throw new MalformedLine("CHROM or REF is empty");
    }
    variant.position = parsePosition();
    alts = 1;
    for (int at = ends[REF] + 1; at < ends[ALT]; at++) {
      alts += text[at] == ',' ? 1 : 0;
    }
    variant.alt().set(text, ends[REF], 0);
  }

  private void column(int column, Bytes into) {
    into.set(text, ends[column - 1] + 1, ends[column] - ends[column - 1] - 1);
  }

  private long parsePosition() throws MalformedLine {
    int from = ends[CHROM] + 1;
    int at = from;
    long position = 0;
    for (; text[at] >= '0' && text[at] <= '9' && position <= MAX_POSITION; at++) {
      position = 10 * position + text[at] - '0';
    }
    if (at == from || at < ends[POS] || position > MAX_POSITION) {
      throw new MalformedLine(
          "POS '%s' is not a whole number from 0 to %d"
              .formatted(Names.shown(text, from, ends[POS]), MAX_POSITION));
    }
    return position;
  }

  Variant nextAlt() throws MalformedLine {
    Bytes alt = variant.alt();
    int from = alt.offset() + alt.length() + 1;
    alt.set(text, from, Fields.partEnd(text, from, ends[ALT], ',') - from);
    if (alt.length() == 0) {
      throw new MalformedLine("ALT has an empty allele");
    }
    return variant;
  }

  /** Whether this is a gVCF record that stands for a stretch of reference calls. */
  boolean isReferenceBlock() {
    int from = ends[REF] + 1;
    if (text[from] != '<'
        || !(Fields.is(text, from, ends[ALT], "<NON_REF>")
            || Fields.is(text, from, ends[ALT], "<*>"))) {
      return false;
    }
    // From VCF 4.5 on, each sample's LEN may take the place of END.
    return hasPart(ends[FILTER], ';', "END=") || hasPart(ends[INFO], ':', "LEN");
  }

  /** Whether the column after a tab has this key. One that ends with '=' has a value after it. */
  private boolean hasPart(int tab, char separator, String key) {
    int end = text[tab] == '\t' ? Fields.end(text, tab + 1) : tab;
    for (int at = tab + 1, partEnd; at < end; at = partEnd + 1) {
      partEnd = Fields.partEnd(text, at, end, separator);
      if (Fields.startsWith(text, at, partEnd, key)
          && (key.endsWith("=") || partEnd - at == key.length())) {
        return true;
      }
    }
    return false;
  }

  byte[] text() {
    return text;
  }

  int alts() {
    return alts;
  }

  int infoEnd() {
    return ends[INFO];
  }

  MalformedLine wrongColumnCount(VcfHeader header) {
    int lineEnd = ByteSearch.first(text, start, text.length, '\n');
    int columns = 1;
    for (int at = start; at < lineEnd; at++) {
      columns += text[at] == '\t' ? 1 : 0;
    }
    return new MalformedLine(
        "it has %d tab-separated columns, but the #CHROM line has %d"
            .formatted(columns, header.columns()));
  }
}
