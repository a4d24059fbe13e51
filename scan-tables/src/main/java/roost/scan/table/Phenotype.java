package roost.scan.table;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import roost.api.BadInputException;
import roost.scan.support.Indexes;
import roost.scan.table.TableOptions.ZeroOneTwo;

/** A phenotype that can be tested. No other phenotype plays a part in it. Immutable. */
public final class Phenotype {
  public enum Kind {
    LINEAR,
    CASE_CONTROL
  }

  /** A sound column in which there is nothing to test. */
  static final class Untestable extends Exception {
    private static final long serialVersionUID = 1;

    private Untestable(BadInputException reason) {
      super(reason.getMessage());
    }
  }

  /** So many values tell a measurement from a code. */
  private static final int MANY_VALUES = 4;

  private static final Set<Double> AMBIGUOUS = Set.of(0.0, 1.0, 2.0);

  private static final double[] NAN_OR_ZERO = {Double.NaN, 0};

  private final Column column;
  private final String name;
  private final Set<Double> codes;
  private final Values values;
  private final Kind kind;
  private final double caseCode;
  private final boolean zeroIsMissing;
  private final BitSet complete;
  private final BitSet usable;
  private final @Nullable Predictions predictions;
  private final int rank;
  private final List<String> notes = new ArrayList<>();
  private final List<String> droppedCovariates;

  /**
   * @param deciding the rows whose values say what kind it is
   */
  Phenotype(Column column, Covariates covariates, ZeroOneTwo zeroOneTwo, IntPredicate deciding)
      throws BadInputException, Untestable {
    column.check();
    this.column = column;
    name = column.name();
    values = column.values();
    codes = values.firstDistinct(MANY_VALUES, deciding);
    boolean ambiguous = codes.equals(AMBIGUOUS);
    if (ambiguous && zeroOneTwo == ZeroOneTwo.UNKNOWN) {
      throw error(
          column,
          "has exactly the values 0, 1 and 2. Give --linear if it is a score, or --binary if 1 is a control, 2 a case and 0 missing");
    }
    zeroIsMissing = ambiguous && zeroOneTwo == ZeroOneTwo.CASE_CONTROL;
    boolean caseControl = zeroIsMissing || areTwoCodes(codes);
    if (zeroOneTwo == (caseControl ? ZeroOneTwo.SCORE : ZeroOneTwo.CASE_CONTROL)) {
      notes.add(
          "Warning: --linear and --binary apply only to a phenotype with the values 0, 1 and 2");
    }
    if (!caseControl && !ambiguous && codes.size() < MANY_VALUES && values.size() > codes.size()) {
      notes.add(
          "Warning: its only values are %s, which are tested as measurements. Case/control takes 1 and 2, or 0 and 1, with NA for missing"
              .formatted(new TreeSet<>(codes)));
    }
    kind = caseControl ? Kind.CASE_CONTROL : Kind.LINEAR;
    caseCode = codes.contains(2.0) ? 2 : 1;
    usable = present();
    usable.and(covariates.complete());
    complete = usable;
    predictions = null;

    int[] rows = Indexes.of(usable);
    if (rows.length == 0) {
      throw new Untestable(error(column, "has no row with a value and every covariate"));
    }
    if (isConstantIn(rows)) {
      throw new Untestable(
          error(column, "has the same value in every usable row, so there is nothing to test"));
    }
    Adjustment adjustment = new Adjustment(covariates, rows);
    rank = adjustment.rank();
    droppedCovariates = adjustment.notes();
  }

  private Phenotype(
      Phenotype whole,
      Values values,
      int rank,
      List<String> droppedCovariates,
      @Nullable Predictions predictions) {
    column = whole.column;
    name = whole.name;
    codes = whole.codes;
    kind = whole.kind;
    caseCode = whole.caseCode;
    zeroIsMissing = whole.zeroIsMissing;
    complete = whole.complete;
    this.predictions = predictions;
    usable = predictions == null ? complete : both(complete, predictions.predicted());
    notes.addAll(whole.notes);
    this.values = values;
    this.rank = rank;
    this.droppedCovariates = droppedCovariates;
  }

