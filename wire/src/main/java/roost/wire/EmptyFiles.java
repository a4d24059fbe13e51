package roost.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.UUID;

/**
 * An empty file has no address, so its id has this block. The offset is its rank in the input, or
 * in a kept pipeline a negative hash of its path, which no other file's coming or going changes.
 */
public final class EmptyFiles {
  public static final long BLOCK = -1;

  private EmptyFiles() {}

  public static long offsetOf(String path) {
    UUID hash = UUID.nameUUIDFromBytes(path.getBytes(UTF_8));
    return (hash.getMostSignificantBits() ^ hash.getLeastSignificantBits()) | Long.MIN_VALUE;
  }
}
