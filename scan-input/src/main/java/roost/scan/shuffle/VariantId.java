package roost.scan.shuffle;

import java.util.Collections;
import java.util.List;
import java.util.regex.Pattern;
import roost.api.Bytes;
import roost.scan.text.ByteReader;
import roost.scan.text.ByteWriter;
import roost.scan.text.Names;

/**
 * Codes an ID as a varint: twice its length, which is 0 for a dot, with its bytes to follow; or, in
 * half the bytes, twice an rs number and one.
 */
public final class VariantId {
  public static final String NONE = ".";

  private static final int MOST_DIGITS = 18;
  private static final int NO_NUMBER = -1;
  private static final Pattern SEPARATOR = Pattern.compile("[;,]");
  private static final Pattern RS_ID = Pattern.compile("(?<![^;,])rs\\d+(?![^;,])");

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

  /** Reads a coded ID, as a {@link Names raw} string. */
  public static String decode(ByteReader in) {
    long code = in.getVarint();
    if (code % 2 == 1) {
      return "rs" + code / 2;
    }
    byte[] text = new byte[(int) (code / 2)];
    for (int i = 0; i < text.length; i++) {
      text[i] = (byte) in.get();
    }
    return text.length == 0 ? NONE : Names.raw(text, 0, text.length);
  }

  /** The one that a variant with both is printed with. */
  public static String preferred(String one, String other) {
    if (one.equals(NONE) || other.equals(NONE) || one.equals(other)) {
      return one.equals(NONE) ? other : one;
    }
    if (listsRsId(one) != listsRsId(other)) {
      return listsRsId(one) ? one : other;
    }
    return one.compareTo(other) < 0 ? one : other;
  }

  /** Whether both have an rsID or neither has, and neither is a dot. */
  public static boolean areOfOneKind(String one, String other) {
    return !one.equals(NONE)
        && !other.equals(NONE)
        && (one.equals(other) || listsRsId(one) == listsRsId(other));
  }

  /** An ID may be a list of names. */
  public static boolean shareAName(String one, String other) {
    return one.equals(other) || !Collections.disjoint(names(one), names(other));
  }

  public static boolean isList(String id) {
    return id.indexOf(';') >= 0 || id.indexOf(',') >= 0;
  }

  public static List<String> names(String id) {
    return SEPARATOR.splitAsStream(id).toList();
  }

  public static boolean listsRsId(String id) {
    return RS_ID.matcher(id).find();
  }
}
