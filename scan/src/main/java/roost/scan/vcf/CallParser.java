package roost.scan.vcf;

import java.util.Arrays;
import roost.scan.text.Names;

/** Parses a record's FORMAT and sample columns, and gives the genotypes for each ALT. */
final class CallParser {
  private static final int ABSENT = -1;

  private final boolean useDosages;
  private final SampleFields fields = new SampleFields();
  private final Call call = new Call();
  private final Dosages dosages = new Dosages();
  private final Genotypes firstAlt = new Genotypes();
  private final Genotypes laterAlt = new Genotypes();

  /** A column and its two alleles, for each call that has an allele above 1. */
  private int[] laterCalls = new int[48];

  private int laterCallsEnd;
  private VcfHeader header = VcfHeader.EMPTY;
  private int alts;
  private int gtKey;
  private int dsKey;
  private int notDiploid;
  private long halfCalls;
  private long polyploidCalls;

  CallParser(boolean useDosages) {
    this.useDosages = useDosages;
  }

  /**
   * Returns the index after the line.
   *
   * @param unterminated whether the file ends in this line, with no newline of its own
   */
  int parse(Site site, VcfHeader header, boolean unterminated) throws MalformedLine {
    byte[] text = site.text();
    int samples = header.samples();
    this.header = header;
    alts = site.alts();
    laterCallsEnd = 0;
    notDiploid = 0;
    dsKey = ABSENT;
    firstAlt.reset(samples);
    int infoEnd = site.infoEnd();
    int formatEnd = text[infoEnd] == '\n' ? infoEnd : Fields.end(text, infoEnd + 1);
    if ((text[formatEnd] == '\n') != (samples == 0)) {
      throw site.wrongColumnCount(header);
    }
    gtKey = keyIndex(text, infoEnd + 1, formatEnd, "GT");
    if (useDosages && (dsKey = keyIndex(text, infoEnd + 1, formatEnd, "DS")) != ABSENT) {
      dosages.reset(samples);
    }
    if (samples == 0) {
      return formatEnd + 1;
    }
    boolean onlyGt = gtKey == 0 && formatEnd - infoEnd == "\tGT".length();
    if (onlyGt && decodeAllButLast(text, formatEnd + 1)) {
      int start = formatEnd + 1 + CommonCalls.BYTES_PER_CALL * (samples - 1);
      int end = Fields.end(text, start);
      if (text[end] == '\n') {
        parseColumn(text, start, end, samples - 1, unterminated);
        return end + 1;
      }
    }
    if (!fields.index(text, formatEnd, samples, gtKey)) {
      throw site.wrongColumnCount(header);
    }
    boolean gtIsLast = Fields.is(text, formatEnd - ":GT".length(), formatEnd, ":GT") || onlyGt;
    decodeIndexed(text, gtIsLast ? '\t' : ':', unterminated);
    return fields.start(samples);
  }

  /** Bets that each field is a common call, so that no search is needed to find the next. */
  private boolean decodeAllButLast(byte[] text, int from) {
    int columns = header.samples() - 1;
    for (int word = 0; word < Genotypes.wordsFor(columns); word++) {
      int at = from + word * CommonCalls.BYTES_PER_WORD;
      if (CommonCalls.decode(text, at, columnsIn(word, columns), '\t', firstAlt, word) != 0) {
        return false;
      }
    }
    return true;
  }

  private void decodeIndexed(byte[] text, char afterGt, boolean unterminated) throws MalformedLine {
    for (int word = 0; word < firstAlt.words(); word++) {
      long columns = columnsIn(word, header.samples());
      int at = word * CommonCalls.BYTES_PER_WORD;
      long left = CommonCalls.decode(fields.heads(), at, columns, afterGt, firstAlt, word);
      if (dsKey != ABSENT) {
        locateDosages(text, word, columns & ~left);
      }
      for (; left != 0; left &= left - 1) {
        int column = word << 6 | Long.numberOfTrailingZeros(left);
        parseColumn(text, fields.start(column), fields.start(column + 1) - 1, column, unterminated);
      }
    }
  }

