package roost.scan.tails;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.DoubleSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import roost.scan.stats.LinearRow;
import roost.scan.stats.PValues;
import roost.scan.sums.Carriers;
import roost.scan.support.DoubleStore;
import roost.scan.tails.Cells.Cell;

/**
 * A row's P among the samples where its carriers gather, whose residuals may be unlike any
 * stratum's. Few carriers draw from the pools of their {@link Cells}. Many have their {@link
 * OwnSpread}. Not thread-safe.
 */
final class GatheredTest {
  /**
   * A trait that passes for normal keeps its rows, unless chance explains neither a cell's spread,
   * nor that together with the carriers' gathering there. These are logarithms.
   */
  private static final double WIDE = StrictMath.log(0.02);

  private static final double WIDE_AND_GATHERED = StrictMath.log(1e-6);

  /** The same for levels. Chance seldom cuts those, unlike a measurement's many small ranges. */
  private static final double WIDE_AND_IN_LEVELS = StrictMath.log(1e-4);

  /** If g varies so many times as much as g̃, it doesn't show who has a say in the score. */
  private static final double EXPLAINED = 1.25;

  /** With this Σg̃², a genotype varies among so many that their spread would show in the strata. */
  private static final double WIDESPREAD = 16 * Cells.MOST_CARRIERS;

  /** So few carriers may not show their group, unless those with like wild values are added. */
  private static final int FEW = 16;

  private final DoubleStore.Buffer buffer = new DoubleStore.Buffer();
  private final CarrierList carriers = new CarrierList();
  private final CarrierPowers powers = new CarrierPowers();
  private final Weights weights = new Weights();

  private final SharedCells shared = new SharedCells();
  private final BinGrades byBin = new BinGrades();
  private byte[] cellOfSlot = {};

  private Grades.@Nullable BySlot fetched;

  void startBlock(long bytes) {
    shared.startBlock(bytes);
  }

  /** Comes before another phenotype's rows. */
  void forget() {
    fetched = null;
    byBin.clear();
  }

  /**
   * The natural logarithm of P, or Student's, which it takes, if nothing speaks against that.
   *
   * @param drawn the one from the strata
   * @param byStrata the score's variance as those have it, over that of least squares
   */
  double logP(Shape shape, LinearRow row, double student, double drawn, DoubleSupplier byStrata) {
    if (shape.isNormal() && row.sums().squares() > WIDESPREAD) {
      return student;
    }
    if (fetched == null) {
      fetched = shape.grades.bySlot(buffer);
      carriers.take(fetched, shape.grades.features().slots);
      powers.take(shape.grades.values, fetched, shape.grades.features().slots);
    }
    Carriers genotypes = row.ofVariant();
    if (genotypes != null
        && row.sums().squares() <= Cells.MOST_CARRIERS
        && Cells.isOfEveryone(shape.grades)) {
      SharedCells.Variant variant = shared.take(genotypes, shape.grades.features());
      try {
        int[] own = variant.leadingWith(fetched);
        Cells cells = variant.cellsFor(own);
        if (cells != null) {
          return ofFew(own, cells.found(), shape, fetched, row, student);
        }
      } finally {
        shared.keep(genotypes, variant);
      }
    }
    Powers sums = powers.of(row::addCarriers);
    int[] leading = carriers.leading(row::addCarriers, sums, Cells.MOST_CARRIERS);
    if (leading.length > Cells.MOST_CARRIERS) {
      Row many = rowOf(shape, fetched, row, student);
      OwnSpread.Ratio ratio =
          many.ownSpread(many.grades.equals(shape.grades) ? sums : many.powers()).ratio();
      double own = ratio.times() > 1 ? widened(student, ratio.times()) : student;
      if (ratio.isClear(byStrata)) {
        return own;
      }
      if (shape.isNormal() || own - Math.max(student, drawn) <= TailTest.allowed(student)) {
        return student;
      }
      // Chance may have given the carriers their wild values, unless they gather among those.
      int[] all = carriers.leading(row::addCarriers, sums, Integer.MAX_VALUE);
      List<Cell> cells = Cells.of(all, shape.grades, fetched);
      return cells.size() == 1 ? student : Math.min(own, many.among(cells, student));
    }
    return ofFew(leading, Cells.of(leading, shape.grades, fetched), shape, fetched, row, student);
  }

