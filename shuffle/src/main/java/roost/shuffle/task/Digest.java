package roost.shuffle.task;

import java.nio.ByteBuffer;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;

/** A hash of bytes. Two CRCs with different polynomials make 64 bits, at the processor's speed. */
public final class Digest {
  private static final long MULTIPLIER = 0xBF58476D1CE4E5B9L;

  private final CRC32C first = new CRC32C();
  private final CRC32 second = new CRC32();

  public Digest add(ByteBuffer bytes) {
    first.update(bytes.duplicate());
    second.update(bytes.duplicate());
    return this;
  }

  /** Bound to where the bytes belong, so that a sum of digests stands for all of them. */
  public long boundTo(long... place) {
    long hash = mix(first.getValue() << Integer.SIZE | second.getValue());
    for (long each : place) {
      hash = mix(hash + each + 1);
    }
    return hash;
  }

  private static long mix(long number) {
    long mixed = (number ^ number >>> 30) * MULTIPLIER;
    return mixed ^ mixed >>> 31;
  }
}