  /** For columns whose calls were common ones, and so diploid. */
  private void locateDosages(byte[] text, int word, long columns) {
    for (long left = columns; left != 0; left &= left - 1) {
      int column = word << 6 | Long.numberOfTrailingZeros(left);
      int start = fields.start(column);
      int end = Fields.withoutReturn(text, start, fields.start(column + 1) - 1);
      dosages.locate(text, Fields.valueStart(text, start, end, dsKey), end, column, alts, false);
    }
  }

  private static long columnsIn(int word, int columns) {
    return -1L >>> Math.max(0, Long.SIZE * (word + 1) - columns);
  }

  private void parseColumn(byte[] text, int start, int end, int column, boolean unterminated)
      throws MalformedLine {
    boolean mayBeCut = unterminated && text[end] == '\n' && text[end - 1] != '\r';
    try {
      parseField(text, start, Fields.withoutReturn(text, start, end), column, mayBeCut);
    } catch (MalformedLine e) {
      throw header.inColumn(column, e);
    }
  }

  private void parseField(byte[] text, int from, int end, int column, boolean mayBeCut)
      throws MalformedLine {
    int gtStart = Fields.valueStart(text, from, end, gtKey);
    int gtEnd = Fields.partEnd(text, gtStart, end, ':');
    call.parse(text, gtStart, gtEnd, alts);
    if (mayBeCut && gtEnd == end && notDiploid == 0 && (call.isHaploid() || call.isHalf())) {
      throw new MalformedLine(
          "the file ends with '%s' and no newline, so it seems cut short (if it is whole, add a newline)"
              .formatted(Names.shown(text, gtStart, gtEnd)));
    }
    boolean hasDosage = false;
    if (dsKey != ABSENT && !call.isPolyploid()) {
      int start = Fields.valueStart(text, from, end, dsKey);
      hasDosage = dosages.locate(text, start, end, column, alts, call.isSingle());
    }
    if (call.isHaploid() || call.isPolyploid()) {
      notDiploid++;
    }
    if (call.isCalled()) {
      firstAlt.setCopies(column, copies(1, call.first(), call.second()));
      if (call.first() > 1 || call.second() > 1) {
        keepForLaterAlts(column);
      }
    } else {
      firstAlt.setMissing(column);
      halfCalls += call.isHalf() && !hasDosage ? 1 : 0;
      polyploidCalls += call.isPolyploid() ? 1 : 0;
    }
  }

  private void keepForLaterAlts(int column) {
    if (laterCallsEnd == laterCalls.length) {
      laterCalls = Arrays.copyOf(laterCalls, 2 * laterCalls.length);
    }
    laterCalls[laterCallsEnd++] = column;
    laterCalls[laterCallsEnd++] = call.first();
    laterCalls[laterCallsEnd++] = call.second();
  }

  /** The calls for an ALT, from 1. Ask for each in turn; the result lasts until the next. */
  Genotypes genotypes(byte[] text, int alt) throws MalformedLine {
    Genotypes calls = firstAlt;
    if (alt > 1) {
      calls = laterAlt;
      calls.reset(header.samples());
      System.arraycopy(firstAlt.missing(), 0, calls.missing(), 0, calls.words());
      for (int i = 0; i < laterCallsEnd; i += 3) {
        calls.setCopies(laterCalls[i], copies(alt, laterCalls[i + 1], laterCalls[i + 2]));
      }
    }
    return dsKey == ABSENT ? calls : dosages.nextAlt(text, header, calls);
  }

  long halfCalls() {
    return halfCalls;
  }

  long polyploidCalls() {
    return polyploidCalls;
  }

  private static int copies(int alt, int first, int second) {
    return (first == alt ? 1 : 0) + (second == alt ? 1 : 0);
  }

  private static int keyIndex(byte[] text, int from, int end, String key) {
    for (int index = 0, at = from; at < end; index++) {
      int keyEnd = Fields.partEnd(text, at, end, ':');
      if (Fields.is(text, at, keyEnd, key)) {
        return index;
      }
      at = keyEnd + 1;
    }
    return ABSENT;
  }
}
