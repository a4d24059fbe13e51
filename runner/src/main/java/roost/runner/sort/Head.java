package roost.runner.sort;

import java.util.Arrays;
import roost.api.Bytes;

/** The first bytes of a run's last key or value, which the next one need not repeat. */
final class Head {
  private static final int MOST_BYTES = 64;

  private final byte[] bytes = new byte[MOST_BYTES];
  private int length;

  void clear() {
    length = 0;
  }

  int length() {
    return length;
  }

  void remember(Bytes next) {
    length = Math.min(next.length(), MOST_BYTES);
    System.arraycopy(next.array(), next.offset(), bytes, 0, length);
  }

  int sharedWith(Bytes next) {
    int most = Math.min(length, next.length());
    int differs =
        Arrays.mismatch(bytes, 0, most, next.array(), next.offset(), next.offset() + most);
    return differs < 0 ? most : differs;
  }

  /** Puts shared bytes back before the rest, in {@code into}, and makes {@code rest} the whole. */
  void restore(int shared, Bytes rest, byte[] into, int offset) {
    System.arraycopy(bytes, 0, into, offset, shared);
    System.arraycopy(rest.array(), rest.offset(), into, offset + shared, rest.length());
    rest.set(into, offset, shared + rest.length());
  }
}
