package roost.scan.genes;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import roost.scan.stats.Vectors;

/**
 * A row's weighted scores as sums of independent terms. Carriers who have the same variants make a
 * term together, so a row has about as many terms as it has columns and haplotypes, however many
 * its carriers are. Covariates only scale each column to its variance.
 */
final class DrawnScores {
  /** A draw, which adds a multiple of itself to each of some columns. */
  @SuppressWarnings("ArrayRecordComponent")
  record Term(Draws.Sum sum, int[] columns, double[] times) {}

  private record Entry(int place, double copies) {}

  /** Other groups draw anew for each of their columns. */
  private static final int MOST_SHARED = 512;

  /** A smaller dosage ties no columns together, and all such count as one size. */
  private static final double SLIGHT = 0.1;

  /**
   * The terms take their draws in turn. The groups' numbers follow the order of the table, so they
   * must not decide, and neither must the last digits of a sum.
   */
  private static final Comparator<Term> BY_CONTENT =
      Comparator.comparing(Term::columns, Arrays::compare)
          .thenComparing(Term::times, Arrays::compare)
          .thenComparingDouble(term -> (float) term.sum().variance());

  private final Gene gene;
  private final List<Sparse> columns;
  private final Draws draws;
  private final List<Term> terms = new ArrayList<>();

  /**
   * @param columns by group
   * @param variances those of the weighted scores in the null model
   * @param kept the least share of the draws' variance that each weighted score keeps, since the
   *     pools may be wider than the model knows
   */
  DrawnScores(Gene gene, List<Sparse> columns, double[] variances, double[] kept, Draws draws) {
    this.gene = gene;
    this.columns = columns;
    this.draws = draws;
    Map<Integer, List<Entry>> shared = new LinkedHashMap<>();
    sharedGroups().forEach(group -> shared.put(group, new ArrayList<>()));
    for (int column = 0; column < columns.size(); column++) {
      addOwnTerms(column, shared);
    }
    int own = terms.size();
    shared.forEach(
        (group, entries) ->
            addTerm(
                membersOf(group).toArray(),
                entries.stream().mapToInt(Entry::place).toArray(),
                entries.stream().mapToDouble(Entry::copies).toArray()));
    terms.subList(own, terms.size()).sort(BY_CONTENT);
    scaleTo(variances, kept);
  }

  List<Term> terms() {
    return terms;
  }

  int columns() {
    return columns.size();
  }

  private IntStream membersOf(int group) {
    return IntStream.range(gene.groupStart(group), gene.groupEnds()[group]);
  }

  /** Those that tie the columns together most, be it in the draws or with their own residuals. */
  private IntStream sharedGroups() {
    double[] squares = new double[gene.groupEnds().length];
    double[] largest = new double[squares.length];
    long[] hashes = new long[squares.length];
    for (int column = 0; column < columns.size(); column++) {
      for (Sparse.Cursor entry = columns.get(column).cursor(); entry.next(); ) {
        double square = entry.copies() < SLIGHT ? 0 : entry.copies() * entry.copies();
        hashes[entry.place] += CarrierGroups.mixed((long) column << Integer.SIZE | entry.units);
        squares[entry.place] += square;
        largest[entry.place] = Math.max(largest[entry.place], square);
      }
    }
    double[] ties = new double[squares.length];
    Arrays.setAll(
        ties,
        group ->
            squares[group] > largest[group]
                ? (squares[group] - largest[group]) * spreadOf(group)
                : 0);
    return IntStream.range(0, ties.length)
        .filter(group -> ties[group] > 0)
        .boxed()
        .sorted(
            Comparator.<Integer>comparingDouble(group -> (float) -ties[group])
                .thenComparingLong(group -> hashes[group]))
        .limit(MOST_SHARED)
        .mapToInt(group -> group);
  }

  private double spreadOf(int group) {
    double own = membersOf(group).mapToDouble(draws::residualOf).sum();
    return Math.max(own * own, membersOf(group).mapToDouble(draws::varianceOf).sum());
  }

  /** One for each size of genotype, in steps of √2. It notes the entries of the shared groups. */
  private void addOwnTerms(int column, Map<Integer, List<Entry>> shared) {
    SortedMap<Integer, IntStream.Builder> carriers = new TreeMap<>();
    Map<Integer, Double> squares = new TreeMap<>();
    for (Sparse.Cursor entry = columns.get(column).cursor(); entry.next(); ) {
      double copies = entry.copies();
      List<Entry> entries = copies < SLIGHT ? null : shared.get(entry.place);
      if (entries != null) {
        entries.add(new Entry(column, copies));
        continue;
      }
      int size = Math.getExponent(Math.max(copies * copies, SLIGHT * SLIGHT));
      membersOf(entry.place).forEach(carriers.computeIfAbsent(size, _ -> IntStream.builder()));
      squares.merge(size, copies * copies * membersOf(entry.place).count(), Double::sum);
    }
    carriers.forEach(
        (size, builder) -> {
          int[] members = builder.build().toArray();
          double copies = Math.sqrt(squares.getOrDefault(size, 0.0) / members.length);
          addTerm(members, new int[] {column}, new double[] {copies});
        });
  }

  private void addTerm(int[] carriers, int[] own, double[] copies) {
    Draws.Sum sum = draws.sumOf(carriers);
    if (sum.variance() > 0) {
      terms.add(new Term(sum, own, copies));
    }
  }

  private void scaleTo(double[] variances, double[] kept) {
    double[] drawn = new double[columns.size()];
    for (Term term : terms) {
      for (int i = 0; i < term.columns().length; i++) {
        drawn[term.columns()[i]] += term.sum().variance() * term.times()[i] * term.times()[i];
      }
    }
    double[] factors = new double[drawn.length];
    Arrays.setAll(factors, j -> Math.sqrt(Math.max(variances[j] / drawn[j], kept[j])));
    for (Term term : terms) {
      Arrays.setAll(term.times(), i -> term.times()[i] * factors[term.columns()[i]]);
    }
  }

  /** The sum of the squares of all covariances of the columns, as the draws have them. */
  double covarianceSquares() {
    List<List<Entry>> byColumn = new ArrayList<>();
    columns.forEach(_ -> byColumn.add(new ArrayList<>()));
    for (int place = 0; place < terms.size(); place++) {
      Term term = terms.get(place);
      for (int i = 0; i < term.columns().length; i++) {
        byColumn.get(term.columns()[i]).add(new Entry(place, term.times()[i]));
      }
    }
    double squares = 0;
    double[] line = new double[columns.size()];
    for (List<Entry> entries : byColumn) {
      Arrays.fill(line, 0);
      for (Entry entry : entries) {
        Term term = terms.get(entry.place());
        for (int i = 0; i < term.columns().length; i++) {
          line[term.columns()[i]] += term.sum().variance() * entry.copies() * term.times()[i];
        }
      }
      squares += Vectors.dot(line, line);
    }
    return squares;
  }
}
