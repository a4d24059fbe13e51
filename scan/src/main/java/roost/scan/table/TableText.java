package roost.scan.table;

import java.io.BufferedReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import roost.api.BadInputException;
import roost.scan.text.Names;

/** Splits the table's lines into cells, which are {@link Names raw} strings. */
final class TableText {
  private static final String BYTE_ORDER_MARK = Names.raw("\uFEFF");

  /** As a separator, stands for any run of spaces and tabs. */
  private static final char WHITE_SPACE = ' ';

  private final String path;
  private final BufferedReader lines;
  private final List<String> header;
  private final char separator;
  private int lineNumber;

  TableText(String path, BufferedReader lines) throws IOException {
    this.path = path;
    this.lines = lines;
    String first = nextLine();
    if (first == null) {
      throw error("it is empty. It needs a header that starts with IID, and a row for each sample");
    }
    separator = first.indexOf('\t') >= 0 ? '\t' : first.indexOf(',') >= 0 ? ',' : WHITE_SPACE;
    header = split(first.startsWith("#") ? first.substring(1) : first, separator);
    if (!header.isEmpty() && header.getFirst().startsWith("#")) {
      header.set(0, header.getFirst().substring(1));
    }
  }

  int idColumn() throws BadInputException {
    int column = header.indexOf("IID");
    if (column == 0 || (column == 1 && header.getFirst().equals("FID"))) {
      return column;
    }
    throw errorInLine(
        "the header must start with IID or FID IID, in UTF-8 and separated by tabs, commas or spaces, but it is '%s'"
            .formatted(Names.shown(String.join(" ", header))));
  }

  int column(String name) throws BadInputException {
    int firstValue = idColumn() + 1;
    List<String> names = header.subList(firstValue, header.size());
    int column = names.indexOf(Names.raw(name));
    if (column < 0) {
      List<String> shown = names.stream().limit(50).map(Names::shown).toList();
      throw error("it has no column %s. Choose from: %s".formatted(name, String.join(", ", shown)));
    }
    if (column != names.lastIndexOf(Names.raw(name))) {
      throw error("two columns are named %s. Rename one".formatted(name));
    }
    return firstValue + column;
  }

  /** The next row that is not blank, or null. */
  @Nullable List<String> nextRow() throws IOException {
    String line = nextLine();
    if (line == null) {
      return null;
    }
    List<String> cells = split(line, separator);
    if (cells.size() == header.size()) {
      return cells;
    }
    List<String> words = split(line, WHITE_SPACE);
    if (words.size() != header.size()) {
      throw errorInLine(
          "it has %d cells, but the header has %d. Write NA for a missing value"
              .formatted(cells.size(), header.size()));
    }
    return words;
  }

  private @Nullable String nextLine() throws IOException {
    for (String line = lines.readLine(); line != null; line = lines.readLine()) {
      boolean marked = ++lineNumber == 1 && line.startsWith(BYTE_ORDER_MARK);
      String text = marked ? line.substring(BYTE_ORDER_MARK.length()) : line;
      if (hasContent(text)) {
        return text;
      }
    }
    return null;
  }

  /** Spreadsheets save an empty row as its separators. */
  private static boolean hasContent(String line) {
    for (int at = 0; at < line.length(); at++) {
      if (" \t,\"".indexOf(line.charAt(at)) < 0) {
        return true;
      }
    }
    return false;
  }

  private static List<String> split(String text, char separator) {
    String line = separator == WHITE_SPACE ? text.replace('\t', ' ').trim() : text;
    List<String> cells = new ArrayList<>();
    int at = 0;
    while (at <= line.length()) {
      while (at < line.length() && line.charAt(at) == ' ') {
        at++;
      }
      int end = line.indexOf(separator, afterQuotes(line, at));
      end = end < 0 ? line.length() : end;
      cells.add(unquoted(line.substring(at, end).trim()));
      at = end + 1;
    }
    return cells;
  }

  /** Skips the quoted text that starts here, if any, since it may hold separators. */
  private static int afterQuotes(String line, int start) {
    int at = start;
    while (line.startsWith("\"", at)) {
      int close = line.indexOf('"', at + 1);
      if (close < 0) {
        break;
      }
      at = close + 1;
    }
    return at;
  }

  private static String unquoted(String cell) {
    boolean quoted = cell.length() >= 2 && cell.startsWith("\"") && cell.endsWith("\"");
    return quoted ? cell.substring(1, cell.length() - 1).replace("\"\"", "\"") : cell;
  }

  int lineNumber() {
    return lineNumber;
  }

  BadInputException error(String cause) {
    return new BadInputException("%s: %s.".formatted(path, cause));
  }

  BadInputException errorInLine(String cause) {
    return errorInLine(lineNumber, cause);
  }

  BadInputException errorInLine(int line, String cause) {
    return new BadInputException("%s, line %d: %s.".formatted(path, line, cause));
  }
}
