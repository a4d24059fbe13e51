package roost.scan.genes;

import static java.util.Objects.requireNonNull;

import java.util.BitSet;
import java.util.function.IntToDoubleFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import roost.scan.stats.LinearRow;
import roost.scan.stats.PValues;
import roost.scan.stats.Result;
import roost.scan.stats.Result.Outcome;
import roost.scan.tails.Shape;
import roost.scan.tails.TailTest;

/**
 * Tests a set's columns against a linear phenotype, as the scan tests variants. Not thread-safe.
 */
final class LinearColumns {
  /**
   * What least squares found for a column.
   *
   * @param variance V, in residual variances
   * @param copySquares Σg²
   * @param ofCalled how many times V the spread of its called samples makes it
   * @param squares Σr² without the column
   */
  record Found(
      double score,
      double variance,
      double copySquares,
      double ofCalled,
      double squares,
      int samples,
      int rank) {}

  private final TailTest tails = new TailTest();
  private @Nullable Subject subject;

  /** Comes before that subject's columns. */
  void take(Subject next) {
    subject = next;
    tails.takeForOneSet(next.model().shape);
  }

  Columns.Tested test(Found sums, Gene.Column column, Supplier<LinearRow.Samples> samples) {
    int freedom = sums.samples() - sums.rank();
    double explained = sums.score() * sums.score() / sums.variance();
    double left = Math.max(sums.squares() - explained, 1e-14 * sums.squares()) / (freedom - 1);
    double scale = left * sums.ofCalled();
    Result result = new Result();
    result.setScore(sums.score() / scale, sums.variance() / scale, 0);
    result.setLog10P(PValues.log10StudentT(result.statistic(), freedom - 1));
    Supplier<LinearRow> row = () -> new Row(requireNonNull(subject), column, sums, samples);
    if (tails.concerns(result.statistic())) {
      tails.correct(row.get(), result);
    }
    double ratio = Math.max(sums.ofCalled(), tails.varianceRatio(row));
    return new Columns.Tested(
        Outcome.TESTED,
        result,
        sums.score(),
        sums.variance() * ratio * sums.squares() / freedom,
        sums.variance() / sums.copySquares());
  }

  /**
   * Null if normal scores will do.
   *
   * @param residuals by slot, and NaN outside the set's fit
   * @param variance that of those
   */
  @Nullable Draws drawsOf(Gene.Row row, IntToDoubleFunction residuals, double variance) {
    Subject own = requireNonNull(subject);
    Shape shape = own.model().shape;
    return shape == null ? null : new CarrierPools(own, row, residuals).draws(shape, variance);
  }

  private static final class Row implements LinearRow {
    private final Subject subject;
    private final Gene.Column column;
    private final Sums sums;
    private final Supplier<Samples> samples;

    Row(Subject subject, Gene.Column column, Found found, Supplier<Samples> samples) {
      this.subject = subject;
      this.column = column;
      this.samples = samples;
      double most = 0;
      for (Sparse.Cursor entry = column.byGroup().cursor(); entry.next(); ) {
        most = Math.max(most, entry.copies());
      }
      sums =
          new Sums(
              found.score() / Math.sqrt(found.ofCalled()),
              found.variance(),
              found.squares() / (found.samples() - found.rank()),
              found.samples(),
              found.rank(),
              most);
    }

    @Override
    public Sums sums() {
      return sums;
    }

    @Override
    public BitSet calledSlots() {
      return subject.model().bitsOf(subject.gene());
    }

    @Override
    public void addCarriers(Counter counter) {
      int[] slots = subject.gene().slots();
      subject.gene().forCarriers(column, (carrier, copies) -> counter.add(slots[carrier], copies));
    }

    @Override
    public Samples samples() {
      return samples.get();
    }
  }
}