  private double ofFew(
      int[] leading,
      List<Cell> cells,
      Shape shape,
      Grades.BySlot bySlot,
      LinearRow row,
      double student) {
    double logP = among(cells, shape, bySlot, row, student);
    if (leading.length <= FEW && !shape.isNormal()) {
      for (int[] withPeers : shape.grades.withPeers(leading, bySlot)) {
        List<Cell> ofPeers = Cells.ofPeers(leading, withPeers, shape.grades, bySlot);
        logP = Math.max(logP, among(ofPeers, shape, bySlot, row, student));
      }
    }
    return logP;
  }

  private static double widened(double student, double ratio) {
    return Spread.logChance(PValues.normalDeviate(student / PValues.LN_10) / Math.sqrt(ratio));
  }

  private double among(
      List<Cell> cells, Shape shape, Grades.BySlot bySlot, LinearRow row, double student) {
    return cells.size() == 1 ? student : rowOf(shape, bySlot, row, student).among(cells, student);
  }

  /** A fit on the row's own samples may leave other residuals than the phenotype's did. */
  private Row rowOf(Shape shape, Grades.BySlot bySlot, LinearRow row, double student) {
    Row quick = new Row(shape.grades, bySlot, shape.isNormal(), row);
    if (TailTest.mayBeCounted(-student, TailTest.mismatch(row.sums(), quick.variance()))) {
      return quick;
    }
    LinearRow.Samples samples = row.samples();
    Grades own =
        Grades.of(
            samples.slots(),
            samples.residuals(),
            Math.sqrt(row.sums().variance()),
            shape.grades.features().slots,
            shape.grades::features);
    return new Row(own, own.bySlot(buffer), Normality.holds(samples.residuals()), row);
  }

  private final class Row {
    private final boolean isNormal;
    private final Grades grades;
    private final Grades.BySlot bySlot;
    private final LinearRow row;

    /** Null if so few lack a call that they may stay in the pools. */
    private final @Nullable BitSet called;

    /** How many of its samples have each grade. */
    private final int[] totals;

    Row(Grades grades, Grades.BySlot bySlot, boolean isNormal, LinearRow row) {
      this.grades = grades;
      this.bySlot = bySlot;
      this.isNormal = isNormal;
      this.row = row;
      called = CopyCounts.lacksFew(grades.samples, row.sums().samples()) ? null : row.calledSlots();
      totals = called == null ? grades.totals : countOf(called);
    }

    private int[] countOf(BitSet slots) {
      int[] counts = new int[Grades.COUNT];
      long[] words = slots.toLongArray();
      for (int word = 0; word < words.length; word++) {
        for (long left = words[word]; left != 0; left &= left - 1) {
          counts[bySlot.of(word * Long.SIZE + Long.numberOfTrailingZeros(left))]++;
        }
      }
      counts[Grades.NONE] = 0;
      return counts;
    }

    private int[] countOf(Cell cell) {
      if (cell.path().size() == 1 && called == null && bySlot.equals(fetched)) {
        return byBin.countOf(cell.path().getFirst(), grades.features(), bySlot);
      }
      int[] counts = new int[Grades.COUNT];
      for (int slot : cell.members()) {
        counts[bySlot.of(slot)] += called == null || called.get(slot) ? 1 : 0;
      }
      counts[Grades.NONE] = 0;
      return counts;
    }

    /** As the row's sums count it. */
    double variance() {
      int samples = row.sums().samples();
      return grades.moment(totals, grades.moment(totals, 0, 1), 2)
          * samples
          / (samples - row.sums().rank());
    }

    private double residualOf(int carrier) {
      return grades.values[bySlot.of(carriers.slots[carrier])];
    }

    Powers powers() {
      CarrierPowers own = new CarrierPowers();
      own.take(grades.values, bySlot, grades.features().slots);
      return own.of(row::addCarriers);
    }

    OwnSpread ownSpread(Powers sums) {
      double mean = grades.moment(totals, 0, 1);
      OwnSpread.Everyone everyone =
          new OwnSpread.Everyone(
              row.sums().samples(),
              mean,
              grades.moment(totals, mean, 2),
              grades.moment(totals, mean, 4));
      OwnSpread quick = new OwnSpread(everyone, sums);
      return quick.squares <= EXPLAINED * row.sums().squares()
          ? quick
          : OwnSpread.of(row.samples());
    }

