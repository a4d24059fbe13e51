package roost.scan.results;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import roost.scan.cells.Site;

/** Lays out several phenotypes' rows as one table, with the phenotype in a first column. */
public final class JointTable {
  private static final Pattern CONTROL = Pattern.compile("\\p{Cc}");
  private static final String REF = "\t" + Site.REF_COLUMN;
  private static final String INFO = "\t" + Site.INFO_COLUMN;
  private static final String NA = "\tNA";

  private final String columns;
  private final boolean hasInfo;
  private final boolean endsWithRef;

  /** Takes the headers of all tables whose rows it will get. */
  JointTable(List<String> headers) {
    // Case/control's columns are those of a linear phenotype, with Z for T, and some more within.
    List<String> bare = headers.stream().map(JointTable::bare).toList();
    String widest = Collections.max(bare, Comparator.comparingInt(JointTable::columns));
    boolean mixed = !bare.stream().allMatch(widest::equals);
    columns = mixed ? widest.replaceFirst("\t[TZ]_STAT\t", "\tT_OR_Z_STAT\t") : widest;
    hasInfo = headers.stream().anyMatch(header -> header.contains(INFO));
    endsWithRef = headers.stream().anyMatch(header -> header.endsWith(REF));
  }

  private static String bare(String header) {
    return header.replace(REF, "").replace(INFO, "");
  }

  public static void print(
      ScanResult result, List<String> phenotypes, Query query, OutputStream out)
      throws IOException {
    List<String> headers = headersOf(result, phenotypes);
    JointTable table = new JointTable(headers);
    List<UnaryOperator<String>> layouts =
        IntStream.range(0, headers.size())
            .mapToObj(i -> table.layoutOf(phenotypes.get(i), headers.get(i)))
            .toList();
    writeLine(table.header(), out);
    result.read(
        phenotypes, query, (phenotype, row) -> writeLine(layouts.get(phenotype).apply(row), out));
  }

  static List<String> headersOf(ScanResult result, List<String> phenotypes) throws IOException {
    List<String> headers = new ArrayList<>();
    InOrder<String> reading = new InOrder<>(headers::add);
    for (String phenotype : phenotypes) {
      reading.add(() -> result.header(phenotype));
    }
    reading.drain();
    return headers;
  }

  static void writeLine(String line, OutputStream out) throws IOException {
    out.write((line + "\n").getBytes(ISO_8859_1));
  }

  String header() {
    return "PHENO\t" + columns.substring(1) + (hasInfo ? INFO : "") + (endsWithRef ? REF : "");
  }

  /** Turns the rows of a phenotype's own table into lines of this one. */
  UnaryOperator<String> layoutOf(String phenotype, String header) {
    String start = firstCell(phenotype);
    boolean ownInfo = header.contains(INFO);
    boolean ownRef = header.endsWith(REF);
    String filler =
        NA.repeat(columns(columns) - columns(bare(header)) + (hasInfo && !ownInfo ? 1 : 0));
    String end = endsWithRef && !ownRef ? NA : "";
    return row -> {
      int at = ownRef ? row.lastIndexOf('\t') : row.length();
      at = ownInfo ? row.lastIndexOf('\t', at - 1) : at;
      return start + row.substring(0, at) + filler + row.substring(at) + end;
    };
  }

  /** A quoted name may hold a tab or a line break. */
  private static String firstCell(String phenotype) {
    return new String(CONTROL.matcher(phenotype).replaceAll(" ").getBytes(UTF_8), ISO_8859_1)
        + "\t";
  }

  private static int columns(String header) {
    return header.length() - header.replace("\t", "").length() + 1;
  }
}
