package roost.scan.table;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import roost.api.BadInputException;
import roost.scan.text.Decimals;
import roost.scan.text.Names;

/** A chosen column of the table: all numbers or all text, apart from missing cells. */
final class Column {
  private static final Pattern MISSING = Pattern.compile("(?i)|\\.|na|nan|none");
  private static final Pattern INFINITE = Pattern.compile("(?i)[-+]?inf(inity)?");
  private static final Pattern WITH_COMMA = Pattern.compile("[-+]?[\\d.]*\\d,\\d[\\d.,]*");
  private static final double MISSING_CODE = -9;

  /** Beyond this, sums of squares could overflow. */
  private static final double LARGEST = 1e100;

  /** The first cell of some kind, for messages. */
  private record Example(String cell, int line) {}

  private final String name;
  private final TableText table;
  private final int index;
  private final boolean missingCodeIsNumber;
  private final Map<String, Integer> levels = new HashMap<>();
  private double[] values = new double[1024];
  private int rows;
  private @Nullable Example number;
  private @Nullable Example text;
  private @Nullable Example missingCode;
  private @Nullable Example nearMissingCode;

  Column(String name, TableText table, boolean missingCodeIsNumber) throws BadInputException {
    this.name = name;
    this.table = table;
    this.index = table.column(name);
    this.missingCodeIsNumber = missingCodeIsNumber;
  }

  void add(List<String> row) throws BadInputException {
    if (rows == values.length) {
      values = Arrays.copyOf(values, 2 * rows);
    }
    values[rows++] = parse(row.get(index));
  }

  private double parse(String cell) throws BadInputException {
    double value = Decimals.parse(cell.getBytes(ISO_8859_1), 0, cell.length());
    if (Double.isNaN(value)) {
      return parseText(cell);
    }
    if (Math.abs(value) > LARGEST) {
      throw notFinite(cell);
    }
    if (value == MISSING_CODE && !missingCodeIsNumber) {
      missingCode = first(missingCode, cell);
      return Double.NaN;
    }
    if (Math.abs(value - MISSING_CODE) <= 1) {
      nearMissingCode = first(nearMissingCode, cell);
    }
    number = first(number, cell);
    return value;
  }

  private double parseText(String cell) throws BadInputException {
    Integer level = levels.get(cell);
    if (level != null) {
      return level;
    }
    if (MISSING.matcher(cell).matches()) {
      return Double.NaN;
    }
    if (INFINITE.matcher(cell).matches()) {
      throw notFinite(cell);
    }
    if (WITH_COMMA.matcher(cell).matches()) {
      // A column of such numbers would otherwise pass for text, with a level for each value.
      throw table.errorInLine(
          "%s is '%s'. Write numbers without commas, like 1234.5"
              .formatted(name, Names.shown(cell)));
    }
    text = first(text, cell);
    levels.put(cell, levels.size());
    return levels.size() - 1;
  }

  private Example first(@Nullable Example earlier, String cell) {
    return earlier != null ? earlier : new Example(Names.shown(cell), table.lineNumber());
  }

  private BadInputException notFinite(String cell) {
    return table.errorInLine(
        "%s is '%s', which is infinite or too large. Correct it, or write NA"
            .formatted(name, Names.shown(cell)));
  }

  /** Makes the checks that need the whole column. */
  void check() throws BadInputException {
    if (text == null && number == null) {
      throw table.error(
          "column %s has no value in any of the %d rows. Fill it in, or choose another"
              .formatted(name, rows));
    }
    if (text != null && number != null) {
      throw table.errorInLine(
          text.line(),
          "%s has the text '%s', but the number %s in line %d. Use numbers only (like 1234.5) or text only, with NA for missing"
              .formatted(name, text.cell(), number.cell(), number.line()));
    }
    if (missingCode != null && nearMissingCode != null) {
      throw table.errorInLine(
          missingCode.line(),
          "%s has -9, which may mean missing or be a value like the %s in line %d. Write NA for missing, or give --no-input-missing-phenotype if -9 is a value"
              .formatted(name, nearMissingCode.cell(), nearMissingCode.line()));
    }
  }

  void checkIsPhenotype() throws BadInputException {
    if (text != null) {
      throw table.errorInLine(
          text.line(),
          "phenotype %s has the text '%s'. Use numbers (like 1234.5): 1 for a control and 2 for a case"
              .formatted(name, text.cell()));
    }
  }

  String name() {
    return name;
  }

  boolean isText() {
    return text != null;
  }

  /** A row's number, or the number of its level of text; NaN if it is missing. */
  double value(int row) {
    return values[row];
  }

  /** The values of some rows. */
  double[] values(int[] chosen) {
    double[] result = new double[chosen.length];
    for (int i = 0; i < chosen.length; i++) {
      result[i] = values[chosen[i]];
    }
    return result;
  }
}
