package roost.scan.shuffle;

import roost.api.Bytes;
import roost.scan.text.ByteReader;
import roost.scan.text.ByteWriter;

/**
 * Codes an ID as a varint: twice its length, which is 0 for a dot, with its bytes to follow; or, in
 * half the bytes, twice an rs number and one.
 */
public final class VariantId {
  private static final int MOST_DIGITS = 18;
  private static final int NO_NUMBER = -1;

  private VariantId() {}

  static void encode(Bytes id, ByteWriter out) {
    long number = rsNumber(id.array(), id.offset(), id.offset() + id.length());
    if (number != NO_NUMBER) {
      out.putVarint(2 * number + 1);
    } else if (id.length() == 1 && id.array()[id.offset()] == '.') {
      out.put(0);
    } else {
      out.putVarint(2L * id.length()).put(id);
    }
  }

  private static long rsNumber(byte[] text, int from, int end) {
    int digits = end - from - 2;
    if (digits < 1
        || digits > MOST_DIGITS
        || text[from] != 'r'
        || text[from + 1] != 's'
        || text[from + 2] == '0') {
      return NO_NUMBER;
    }
    long number = 0;
    for (int at = from + 2; at < end; at++) {
      if (text[at] < '0' || text[at] > '9') {
        return NO_NUMBER;
      }
      number = 10 * number + text[at] - '0';
    }
    return number;
  }

  static void skip(ByteReader in) {
    long code = in.getVarint();
    in.skip(code % 2 == 0 ? (int) (code / 2) : 0);
  }

  /** Prints the ID that is coded at an index, or nothing for a dot. */
  public static void print(byte[] coded, int at, ByteWriter out) {
    ByteReader in = new ByteReader().open(coded, at);
    long code = in.getVarint();
    if (code % 2 == 0) {
      out.put(coded, in.position(), (int) (code / 2));
    } else {
      out.put('r').put('s').putDecimal(code / 2);
    }
  }
}
