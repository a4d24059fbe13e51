package roost.store.disk;

import java.io.IOException;
import java.nio.ByteBuffer;
import roost.wire.Frames;
import roost.wire.RoostException;

/** Unverified bytes of one block, by their offsets in it. */
public interface FrameSource {
  /** Fills the buffer, or as much of it as the source has bytes for. */
  void read(ByteBuffer into, long offset) throws IOException;

  /**
   * Leaves in the buffer the good frames from {@code offset} on, as far as they fit and lie before
   * {@code end}. It is empty if the first frame is bad or missing.
   */
  default void readGoodFrames(ByteBuffer buffer, long block, long offset, long end)
      throws IOException {
    read(buffer.clear().limit((int) Math.min(buffer.capacity(), end - offset)), offset);
    buffer.flip();
    buffer.limit(goodBytes(buffer, block, offset));
  }

  /** How many bytes at the buffer's start are whole, good frames. */
  static int goodBytes(ByteBuffer buffer, long block, long offset) {
    int at = 0;
    while (buffer.limit() - at > Frames.HEADER_BYTES
        && buffer.getInt(at) <= buffer.limit() - at - Frames.HEADER_BYTES) {
      try {
        at += Frames.HEADER_BYTES + Frames.verify(buffer, at, block, offset + at);
      } catch (RoostException bad) {
        break;
      }
    }
    return at;
  }
}
