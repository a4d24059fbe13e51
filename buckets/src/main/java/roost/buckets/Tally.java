package roost.buckets;

import java.security.MessageDigest;
import java.util.ArrayDeque;
import java.util.HexFormat;
import java.util.List;
import java.util.Queue;
import roost.wire.S3Digests;

/** Computes what a stated checksum should be, as an object's bytes pass. */
final class Tally {
  final StatedChecksum stated;
  private final MessageDigest whole;
  private final MessageDigest part;
  private final Queue<Long> laterParts;
  private long leftOfPart;

  /** The sizes are those of its parts, if it has any. */
  Tally(StatedChecksum stated, List<Long> partSizes) {
    this.stated = stated;
    whole = S3Digests.start(stated.algorithm());
    part = stated.parts() == 0 ? whole : S3Digests.start(stated.algorithm());
    laterParts = new ArrayDeque<>(partSizes);
    leftOfPart = stated.parts() == 0 ? Long.MAX_VALUE : laterParts.remove();
  }

  void add(byte[] bytes, int offset, int length) {
    for (int done = 0; done < length; ) {
      if (leftOfPart == 0) {
        whole.update(part.digest());
        leftOfPart = laterParts.remove();
      }
      int count = (int) Math.min(length - done, leftOfPart);
      part.update(bytes, offset + done, count);
      done += count;
      leftOfPart -= count;
    }
  }

  /** Call it once, after the last byte. */
  String hex() {
    if (stated.parts() > 0) {
      for (int left = laterParts.size(); left >= 0; left--) {
        whole.update(part.digest());
      }
    }
    return HexFormat.of().formatHex(whole.digest());
  }
}
