package roost.scan.exact;

import java.util.function.Function;
import roost.scan.stats.Result;
import roost.scan.stats.Result.Outcome;
import roost.scan.support.DoubleStore;

/** A row that is to be fitted on all of its samples, among whom are cases and controls. */
public final class ExactRow implements Answer {
  /** Fetches it into the room of the thread that tests the row. */
  final Function<DoubleStore.Buffer, DiseaseFit> disease;

  final Genotypes genotypes;
  final Result result;

  /** Above it the row gets no effect. */
  final double maxLog10P;

  /** A near start for the fit without the genotype, and for its regression, or nothing. */
  double[] step = {};

  double[] regression = {};

  Outcome outcome = Outcome.TESTED;
  boolean isInDoubles;
  long nanosInFloats;
  long nanosInDoubles;

  public ExactRow(
      Function<DoubleStore.Buffer, DiseaseFit> disease,
      Genotypes genotypes,
      double maxLog10P,
      Result result) {
    this.disease = disease;
    this.genotypes = genotypes;
    this.maxLog10P = maxLog10P;
    this.result = result;
  }

  /** Takes vectors of the slopes and then the levels. They mostly save a pass. */
  public void startFrom(double[] nearStep, double[] nearRegression) {
    step = nearStep;
    regression = nearRegression;
  }

  @Override
  public Outcome outcome() {
    return outcome;
  }

  /** Whether floats would not do. */
  public boolean isInDoubles() {
    return isInDoubles;
  }

  /** An even share of the time of the rows that were fitted together. */
  public long nanosInFloats() {
    return nanosInFloats;
  }

  public long nanosInDoubles() {
    return nanosInDoubles;
  }
}
