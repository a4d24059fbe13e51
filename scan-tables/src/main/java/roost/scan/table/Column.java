package roost.scan.table;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import roost.api.BadInputException;
import roost.scan.text.Decimals;

/**
 * A chosen column: all numbers or all levels, apart from missing cells. It keeps its first fault
 * for {@link #check}, so that one reading finds every bad column.
 */
final class Column {
  enum Role {
    PHENOTYPE,
    COVARIATE,
    CATEGORICAL
  }

  private static final double MISSING_CODE = -9;

  /** Beyond this, sums of squares could overflow. */
  private static final double LARGEST = 1e100;

  private final TableFile file;
  private final String name;
  private final int index;
  private final Role role;
  private final boolean missingCodeIsNumber;
  private final double[] missingCodes;
  private final boolean zeroIsMissing;

  /** Null if the user vouches for the numbers. */
  private final @Nullable SuspectCodes suspects;

  private final Values values;
  private final Grouping grouping;
  private final IdEcho idEcho;
  private final RowNumbers rowNumbers;
  private final Levels levels = new Levels();
  private final Map<String, Double> valuesByText = new HashMap<>();
  private @Nullable Example number;
  private @Nullable Example text;
  private @Nullable Example missingCode;
  private @Nullable Example nearMissingCode;
  private @Nullable BadInputException fault;
  private boolean checked;
  private int codedCells;

  /** A bit for each digit that has been a whole cell, and of which more tell nothing new. */
  private int plainDigits;

  Column(
      TableFile file,
      String name,
      int index,
      Header header,
      Role role,
      TableOptions options,
      ValueStore store) {
    this.index = index;
    idEcho = new IdEcho(index, header.idColumn());
    rowNumbers = new RowNumbers(index, header);
    values = new Values(store);
    grouping = new Grouping(index);
    this.file = file;
    this.name = name;
    this.role = role;
    MissingCodes codes = options.missingCodes();
    missingCodeIsNumber = codes.minusNineIsNumber() || codes.takesAsItIs(name);
    missingCodes = codes.of(name);
    zeroIsMissing =
        role == Role.PHENOTYPE && options.zeroOneTwo() == TableOptions.ZeroOneTwo.CASE_CONTROL;
    suspects = role == Role.CATEGORICAL || codes.takesAsItIs(name) ? null : new SuspectCodes();
  }

  /** Adds the block's rows. The slot is this column's place among the chosen ones. */
  void add(Block block, int slot) {
    idEcho.add(block);
    rowNumbers.add(block);
    if ((block.kinds(slot) & ~plainDigits) == 0 && role != Role.CATEGORICAL && fault == null) {
      block.copyTo(values, slot);
      return;
    }
    int codedBefore = codedCells;
    try {
      for (int row = 0; row < block.rows() && fault == null; row++) {
        double value = role == Role.CATEGORICAL ? Block.OTHER : block.number(row, slot);
        if (value == Block.OTHER) {
          value = ofText(block, row);
        } else if (!Double.isNaN(value)) {
          value = ofNumber(value, block, row);
          if (grouping.isPossible() && !Double.isNaN(value)) {
            grouping.add(value, block.form(row, index), block, row);
          }
        }
        values.add(value);
      }
    } catch (BadInputException e) {
      fault = e;
    }
    if (codedCells == codedBefore) {
      plainDigits |= block.kinds(slot) & ~Block.NO_DIGIT;
    }
  }

  private double ofNumber(double value, Block block, int row) throws BadInputException {
    if (suspects != null && value != MISSING_CODE) {
      suspects.add(value);
    }
    for (double code : missingCodes) {
      if (value == code) {
        codedCells++;
        return Double.NaN;
      }
    }
    if (Math.abs(value) > LARGEST) {
      throw badCell(block, row, "which is too large. Correct it, or write NA");
    }
    if (Math.abs(value - MISSING_CODE) <= 1 && !missingCodeIsNumber) {
      if (value == MISSING_CODE) {
        missingCode = first(missingCode, block, row);
        return Double.NaN;
      }
      nearMissingCode = first(nearMissingCode, block, row);
    }
    if (number == null) {
      number = first(null, block, row);
    }

    return value;
  }

  private double ofText(Block block, int row) throws BadInputException {
    String cell = block.text(row, index);
    Double known = valuesByText.get(cell);
    if (known != null) {
      return known;
    }
    String trimmed = Spelling.trimmed(cell);
    byte[] bytes = trimmed.getBytes(UTF_8);
    double value = Decimals.parse(bytes, 0, bytes.length);
    if (Double.isNaN(value)) {
      value = Spelling.isMissing(trimmed) ? Double.NaN : ofWord(trimmed, block, row);
    } else if (role == Role.CATEGORICAL) {
      // A code such as 1E234 names a level, however large a number it would be.
      if (Double.isNaN(ofNumber(Math.clamp(value, -LARGEST, LARGEST), block, row))) {
        return Double.NaN;
      }
      value = ofLevel(trimmed, block, row);
    } else {
      value = ofNumber(value, block, row);
      if (!Double.isNaN(value)) {
        grouping.add(value, Grouping.Form.of(bytes, 0, bytes.length), block, row);
      }
      return value;
    }
    valuesByText.put(cell, value);
    return value;
  }

