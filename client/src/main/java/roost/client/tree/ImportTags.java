package roost.client.tree;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.UUID;
import roost.wire.proto.Entry;

/**
 * Tells which stored files an origin may replace or remove. A file's tag is a digest of its name in
 * the origin. Since format 8, the lower half is one of its first path in Roost.
 */
record ImportTags(Origin origin) {
  static final int PLACED_SINCE_FORMAT = 8;

  private static final long LOWER_HALF = 0xFFFF_FFFFL;

  /** For a file that is stored now. Never 0. */
  long of(String target, int format) {
    long source = ofSource(target);
    return format < PLACED_SINCE_FORMAT
        ? source
        : (source & ~LOWER_HALF) | ((source ^ digest(target)) & LOWER_HALF & ~1L) | 2;
  }

  long ofSource(String target) {
    return digest(origin.identityOf(target)) | 1;
  }

  /** Whether an import is known to have stored it at this very path, from this origin. */
  boolean isOwn(Entry stored) {
    long tag = stored.getData().getImportSource();
    return tag == of(stored.getPath(), PLACED_SINCE_FORMAT)
        || (tag == ofSource(stored.getPath()) && stored.getMovedMillis() < stored.getSavedMillis());
  }

  /** Whether it is a copy of the origin's file for this path, wherever it was stored at first. */
  boolean isFromOrigin(Entry stored) {
    long tag = stored.getData().getImportSource();
    return tag != 0 && ((tag ^ ofSource(stored.getPath())) & ~LOWER_HALF) == 0;
  }

  private static long digest(String text) {
    UUID digest = UUID.nameUUIDFromBytes(text.getBytes(UTF_8));
    return digest.getMostSignificantBits() ^ digest.getLeastSignificantBits();
  }
}