    /** The score is that of g and r less their means in each cell. */
    double among(List<Cell> cells, double student) {
      int[][] counts = countsOf(cells);
      int[] sizes = Arrays.stream(counts).mapToInt(own -> Arrays.stream(own).sum()).toArray();
      double[] means = Arrays.stream(counts).mapToDouble(own -> grades.moment(own, 0, 1)).toArray();
      double[] variances = new double[counts.length];
      Arrays.setAll(
          variances,
          i -> grades.moment(counts[i], means[i], 2) * sizes[i] / Math.max(1, sizes[i] - 1));
      if (isNormal
          && IntStream.range(0, sizes.length)
              .noneMatch(i -> isWide(cells.get(i), variances[i], sizes[i]))) {
        return student;
      }
      carriers.listAll(row::addCarriers);
      double score = centre(cells, sizes, means);
      double misplaced = weights.squares() / row.sums().squares() - 1;
      if (!TailTest.mayBeCounted(-student, misplaced)) {
        LinearRow.Samples samples = row.samples();
        byte[] cellOf = cellsOf(samples.slots(), cells);
        return DrawnScore.logTails(
            row.sums(), samples, slot -> cellOf[slot], sizes.length, student);
      }
      double variance = weights.size() == 0 ? 0 : weights.meanOf(variances);
      double deviate = variance > 0 ? score / Math.sqrt(variance * weights.squares()) : 0;
      return Math.abs(deviate) < 1
          ? Spread.logChance(deviate)
          : DrawnScore.logTails(
              weights,
              Pools.centred(grades.values, counts, means, Math.sqrt(variance)),
              score,
              student);
    }

    /** The first cell has all who are in no other. */
    private int[][] countsOf(List<Cell> cells) {
      int[][] counts = new int[cells.size()][];
      counts[0] = totals.clone();
      for (int i = 1; i < counts.length; i++) {
        counts[i] = cells.get(i).count(this::countOf);
        for (int grade = 0; grade < Grades.COUNT; grade++) {
          counts[0][grade] -= counts[i][grade];
        }
      }
      return counts;
    }

    private boolean isWide(Cell cell, double variance, int size) {
      double ratio = variance / row.sums().variance();
      if (cell.carriers().length == 0 || !(ratio > 1)) {
        return false;
      }
      double logChance = Spread.logChance(Spread.deviate(ratio, size - 1));
      List<Feature> features = grades.features().all;
      boolean ofLevels =
          cell.path().stream().noneMatch(side -> features.get(side.feature()).ordered);
      return logChance < WIDE
          && logChance + cell.logChance() < (ofLevels ? WIDE_AND_IN_LEVELS : WIDE_AND_GATHERED);
    }

    /** By slot, but only for these. It is valid until the next. */
    private byte[] cellsOf(int[] slots, List<Cell> cells) {
      if (cellOfSlot.length < grades.features().slots) {
        cellOfSlot = new byte[grades.features().slots];
      }
      mark(slots, 0);
      for (int i = 1; i < cells.size(); i++) {
        mark(cells.get(i).among(slots), i);
      }
      return cellOfSlot;
    }

    private void mark(int[] slots, int cell) {
      for (int slot : slots) {
        cellOfSlot[slot] = (byte) cell;
      }
    }

    /** Sets the weights, and returns the score. */
    private double centre(List<Cell> cells, int[] sizes, double[] means) {
      double[] copies = new double[sizes.length];
      int[] others = sizes.clone();
      byte[] cellOf = cellsOf(Arrays.copyOf(carriers.slots, carriers.size), cells);
      for (int i = 0; i < carriers.size; i++) {
        int cell = cellOf[carriers.slots[i]];
        copies[cell] += carriers.copies[i] / (double) sizes[cell];
        others[cell]--;
      }
      weights.clear();
      for (int cell = 0; cell < sizes.length; cell++) {
        weights.add(cell, -copies[cell], others[cell], others[cell] * copies[cell] * copies[cell]);
      }
      double score = 0;
      for (int i = 0; i < carriers.size; i++) {
        int cell = cellOf[carriers.slots[i]];
        double weight = carriers.copies[i] - copies[cell];
        weights.add(cell, weight, 1, weight * weight);
        score += carriers.copies[i] * (residualOf(i) - means[cell]);
      }
      return score;
    }
  }
}
