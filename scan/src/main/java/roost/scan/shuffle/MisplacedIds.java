package roost.scan.shuffle;

import java.util.Arrays;
import roost.api.Bytes;
import roost.scan.text.ByteWriter;
import roost.scan.vcf.Variant;

/**
 * Finds IDs that may spell a place far from their own variant, as after a liftover. It may take a
 * sound one for such, but never the reverse. For one thread.
 */
public final class MisplacedIds {

  /** In bases. */
  public static final long NEAR = 1000;

  private final ByteWriter ownKey = new ByteWriter();
  private final ByteWriter speltKey = new ByteWriter();
  private final Bytes contig = new Bytes();
  private final int[] colons = new int[3];

  public boolean include(Variant variant) {
    byte[] text = variant.id().array();
    int start = variant.id().offset();
    int end = start + variant.id().length();
    for (int at = start, found = 0; at <= end; at++) {
      if (at == end || text[at] == ';' || text[at] == ',') {
        if (found == colons.length && !isNear(variant, start, at)) {
          return true;
        }
        start = at + 1;
        found = 0;
      } else if (text[at] == ':' && found < colons.length) {
        colons[found++] = at;
      }
    }
    return false;
  }

  private boolean isNear(Variant variant, int start, int end) {
    byte[] text = variant.id().array();
    long position = 0;
    for (int at = colons[0] + 1; at < colons[1]; at++) {
      if (text[at] < '0' || text[at] > '9' || position > LocusKey.MAX_POSITION) {
        return true; // It spells no place.
      }
      position = 10 * position + text[at] - '0';
    }
    // Its alleles' common start moves the place, and a record without ALT counts at each base.
    long drift =
        Math.min(colons[2] - colons[1], end - colons[2])
            + (variant.hasNoAlt() ? variant.ref().length() : 0L);
    contig.set(text, start, colons[0] - start);
    return Math.abs(position - variant.position()) + drift <= NEAR
        && contig.length() > 0
        && isSameContig(
            LocusKey.encode(contig, 0, speltKey), LocusKey.encode(variant.contig(), 0, ownKey));
  }

  private static boolean isSameContig(Bytes key, Bytes other) {
    return Arrays.equals(key.array(), 0, key.length(), other.array(), 0, other.length());
  }
}
