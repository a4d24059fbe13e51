package roost.scheduler.plan;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.util.Arrays;

/** A growing run of packed pieces. */
final class PackedPieces {
  private static final byte[] EMPTY = {};

  private byte[] bytes = EMPTY;
  private int size;

  /** Returns how many bytes the piece took. */
  int add(Piece piece) throws IOException {
    int before = size;
    int needed = size + piece.mostPackedBytes();
    if (needed > bytes.length) {
      bytes = Arrays.copyOf(bytes, needed + needed / 2);
    }
    size = piece.pack(bytes, size);
    return size - before;
  }

  int size() {
    return size;
  }

  /** Hands over what was added, and starts again. */
  ByteString drain() {
    ByteString packed = UnsafeByteOperations.unsafeWrap(bytes, 0, size);
    bytes = EMPTY;
    size = 0;
    return packed;
  }
}
