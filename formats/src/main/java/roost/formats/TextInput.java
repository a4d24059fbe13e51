package roost.formats;

import java.io.IOException;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import roost.api.Bytes;
import roost.api.InputFormat;
import roost.api.Split;

/** Text files as job input. */
public final class TextInput {
  /** Readers between files, so that a small file costs no buffers. */
  private static final Queue<LineChunks> IDLE = new ArrayBlockingQueue<>(16);

  private TextInput() {}

  /**
   * Each line of plain, gzip or BGZF text, without its LF or CRLF. The kind of file is told from
   * its content. The last line needs no newline.
   */
  public static InputFormat<Bytes> lines() {
    return TextInput::readLines;
  }

  private static void readLines(Split split, InputFormat.Sink<Bytes> lines) throws IOException {
    LineChunks idle = IDLE.poll();
    LineChunks chunks = idle == null ? new LineChunks() : idle;
    try {
      Bytes line = new Bytes();
      chunks.open(split);
      while (chunks.next()) {
        byte[] text = chunks.array();
        int start = chunks.start();
        while (start < chunks.end()) {
          int newline = ByteSearch.first(text, start, chunks.end(), '\n');
          int end = newline > start && text[newline - 1] == '\r' ? newline - 1 : newline;
          lines.accept(line.set(text, start, end - start));
          start = newline + 1;
        }
      }
    } finally {
      if (chunks.hasGrown() || !IDLE.offer(chunks)) {
        chunks.close();
      }
    }
  }
}
