package roost.scan.casecontrol;

import static roost.scan.casecontrol.Floats.STRIP;

import java.util.Arrays;
import java.util.List;

/** Makes each variant's {@link StripInformation} for a strip of diseases. It is reused. */
final class StripFactorer {
  /**
   * In every direction H must keep one of these parts of its share. The first that it keeps counts.
   */
  private static final double[] EVENNESS = {0.9, 0.7, 0.4};

  private final double[] present;
  private final double[] whole;
  private final double[] wanted;
  private final ListTotals ofWhole;
  private final double[] wholeWeights = new double[STRIP];
  private final int[] usable = new int[STRIP];
  private final double[] shares = new double[STRIP];
  private final double[] lacking = new double[STRIP];

  StripFactorer(Samples samples) {
    present = StripSolver.newMatrix(samples);
    whole = StripSolver.newMatrix(samples);
    wanted = StripSolver.newVector(samples);
    ofWhole = new ListTotals(samples);
  }

  /** Goes to some diseases. Those without {@link Leverages} keep no row. */
  void start(List<Lane> strip) {
    Arrays.fill(wanted, 0);
    Arrays.fill(usable, 0);
    for (int lane = 0; lane < strip.size(); lane++) {
      NullModel model = strip.get(lane).model;
      Leverages leverages = model.leverages();
      if (leverages != null) {
        ofWhole.setProducts(leverages.whole());
        ofWhole.copyTo(whole, lane);
        wholeWeights[lane] = ofWhole.weight();
        usable[lane] = model.trait().usable();
        for (int i = 0; i < leverages.kept().length; i++) {
          wanted[i * STRIP + lane] = leverages.kept()[i] ? 1 : 0;
        }
      }
    }
  }

  /** Takes a variant's rows. */
  void factor(RowSource[] rows, StripInformation into) {
    double[] inflations = into.inflations;
    into.solver.lanes = rows.length;
    boolean lacksAny = false;
    for (int lane = 0; lane < rows.length; lane++) {
      ListTotals totals = rows[lane].totals();
      totals.copyTo(present, lane);
      into.weights[lane] = totals.weight();
      inflations[lane] = usable[lane] == 0 || totals.count() == usable[lane] ? 1 : Double.NaN;
      lacksAny |= Double.isNaN(inflations[lane]);
    }
    for (int i = 0; i < EVENNESS.length && lacksAny; i++) {
      lacksAny = tryEvenness(EVENNESS[i], into);
    }
    Arrays.fill(shares, 0);
    into.solver.factor(present, shares, whole, wanted, lacking);
    for (int lane = 0; lane < rows.length; lane++) {
      inflations[lane] = lacking[lane] == 0 ? inflations[lane] : Double.NaN;
    }
  }

  /** Returns whether any lane still lacks its inflation. */
  private boolean tryEvenness(double evenness, StripInformation into) {
    for (int lane = 0; lane < into.solver.lanes; lane++) {
      shares[lane] = usable[lane] == 0 ? 0 : -evenness * into.weights[lane] / wholeWeights[lane];
    }
    into.solver.factor(present, shares, whole, wanted, lacking);
    boolean lacksAny = false;
    for (int lane = 0; lane < into.solver.lanes; lane++) {
      if (Double.isNaN(into.inflations[lane]) && lacking[lane] == 0) {
        into.inflations[lane] = -1 / shares[lane];
      }
      lacksAny |= Double.isNaN(into.inflations[lane]);
    }
    return lacksAny;
  }
}
