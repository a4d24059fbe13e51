package roost.scan.export;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Writes one phenotype's table as BGZF, sorted as tabix needs it, in bounded memory. */
public final class TableExport {
  /** One of the table's files. It may be opened twice. */
  public interface Part {
    InputStream open() throws IOException;
  }

  /** The rows written, and those left out by reason. */
  public record Tally(long rows, Map<String, Long> leftOut) {}

  private TableExport() {}

  /** Every row, as the scan wrote it. */
  public static Tally asScanned(List<Part> parts, OutputStream out) throws IOException {
    try (Rows rows = new Rows(parts)) {
      BgzfLines file = new BgzfLines(out, header(rows), row -> row);
      for (String row = rows.next(); row != null; row = rows.next()) {
        file.add(row);
      }
      return new Tally(file.finish(), Map.of());
    }
  }

  /** The rows that GWAS-SSF can hold, with its columns. */
  public static Tally asSsf(List<Part> parts, OutputStream out) throws IOException {
    try (Rows rows = new Rows(parts)) {
      SsfRows ssf = new SsfRows(header(rows));
      BgzfLines file = new BgzfLines(out, SsfRows.HEADER, ssf::convert);
      String row = rows.next();
      for (; row != null && !isOnXorY(row); row = rows.next()) {
        file.add(row);
      }
      row = mergeX(row, rows, file);
      for (; row != null; row = rows.next()) {
        if (!isOn("XY", row)) {
          file.add(row);
        }
      }
      long all = file.finish();
      long leftOut = ssf.leftOut().values().stream().mapToLong(count -> count).sum();
      return new Tally(all - leftOut, ssf.leftOut());
    }
  }

  /**
   * X and XY both become 23, but Y lies between them. So a second reader runs ahead to XY.
   *
   * @return the first row after X
   */
  private static @Nullable String mergeX(@Nullable String first, Rows rows, BgzfLines file)
      throws IOException {
    try (Rows ahead = rows.again()) {
      String xy = ahead.next();
      while (xy != null && !isOn("XY", xy)) {
        xy = ahead.next();
      }
      String x = first;
      while (true) {
        if (xy != null
            && isOn("XY", xy)
            && (x == null || !isOn("X", x) || position(xy) < position(x))) {
          file.add(xy);
          xy = ahead.next();
        } else if (x != null && isOn("X", x)) {
          file.add(x);
          x = rows.next();
        } else {
          return x;
        }
      }
    }
  }

  private static boolean isOnXorY(String row) {
    return isOn("X", row) || isOn("Y", row) || isOn("XY", row);
  }

  private static boolean isOn(String contig, String row) {
    return row.startsWith(contig) && row.startsWith("\t", contig.length());
  }

  private static long position(String row) {
    return Long.parseLong(row.split("\t", 3)[1]);
  }

  private static String header(Rows rows) throws IOException {
    String header = rows.next();
    if (header == null || !header.startsWith("#CHROM\tPOS\t")) {
      throw new IOException(
          "The first part does not start with a scan's header. Name a phenotype's output folder.");
    }
    return header;
  }
}
