package roost.scan.genes;

import java.nio.ByteBuffer;
import java.util.Arrays;
import roost.api.Bytes;

/**
 * A set's key in the shuffle, which sorts in the output's order. It has the share of all work that
 * comes before the set, its rank, its contig's code, and its cells CHROM, POS and SET.
 */
public final class SetKey {
  private static final int CONTIG_AT = 2 * Integer.BYTES;

  private SetKey() {}

  static byte[] of(double shareBefore, int rank, int contig, Bytes cells) {
    return ByteBuffer.allocate(CONTIG_AT + 1 + cells.length())
        .putInt((int) (shareBefore * Integer.MAX_VALUE))
        .putInt(rank)
        .put((byte) contig)
        .put(cells.copy())
        .array();
  }

  public static int partition(Bytes key, int reduces) {
    long before = ByteBuffer.wrap(key.array()).getInt(key.offset());
    return (int) ((before * reduces) >>> (Integer.SIZE - 1));
  }

  static int contig(Bytes key) {
    return key.array()[key.offset() + CONTIG_AT];
  }

  static String name(Bytes key) {
    return cells(key).toString().split("\t", -1)[2];
  }

  static Bytes cells(Bytes key) {
    return Bytes.of(
        Arrays.copyOfRange(key.array(), key.offset() + CONTIG_AT + 1, key.offset() + key.length()));
  }
}
