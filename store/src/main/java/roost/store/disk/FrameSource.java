package roost.store.disk;

import java.io.IOException;
import java.io.InterruptedIOException;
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
    buffer.clear().limit((int) Math.min(buffer.capacity(), end - offset));
    try {
      read(buffer, offset);
      buffer.flip();
    } catch (InterruptedIOException e) {
      throw e;
    } catch (IOException e) {
      int readable = readUpToBadSector(buffer, offset);
      if (readable == 0) {
        throw e;
      }
      buffer.position(0).limit(readable);
    }
    buffer.limit(goodBytes(buffer, block, offset));
  }

  /** A bad sector fails all of a read, and must cost only the frames that it lies in. */
  private int readUpToBadSector(ByteBuffer buffer, long offset) throws InterruptedIOException {
    int at = 0;
    try {
      while (buffer.limit() - at > Frames.HEADER_BYTES) {
        read(buffer.slice(at, Frames.HEADER_BYTES), offset + at);
        int length = buffer.getInt(at);
        if (length <= 0 || length > buffer.limit() - at - Frames.HEADER_BYTES) {
          break;
        }
        ByteBuffer frame = buffer.slice(at, Frames.HEADER_BYTES + length);
        read(frame, offset + at);
        if (frame.hasRemaining()) {
          break;
        }
        at += frame.limit();
      }
    } catch (InterruptedIOException e) {
      throw e;
    } catch (IOException ignored) {
      // The frame at this place is the bad one.
    }
    return at;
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