  private boolean isConstantIn(int[] rows) {
    return Arrays.stream(rows).allMatch(row -> values.get(row) == values.get(rows[0]));
  }

  /** Why no variant could be tested among these rows, or why none should be. */
  Optional<String> whyUntestableAmong(BitSet tested, Covariates covariates, int minCases) {
    BitSet others = both(usable, tested);
    int[] rows = Indexes.of(others);
    BitSet caseRows = both(others, cases());
    others.andNot(caseRows);
    int cases = caseRows.cardinality();
    String cause;
    if (rows.length == 0) {
      cause = "has no value, or not every covariate, for any sample that has genotypes";
    } else if (kind == Kind.CASE_CONTROL && (cases == 0 || cases == rows.length)) {
      cause =
          "has no %s among its %d usable samples with genotypes"
              .formatted(cases == 0 ? "case" : "control", rows.length);
    } else if (isConstantIn(rows)) {
      cause = "has the same value in all %d usable samples with genotypes".formatted(rows.length);
    } else if (kind == Kind.CASE_CONTROL && Math.min(cases, rows.length - cases) < minCases) {
      cause =
          "has %d usable cases and %d controls, and --min-cases is %d"
              .formatted(cases, rows.length - cases, minCases);
    } else if (rows.length < rank + 2) {
      cause =
          "has too few usable samples with genotypes: %d, where its model needs %d"
              .formatted(rows.length, rank + 2);
    } else if (FullPrediction.holds(this, covariates, rows, caseRows, others)) {
      cause =
          "is fully predicted by the covariates"
              + (kind == Kind.LINEAR
                  ? ""
                  : ", with %d cases and %d controls".formatted(cases, rows.length - cases));
    } else {
      return Optional.empty();
    }
    return Optional.of(String.valueOf(error(column, cause).getMessage()));
  }

  /** The same, without the covariates that say nothing about its samples among these rows. */
  Phenotype adjustedAmong(BitSet tested, Covariates covariates) {
    int[] rows = usableAmong(tested);
    if (rows.length == 0 || rows.length == complete.cardinality()) {
      return this;
    }
    Adjustment adjustment = new Adjustment(covariates, rows);
    return new Phenotype(this, values, adjustment.rank(), adjustment.notes(), predictions);
  }

  /** A linear one as the normal quantiles of its ranks among these rows. Others have no value. */
  Phenotype rankNormalAmong(BitSet tested, ValueStore store) {
    if (kind != Kind.LINEAR) {
      return this;
    }
    int[] rows = usableAmong(tested);
    double[] quantiles = Distribution.rankNormal(values(rows));
    double[] all = new double[values.size()];
    Arrays.fill(all, Double.NaN);
    for (int i = 0; i < rows.length; i++) {
      all[rows[i]] = quantiles[i];
    }
    return new Phenotype(this, Values.of(store, all), rank, droppedCovariates, predictions);
  }

  /** The same, usable only where it has these predictions. */
  Phenotype with(Predictions given) {
    return new Phenotype(this, values, rank, droppedCovariates, given);
  }

  private int[] usableAmong(BitSet rows) {
    return Indexes.of(both(usable, rows));
  }

  private static BitSet both(BitSet first, BitSet second) {
    BitSet both = (BitSet) first.clone();
    both.and(second);
    return both;
  }

  /** A line for the summary, if a linear one is too far from normal among these rows. */
  public Optional<String> skewAmong(BitSet tested, boolean studentP) {
    return kind == Kind.LINEAR
        ? Distribution.note(values(usableAmong(tested)), !values.equals(column.values()), studentP)
        : Optional.empty();
  }