  /** Refuses what would otherwise pass for a level, though it is none. */
  private double ofWord(String word, Block block, int row) throws BadInputException {
    if (Spelling.isInfinite(word)) {
      throw badCell(block, row, "which is infinite. Correct it, or write NA");
    }
    if (Spelling.isMarkOfNoValue(word)) {
      throw badCell(
          block, row, "which marks a failed formula or a missing value. Correct it, or write NA");
    }
    if (role != Role.CATEGORICAL && Spelling.isFormattedNumber(word)) {
      throw badCell(
          block,
          row,
          "which is not a plain number. Write numbers like -1234.5, without a decimal comma, thousands separator or unit"
              + (role == Role.COVARIATE ? ", or name the column in --categorical" : ""));
    }
    if (role == Role.PHENOTYPE) {
      throw file.error(
          block.line(row),
          "phenotype %s has the text '%s'. Use numbers like 1234.5, or 1 for a control and 2 for a case, with NA for missing"
              .formatted(name, Spelling.shown(word)));
    }
    text = first(text, block, row);
    return ofLevel(word, block, row);
  }

  private double ofLevel(String word, Block block, int row) throws BadInputException {
    int level = levels.numberOf(word);
    if (level > Covariates.MAX_COLUMNS) {
      throw file.error(
          block.line(row),
          "%s has over %d levels, such as '%s'. Leave it out, merge levels, or write it as numbers"
              .formatted(name, Covariates.MAX_COLUMNS, Spelling.shown(word)));
    }
    return level;
  }

  private Example first(@Nullable Example earlier, Block block, int row) {
    return earlier != null ? earlier : block.example(row, index);
  }

  private BadInputException badCell(Block block, int row, String cause) {
    return file.error(
        block.line(row),
        "%s is '%s', %s".formatted(name, Spelling.shown(block.text(row, index)), cause));
  }

  void check() throws BadInputException {
    if (!checked) {
      checkCells();
      refuseSuspectCodes();
      checked = true;
    }
  }

  private void refuseSuspectCodes() throws BadInputException {
    if (suspects == null || text != null) {
      return;
    }
    // A -9 that is still there is a number by the user's word.
    List<String> codes =
        suspects.among(values, zeroIsMissing).stream()
            .filter(code -> code != MISSING_CODE)
            .map(SuspectCodes::shown)
            .toList();
    if (!codes.isEmpty()) {
      throw file.error(
          "%s has %s, which beside its other values may mean missing. If so, give --missing-code %s. To take the values as they are, give --numbers %s"
              .formatted(
                  name,
                  String.join(" and ", codes),
                  String.join(",", codes.stream().map(code -> name + "=" + code).toList()),
                  missingCode == null ? name : "%s --missing-code %s=-9".formatted(name, name)));
    }
  }

  /** How many cells --missing-code made missing. */
  int codedCells() {
    return codedCells;
  }

  private void checkCells() throws BadInputException {
    if (fault != null) {
      throw fault;
    }
    if (isEmpty()) {
      throw file.error(
          "column %s has no value in any of the %d rows. Fill it in, or choose another"
              .formatted(name, values.size()));
    }
    if (text != null && number != null && role != Role.CATEGORICAL) {
      throw file.error(
          text.line(),
          "%s has the text '%s', but the number %s in line %d. Use numbers only (like 1234.5) with NA for missing, or name the column in --categorical"
              .formatted(name, text.cell(), number.cell(), number.line()));
    }
    String level = levels.twinWithFullStop().orElse(null);
    if (level != null) {
      throw file.error(
          "%s has the level '%s' both with and without its full stop. Spell them alike, or rename one"
              .formatted(name, level));
    }
    if (missingCode != null && nearMissingCode != null) {
      throw file.error(
          missingCode.line(),
          "%s has -9, which may mean missing or be a value like the %s in line %d. Write NA for missing, or give --no-input-missing-phenotype if -9 is a value"
              .formatted(name, nearMissingCode.cell(), nearMissingCode.line()));
    }
    if (grouping.sign().orElse(null) instanceof Example(String whole, long wholeLine)) {
      Example pointed = grouping.doubtful().orElseThrow();
      throw file.error(
          pointed.line(),
          "%s is '%s', and its points seem to separate thousands: each has three digits after it, and line %d has %s with none. Save the table without thousands separators, or write %s.000 if they are decimal points"
              .formatted(name, pointed.cell(), wholeLine, whole, whole));
    }
  }

  /** Such as "WEIGHT (3.450)", if nothing in the column shows that its points are decimal. */
  Optional<String> doubt() {
    return grouping.doubtful().map(example -> "%s (%s)".formatted(name, example.cell()));
  }

  boolean isEmpty() {
    return fault == null && text == null && number == null;
  }

  boolean repeatsIds() {
    return idEcho.isFound();
  }

  boolean numbersRows() {
    return rowNumbers.areCertain();
  }

  boolean mayNumberRows() {
    return rowNumbers.arePossible();
  }

  /** A row's level, or its number. A whole one has no point. */
  String cell(int row) {
    double value = values.get(row);
    if (value != (long) value) {
      return Double.toString(value);
    }
    return levels().isEmpty() ? Long.toString((long) value) : levels().get((int) value);
  }

  TableFile file() {
    return file;
  }

  int index() {
    return index;
  }

  String name() {
    return name;
  }

  /** Empty for a column of numbers. */
  List<String> levels() {
    return levels.names();
  }

  List<String> levelKeys() {
    return levels.keys();
  }

  /** Each row's number, or the number of its level. */
  Values values() {
    return values;
  }
}
