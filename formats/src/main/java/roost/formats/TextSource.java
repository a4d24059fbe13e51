package roost.formats;

import java.io.IOException;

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
}
