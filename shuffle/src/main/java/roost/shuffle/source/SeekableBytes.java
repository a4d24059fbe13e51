package roost.shuffle.source;

import java.nio.ByteBuffer;
import roost.wire.RoostException;

/** Bytes that can be read at any place. */
interface SeekableBytes {
  /** The result starts at its position 0, and must not be written to. Damage is CORRUPT. */
  ByteBuffer read(long position, int length) throws RoostException;

  static SeekableBytes of(byte[] bytes) {
    return (position, length) -> ByteBuffer.wrap(bytes).slice((int) position, length);
  }
}