  /**
   * Whether it passes for a measurement only by its other rows, such as a spreadsheet's mean. Codes
   * that the whole column has keep their meaning, whichever of them these rows lack.
   */
  boolean isRecodedAmong(IntPredicate rows) {
    if (kind == Kind.CASE_CONTROL || codes.equals(AMBIGUOUS)) {
      return false;
    }
    Set<Double> own = values.firstDistinct(MANY_VALUES, rows);
    return own.size() > 1 && own.size() < MANY_VALUES && !own.equals(codes);
  }

  /** Whether it can be case/control if only these rows have genotypes. */
  public boolean isDiseaseAmong(IntPredicate rows) {
    if (!isRecodedAmong(rows)) {
      return kind == Kind.CASE_CONTROL;
    }
    Set<Double> own = values.firstDistinct(MANY_VALUES, rows);
    return areTwoCodes(own) || own.equals(AMBIGUOUS);
  }

  private static boolean areTwoCodes(Set<Double> values) {
    return values.equals(Set.of(0.0, 1.0)) || values.equals(Set.of(1.0, 2.0));
  }

  Column column() {
    return column;
  }

  private static BadInputException error(Column column, String cause) {
    return column.file().error("phenotype " + column.name() + " " + cause);
  }

  public String name() {
    return name;
  }

  public Kind kind() {
    return kind;
  }

  /** NaN if it is missing. A case is 1 and a control 0. */
  public double value(int row) {
    return coded(values.get(row));
  }

  private double coded(double value) {
    if (kind == Kind.LINEAR || Double.isNaN(value)) {
      return value;
    }
    return value == caseCode ? 1 : zeroIsMissing && value == 0 ? Double.NaN : 0;
  }

  /** A new array with the values of some rows. */
  public double[] values(int[] rows) {
    return coded(values.get(rows));
  }

  /** The same, with NaN where a row is not {@link #usable}. */
  public double[] usableValues(int[] rows) {
    long[] has = wordsOf(usable);
    if (kind == Kind.LINEAR) {
      double[] some = values.get(rows);
      for (int i = 0; i < some.length; i++) {
        some[i] += NAN_OR_ZERO[bit(has, rows[i])];
      }
      return some;
    }
    // Two sets of bits stay in the cache, in whichever order the rows come.
    long[] cases = wordsOf(cases());
    double[] some = new double[rows.length];
    for (int i = 0; i < some.length; i++) {
      some[i] = NAN_OR_ZERO[bit(has, rows[i])] + bit(cases, rows[i]);
    }
    return some;
  }

  private long[] wordsOf(BitSet rows) {
    return Arrays.copyOf(rows.toLongArray(), Math.ceilDiv(values.size(), Long.SIZE));
  }

  private static int bit(long[] words, int row) {
    return (int) (words[row >>> 6] >>> row) & 1;
  }

  private double[] coded(double[] all) {
    for (int i = 0; kind == Kind.CASE_CONTROL && i < all.length; i++) {
      all[i] = coded(all[i]);
    }
    return all;
  }

  /** The rows that have a value and every covariate. Not to be changed. */
  public BitSet complete() {
    return complete;
  }

  /** Those of --loco. */
  public @Nullable Predictions predictions() {
    return predictions;
  }

  /** The complete rows, but for any that lack its predictions. Not to be changed. */
  public BitSet usable() {
    return usable;
  }

  /** A new set of the rows that have a value. */
  public BitSet present() {
    BitSet present = column.values().present();
    if (zeroIsMissing) {
      present.andNot(values.equalTo(0));
    }
    return present;
  }

  /** A new set of the cases among the rows that have a value. Empty for a linear phenotype. */
  public BitSet cases() {
    return kind == Kind.LINEAR ? new BitSet() : values.equalTo(caseCode);
  }

  /** The intercept, and the covariate columns that are not dropped. */
  public int rank() {
    return rank;
  }

  /** Lines for the summary. */
  public List<String> notes() {
    return Stream.concat(notes.stream(), droppedCovariates.stream()).toList();
  }
}
