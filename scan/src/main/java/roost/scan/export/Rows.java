package roost.scan.export;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import roost.scan.export.TableExport.Part;
import roost.scan.text.ResultLines;

/** The lines of a table's parts, with a character for each byte so that any text stays as it is. */
final class Rows implements AutoCloseable {
  private List<Part> left;
  private @Nullable ResultLines lines;

  Rows(List<Part> parts) {
    left = parts;
  }

  /** Null after the last. */
  @Nullable String next() throws IOException {
    while (!left.isEmpty()) {
      if (lines == null) {
        lines = new ResultLines(left.getFirst().open(), ISO_8859_1);
      }
      String line = lines.next();
      if (line != null) {
        return line;
      }
      close();
      left = left.subList(1, left.size());
    }
    return null;
  }

  /** A second reader, from the start of the current part. */
  Rows again() {
    return new Rows(left);
  }

  @Override
  public void close() throws IOException {
    if (lines != null) {
      lines.close();
      lines = null;
    }
  }
}
