package roost.scan.fit;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.BitSet;
import java.util.PrimitiveIterator;
import roost.api.Split;

/**
 * Gives the header and some lines of a model's predictions, and reads little else. It relies on
 * their lines being in order, and is quick because they are about equally long.
 */
final class LocoExcerpt extends InputStream {
  /** A search starts this share of a line before where it should begin. */
  private static final double MARGIN = 0.1;

  private final Split file;
  private final byte[] buffer = new byte[256 << 10];

  private final PrimitiveIterator.OfInt lines;
  private final long first;
  private InputStream current;

  LocoExcerpt(Split file, BitSet lines) throws IOException {
    this.file = file;
    this.lines = lines.stream().iterator();
    ByteArrayOutputStream header = new ByteArrayOutputStream();
    first = copyToNextLine(0, header);
    current = new ByteArrayInputStream(header.toByteArray());
  }

  @Override
  public int read() throws IOException {
    return unread().read();
  }

  @Override
  public int read(byte[] into, int offset, int length) throws IOException {
    return unread().read(into, offset, length);
  }

  private InputStream unread() throws IOException {
    if (current.available() == 0 && lines.hasNext()) {
      ByteArrayOutputStream line = new ByteArrayOutputStream();
      var _ = copyToNextLine(startOf(lines.nextInt()), line);
      current = new ByteArrayInputStream(line.toByteArray());
    }
    return current;
  }

  private long startOf(int line) throws IOException {
    double length = (double) (file.fileSize() - first) / ContigSums.LINES;
    long start = file.fileSize();
    for (double lines = line - 1 - MARGIN; start > first && numberAt(start) > line; lines--) {
      start = lines < 0 ? first : nextLine(first + (long) (lines * length));
    }
    while (numberAt(start) < line) {
      start = nextLine(start);
    }
    if (numberAt(start) != line) {
      throw Model.changed(file.path());
    }
    return start;
  }

  /** Above all if no line starts there. */
  private int numberAt(long start) throws IOException {
    int count = start < file.fileSize() ? file.read(start, buffer, 0, 2) : 0;
    String label = new String(buffer, 0, count, ISO_8859_1).strip();
    return label.matches("[0-9]+") ? Integer.parseInt(label) : Integer.MAX_VALUE;
  }

  private long nextLine(long from) throws IOException {
    return copyToNextLine(from, OutputStream.nullOutputStream());
  }

  /** Returns where that starts. */
  private long copyToNextLine(long from, OutputStream out) throws IOException {
    long at = from;
    for (boolean ended = false; !ended && at < file.fileSize(); ) {
      int count = file.read(at, buffer, 0, buffer.length);
      int taken = 0;
      while (!ended && taken < count) {
        ended = buffer[taken++] == '\n';
      }
      out.write(buffer, 0, taken);
      at += taken;
    }
    return at;
  }
}
