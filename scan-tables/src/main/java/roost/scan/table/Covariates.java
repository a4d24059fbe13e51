package roost.scan.table;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import roost.api.BadInputException;

/**
 * The covariates by row of the table, as columns of numbers without an intercept. A categorical one
 * gives an indicator for each level but its first. Immutable.
 */
public final class Covariates {
  static final int MAX_COLUMNS = 1000;

  private static final int NO_LEVEL = -1;

  /**
   * A covariate as the user named it.
   *
   * @param levels empty for a number
   */
  record Covariate(
      String name, List<String> levels, List<String> keys, Values values, int firstColumn) {
    int[] levelsOf(int[] rows) {
      return Arrays.stream(values.get(rows))
          .mapToInt(level -> Double.isNaN(level) ? NO_LEVEL : (int) level)
          .toArray();
    }
  }

  /** A categorical covariate. Its indicators are the levels() - 1 columns from firstColumn(). */
  public final class Factor {
    private final Covariate covariate;

    private Factor(Covariate covariate) {
      this.covariate = covariate;
    }

    public int levels() {
      return covariate.levels().size();
    }

    public int firstColumn() {
      return covariate.firstColumn();
    }

    /** A new array with every row's level, -1 where it is missing. */
    public int[] levelOfRow() {
      return covariate.levelsOf(IntStream.range(0, rows).toArray());
    }
  }

  /**
   * Names a column in any table.
   *
   * @param level the same for all its spellings, and empty for a number
   */
  public record Name(String covariate, String level) {}

  private record Term(Covariate covariate, int level) {}

  private final int rows;
  private final List<Covariate> named = new ArrayList<>();
  private final List<Term> terms = new ArrayList<>();
  private final BitSet complete = new BitSet();

  /**
   * Takes checked columns.
   *
   * @param byTableRow gives a column's values in the order of the table's rows
   */
  Covariates(List<Column> columns, int rows, UnaryOperator<Values> byTableRow)
      throws BadInputException {
    this.rows = rows;
    complete.set(0, rows);
    for (Column column : columns) {
      Values values = byTableRow.apply(column.values());
      complete.and(values.present());
      add(new Covariate(column.name(), column.levels(), column.levelKeys(), values, terms.size()));
      if (terms.size() > MAX_COLUMNS) {
        throw column
            .file()
            .error(
                "%s brings the covariates and their levels to over %d. Leave it out, or merge levels"
                    .formatted(column.name(), MAX_COLUMNS));
      }
    }
  }

  private Covariates(Covariates table, Map<String, double[]> more, ValueStore store) {
    rows = table.rows;
    table.named.forEach(this::add);
    complete.or(table.complete);
    more.forEach(
        (name, all) -> {
          Values values = Values.of(store, all);
          complete.and(values.present());
          add(new Covariate(name, List.of(), List.of(), values, terms.size()));
        });
  }

  /** These, and then some columns of numbers, by their names. */
  Covariates plus(Map<String, double[]> more, ValueStore store) {
    return more.isEmpty() ? this : new Covariates(this, more, store);
  }

  private void add(Covariate covariate) {
    named.add(covariate);
    if (covariate.levels().isEmpty()) {
      terms.add(new Term(covariate, NO_LEVEL));
    }
    for (int level = 1; level < covariate.levels().size(); level++) {
      terms.add(new Term(covariate, level));
    }
  }

  public int columns() {
    return terms.size();
  }

  /** Such as AGE, or SITE=north. */
  public String name(int column) {
    Term term = terms.get(column);
    Covariate covariate = term.covariate();
    return covariate.name()
        + (term.level() == NO_LEVEL ? "" : "=" + covariate.levels().get(term.level()));
  }

  /** A new array with every row's value, NaN where it is missing. */
  public double[] column(int column) {
    return column(column, IntStream.range(0, rows).toArray());
  }

  /** A new array with the values of some rows. */
  public double[] column(int column, int[] chosenRows) {
    return column(terms.get(column), chosenRows);
  }

  public Name nameOf(int column) {
    Term term = terms.get(column);
    Covariate covariate = term.covariate();
    return new Name(
        covariate.name(), term.level() == NO_LEVEL ? "" : covariate.keys().get(term.level()));
  }

  /** The same for a column of another table. Nobody has a level that this one lacks. */
  public double[] column(Name name, int[] chosenRows) throws BadInputException {
    boolean isNumber = name.level().isEmpty();
    for (Covariate covariate : named) {
      if (covariate.name().equals(name.covariate()) && covariate.keys().isEmpty() == isNumber) {
        int level = covariate.keys().indexOf(name.level());
        return level < 0 && !isNumber
            ? new double[chosenRows.length]
            : column(new Term(covariate, isNumber ? NO_LEVEL : level), chosenRows);
      }
    }
    throw new BadInputException(
        "The model has covariate %s as %s, and this scan does not. Give --categorical as the fit had it."
            .formatted(name.covariate(), isNumber ? "a number" : "levels"));
  }

  /** How many of some rows each level of a categorical covariate has, if any. */
  public Map<Name, Long> sizesOfLevels(String name, int[] chosenRows) {
    Covariate covariate = named.get(names().indexOf(name));
    return Arrays.stream(covariate.levelsOf(chosenRows))
        .filter(level -> level != NO_LEVEL)
        .mapToObj(covariate.keys()::get)
        .collect(groupingBy(level -> new Name(name, level), counting()));
  }

  private static double[] column(Term term, int[] chosenRows) {
    double[] result = term.covariate().values().get(chosenRows);
    if (term.level() != NO_LEVEL) {
      Arrays.setAll(
          result, i -> Double.isNaN(result[i]) ? Double.NaN : result[i] == term.level() ? 1 : 0);
    }
    return result;
  }

  /** The rows that have every covariate. Not to be changed. */
  public BitSet complete() {
    return complete;
  }

  /** The categorical covariate with the most levels, for a caller that would not expand it. */
  public @Nullable Factor largestFactor() {
    Covariate largest = withMostLevels();
    return largest == null ? null : new Factor(largest);
  }

  @Nullable Covariate withMostLevels() {
    return named.stream()
        .filter(covariate -> !covariate.levels().isEmpty())
        .max(Comparator.comparingInt(covariate -> covariate.levels().size()))
        .orElse(null);
  }

  /** As the tables head them. */
  public List<String> names() {
    return named.stream().map(Covariate::name).toList();
  }

  int rows() {
    return rows;
  }

  List<Covariate> named() {
    return named;
  }

  public String covariateOf(int column) {
    return terms.get(column).covariate().name();
  }

  /** A line for each categorical covariate, and one for each of its levels. */
  List<String> describeLevels() {
    List<String> lines = new ArrayList<>();
    for (Covariate covariate : named) {
      if (covariate.levels().isEmpty()) {
        continue;
      }
      int[] counts = new int[covariate.levels().size()];
      for (double level : covariate.values().toArray()) {
        if (!Double.isNaN(level)) {
          counts[(int) level]++;
        }
      }
      lines.add(
          "Covariate %s has %d levels, with these rows in the table:"
              .formatted(covariate.name(), counts.length));
      for (int level = 0; level < counts.length; level++) {
        lines.add("  %s: %d".formatted(covariate.levels().get(level), counts[level]));
      }
    }
    return lines;
  }
}
