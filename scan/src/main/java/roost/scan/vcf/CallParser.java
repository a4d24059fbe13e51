package roost.scan.vcf;

import java.util.Arrays;
import java.util.BitSet;
import roost.scan.genotype.Genotypes;
import roost.scan.text.Names;

/** Parses a record's GT values, and gives the calls for each ALT. */
final class CallParser {
  private final DecodeOptions.HalfCall halfCallsAs;
  private final SampleFields fields;
  private final FormatKeys keys;
  private final CommonCalls commonCalls = new CommonCalls();
  private final Call call = new Call();
  private final Genotypes firstAlt = new Genotypes();
  private final Genotypes laterAlt = new Genotypes();
  private final BitSet halfCalls = new BitSet();

  /** The columns that the fast path left, as a bit set. The others are diploid. */
  private long[] uncommon = {};

  /** A column and its two alleles, for each call that has an allele above 1. */
  private int[] laterCalls = new int[48];

  private int laterCallsEnd;
  private VcfHeader header = VcfHeader.EMPTY;
  private int alts;
  private boolean unterminated;
  private int haploidCalls;
  private int polyploidCalls;

  CallParser(DecodeOptions.HalfCall halfCallsAs, SampleFields fields, FormatKeys keys) {
    this.halfCallsAs = halfCallsAs;
    this.fields = fields;
    this.keys = keys;
  }

  /**
   * Starts on a record.
   *
   * @param unterminated whether the file ends in this line, with no newline of its own
   */
  void reset(VcfHeader header, int alts, boolean unterminated) {
    this.header = header;
    this.alts = alts;
    this.unterminated = unterminated;
    laterCallsEnd = 0;
    haploidCalls = 0;
    polyploidCalls = 0;
    halfCalls.clear();
    firstAlt.resize(header.samples());
    if (uncommon.length < firstAlt.words()) {
      uncommon = new long[firstAlt.words()];
    }
  }

  /**
   * Bets that each field is a common call and nothing else, so that no search is needed to find the
   * next. Returns the index after the line, or -1 if the bet is lost.
   */
  int parseEvenlySpaced(byte[] text, int from) {
    int samples = header.samples();
    int end = from + CommonCalls.BYTES_PER_CALL * samples - 1;
    if (end >= text.length - 1) {
      return -1;
    }
    byte ender = text[end];
    int newline = ender == '\r' ? end + 1 : end;
    if (text[newline] != '\n') {
      return -1;
    }
    text[end] = '\t'; // For now, so that the last call is like the others.
    boolean common = commonCalls.decodeAll(text, from, firstAlt);
    text[end] = ender;
    return common ? newline + 1 : -1;
  }

  /** Parses the fields that have been indexed. */
  void parseIndexed() throws MalformedLine {
    char afterGt = keys.gt == keys.count - 1 ? '\t' : ':';
    for (int word = 0; word < firstAlt.words(); word++) {
      long columns = columnsIn(word, header.samples());
      if (keys.gt == FormatKeys.ABSENT) {
        firstAlt.carriers()[word] = 0;
        firstAlt.homozygous()[word] = 0;
        firstAlt.missing()[word] = columns;
        uncommon[word] = 0;
        continue;
      }
      int at = word * CommonCalls.BYTES_PER_WORD;
      uncommon[word] = CommonCalls.decode(fields.heads(), at, columns, afterGt, firstAlt, word);
      for (long left = uncommon[word]; left != 0; left &= left - 1) {
        int column = word << 6 | Long.numberOfTrailingZeros(left);
        parseColumn(fields.text(), fields.start(column), fields.end(column), column);
      }
    }
  }

  static long columnsIn(int word, int columns) {
    return -1L >>> Math.max(0, Long.SIZE * (word + 1) - columns);
  }

  private void parseColumn(byte[] text, int from, int end, int column) throws MalformedLine {
    int gtStart = Fields.partStart(text, from, end, keys.gt, ':');
    int gtEnd = Fields.partEnd(text, gtStart, end, ':');
    try {
      call.parse(text, gtStart, gtEnd, alts);
      if (unterminated && text[gtEnd] == '\n' && looksCut()) {
        throw new MalformedLine(
            "the file ends with '%s' and no newline, so it seems cut short (if it is whole, add a newline)"
                .formatted(Names.shown(text, gtStart, gtEnd)));
      }
    } catch (MalformedLine e) {
      throw header.inColumn(column, e);
    }
    haploidCalls += call.isHaploid() ? 1 : 0;
    polyploidCalls += call.isPolyploid() ? 1 : 0;
    if (call.isHalf()) {
      halfCalls.set(column);
      call.complete(halfCallsAs);
    }
    if (!call.isCalled()) {
      firstAlt.setMissing(column);
      return;
    }
    if (call.isHaploid()) {
      firstAlt.setHaploid(column);
    }
    firstAlt.setCopies(column, copies(1, call.first(), call.second()));
    if (call.first() > 1 || call.second() > 1) {
      keepForLaterAlts(column);
    }
  }

  private boolean looksCut() {
    return haploidCalls + polyploidCalls == 0 && (call.isHaploid() || call.isHalf());
  }

  private void keepForLaterAlts(int column) {
    if (laterCallsEnd == laterCalls.length) {
      laterCalls = Arrays.copyOf(laterCalls, 2 * laterCalls.length);
    }
    laterCalls[laterCallsEnd++] = column;
    laterCalls[laterCallsEnd++] = call.first();
    laterCalls[laterCallsEnd++] = call.second();
  }

  /** The calls for an ALT, from 1. The result lasts until the next. */
  Genotypes calls(int alt) {
    if (alt == 1) {
      return firstAlt;
    }
    laterAlt.resetLike(firstAlt);
    for (int i = 0; i < laterCallsEnd; i += 3) {
      laterAlt.setCopies(laterCalls[i], copies(alt, laterCalls[i + 1], laterCalls[i + 2]));
    }
    return laterAlt;
  }

  /** After {@link #parseIndexed}, one word of the columns whose GT may not be diploid. */
  long uncommon(int word) {
    return uncommon[word];
  }

  BitSet halfCalls() {
    return halfCalls;
  }

  int polyploidCalls() {
    return polyploidCalls;
  }

  private static int copies(int alt, int first, int second) {
    return (first == alt ? 1 : 0) + (second == alt ? 1 : 0);
  }
}
