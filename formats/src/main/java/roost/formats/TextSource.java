package roost.formats;

import java.io.IOException;
import roost.api.Split;

/**
 * A split's text, followed by the rest of the file's. A split owns each line that follows a newline
 * in its own text, and the file's first split also owns the first line.
 */
interface TextSource {
  /** The least room that a read needs: one BGZF block. */
  int MIN_ROOM = 1 << 16;

  /** Reads text from one side of the split's end. Returns -1 at the end of the file. */
  int read(byte[] into, int offset, int room) throws IOException;

  /** Whether the next read will give text from after the split. */
  boolean pastSplit();

  /**
   * Becomes the source of the file's next split, less what was read past this one before the last
   * read. Returns false if it can't, and is then of no more use.
   */
  default boolean resume(Split next) throws IOException {
    return false;
  }
}
