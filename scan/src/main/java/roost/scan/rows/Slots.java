package roost.scan.rows;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import roost.api.TaskContext;
import roost.scan.added.Added;
import roost.scan.stats.Basis;
import roost.scan.stats.RawCovariates;
import roost.scan.sums.Design;
import roost.scan.sums.SampleLists;
import roost.scan.table.AddedCovariate;
import roost.scan.table.Covariates;
import roost.scan.table.Phenotype;
import roost.scan.table.Predictions;
import roost.scan.table.Table;

/**
 * Numbers the table's rows that are genotyped and have every covariate: by their level, and then as
 * the sample lists have them. No phenotype, and no order of files, plays a part.
 */
public final class Slots {
  private final Covariates covariates;
  private final Absorbed absorbed;
  private final BitSet chosen;
  private final int[] rows;
  private final char[] levels;
  private final SampleLists lists;

  public Slots(Table table, List<int[]> sampleLists) {
    covariates = table.covariates();
    chosen = new BitSet(table.rows());
    int[] met = rowsAsMet(sampleLists);
    absorbed = Absorbed.of(covariates, table.rows());
    int[] levelOfRow = absorbed.levelOfRow();
    rows =
        IntStream.range(0, met.length)
            .mapToLong(i -> (long) levelOfRow[met[i]] << Integer.SIZE | i)
            .sorted()
            .mapToInt(key -> met[(int) key])
            .toArray();
    levels = new char[rows.length];
    for (int slot = 1; slot < rows.length; slot++) {
      boolean same = levelOfRow[rows[slot]] == levelOfRow[rows[slot - 1]];
      levels[slot] = (char) (levels[slot - 1] + (same ? 0 : 1));
    }
    lists = new SampleLists(rows.length, slotsByColumn(sampleLists, table.rows()));
  }

  /** Chooses the rows. Long lists come first, so that a part of one doesn't break up its order. */
  private int[] rowsAsMet(List<int[]> sampleLists) {
    List<int[]> ordered = new ArrayList<>(sampleLists);
    ordered.sort(
        Comparator.<int[]>comparingInt(list -> -list.length).thenComparing(Arrays::compare));
    IntStream.Builder met = IntStream.builder();
    for (int[] list : ordered) {
      for (int row : list) {
        if (row != Table.NO_ROW && covariates.complete().get(row) && !chosen.get(row)) {
          chosen.set(row);
          met.add(row);
        }
      }
    }
    return met.build().toArray();
  }

  private List<int[]> slotsByColumn(List<int[]> sampleLists, int tableRows) {
    int[] slotOfRow = new int[tableRows];
    Arrays.fill(slotOfRow, rows.length);
    for (int slot = 0; slot < rows.length; slot++) {
      slotOfRow[rows[slot]] = slot;
    }
    return sampleLists.stream()
        .map(list -> Arrays.stream(list).map(r -> r == Table.NO_ROW ? rows.length : slotOfRow[r]))
        .map(IntStream::toArray)
        .toList();
  }

  /** The table's row for each slot. */
  public int[] rows() {
    return rows;
  }

  public SampleLists lists() {
    return lists;
  }

  /** The covariates' columns, but for the absorbed ones. */
  List<RawCovariates.Column> columns() {
    return IntStream.range(0, covariates.columns())
        .filter(column -> !absorbed.replaces(column))
        .<RawCovariates.Column>mapToObj(column -> slots -> covariates.column(column, rowsOf(slots)))
        .toList();
  }

  /** Where the design has the covariates that a phenotype's predictions name as added. */
  public Added addedFor(Phenotype phenotype) {
    Predictions predictions = phenotype.predictions();
    List<AddedCovariate> added = predictions == null ? List.of() : predictions.added();
    return new Added(
        placesOf(added.stream()), placesOf(added.stream().filter(AddedCovariate::isHeritable)));
  }

  private Added.Places placesOf(Stream<AddedCovariate> some) {
    List<String> names = some.map(AddedCovariate::name).toList();
    BitSet columns = new BitSet();
    boolean inLevels = false;
    for (int column = 0, own = 0; !names.isEmpty() && column < covariates.columns(); column++) {
      boolean isAdded = names.contains(covariates.covariateOf(column));
      if (absorbed.replaces(column)) {
        inLevels |= isAdded;
      } else {
        columns.set(own++, isAdded);
      }
    }
    return new Added.Places(columns, inLevels);
  }

  private int[] rowsOf(int[] slots) {
    int[] own = new int[slots.length];
    for (int i = 0; i < own.length; i++) {
      own[i] = rows[slots[i]];
    }
    return own;
  }

  public RawCovariates covariates(Budget budget, TaskContext context) {
    // One copy is always allowed, and is part of the job's reservation.
    long copies = Math.min(budget.design(), context.heap().free() / 4);
    return new RawCovariates(design(context::progress), lists, columns(), copies, budget.ranks());
  }

  /** The columns, made orthogonal over all slots. */
  Design design(Runnable progress) {
    int[] all = IntStream.range(0, rows.length).toArray();
    Basis basis = new Basis(levels);
    columns().parallelStream()
        .map(column -> column.of(all))
        .forEachOrdered(
            values -> {
              basis.add(values);
              progress.run();
            });
    return basis.design();
  }
}
