package roost.formats;

import java.io.IOException;
import roost.api.Bytes;
import roost.api.InputFormat;
import roost.api.Split;

/** Text files as job input. */
public final class TextInput {
  private TextInput() {}

  /**
   * Each line of plain, gzip, BGZF, bzip2, xz or zstd text, without its LF or CRLF. The kind of
   * file is told from its content. The last line needs no newline.
   */
  public static InputFormat<Bytes> lines() {
    return TextInput::readLines;
  }

  private static void readLines(Split split, InputFormat.Sink<Bytes> lines) throws IOException {
    try (LineChunks chunks = LineChunks.borrow()) {
      Bytes line = new Bytes();
      chunks.openAnyCompression(split);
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
    }
  }
}
