package roost.scan.casecontrol;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import roost.scan.casecontrol.SecondStep.State;
import roost.scan.stats.Vectors;

/**
 * The first tier for one variant and a strip of diseases. They share all loops but those over their
 * draws, with a lane for each, and no lane's bits depend on another's. It is reused.
 */
final class StripSteps {
  /** What the variants of a group use in turn. */
  record Tools(
      StripCarriers carriers,
      MovedCarriers moved,
      DrawnRemainders remainders,
      PlainSquares plain) {}

  private final Tools tools;
  private final FirstStep[] firsts;
  private final SecondStep[] seconds;

  /** Are solved in place. The gradients are later the draws' products. */
  private final double[] gradients;

  private final double[] products;
  private RowSource[] sources = {};
  private StripInformation information;

  /** A bit for each score that fits after its first step. */
  private int fitting;

  StripSteps(Samples samples, Tools tools, StripInformation information, int lanes) {
    this.tools = tools;
    this.information = information;
    firsts = new FirstStep[lanes];
    seconds = new SecondStep[lanes];
    Arrays.setAll(firsts, lane -> new FirstStep(samples, information, lane, tools.plain()));
    Arrays.setAll(seconds, lane -> new SecondStep(samples, firsts[lane], lane));
    gradients = StripSolver.newVector(samples);
    products = StripSolver.newVector(samples);
  }

  /** Lets go of the block. */
  void forget() {
    sources = new RowSource[0];
  }

  RowSource source(int lane) {
    return sources[lane];
  }

  FirstStep first(int lane) {
    return firsts[lane];
  }

  /** Whether a lane's score fits the accuracy. */
  boolean fits(int lane) {
    return (fitting >> lane & 1) != 0 || seconds[lane].state == State.FITS;
  }

  private Genotype genotype() {
    return sources[0].row().genotype();
  }

  /** Goes to a variant's rows and their H. It sets their counts, and takes their first steps. */
  void start(RowSource[] rows, StripInformation factored) {
    sources = rows;
    information = factored;
    fitting = 0;
    if (genotype().rare) {
      tools.carriers().fetch(genotype());
      tools.carriers().sum(rows[0].panel().carriers);
    }
    int prepared = 0;
    for (int lane = 0; lane < rows.length; lane++) {
      prepared |= prepare(lane) ? 1 << lane : 0;
    }
    information.solver.solve(gradients, gradients);
    information.solver.solve(products, products);
    for (int lane = 0; lane < rows.length; lane++) {
      if ((prepared >> lane & 1) != 0) {
        takeFirstStep(lane);
      }
    }
  }

  /** Returns whether the lane has something to solve. */
  private boolean prepare(int lane) {
    RowSource source = sources[lane];
    RowSums sums = firsts[lane].sums;
    source.count(sums);
    seconds[lane].state = State.DOUBTED;
    firsts[lane].score.carrierMoves = null;
    if (!source.row().model().takesOneStep() || sums.silentLevels > 0 || sums.units == 0) {
      return false;
    }
    StripSolver.put(firsts[lane].prepare(source), lane, products);
    StripSolver.put(sums.gradient, lane, gradients);
    return true;
  }

  private void takeFirstStep(int lane) {
    RowSource source = sources[lane];
    FirstStep first = firsts[lane];
    StripSolver.get(gradients, lane, first.shift.step);
    StripSolver.get(products, lane, first.solved);
    if (!first.shift.take(
        source, information, Vectors.dot(first.shift.step, first.sums.gradient))) {
      return;
    }
    if (first.test(source, requireNonNull(source.row().model().leverages()))) {
      fitting |= 1 << lane;
    } else if (!genotype().common && !genotype().dense) {
      seconds[lane].start(source);
    }
  }

  /** Sums over a lane's draw, if it waits for one. */
  void takeDraw(int lane) {
    if (seconds[lane].state == State.DRAW) {
      seconds[lane].takeDraw(sources[lane].row(), tools.remainders(), gradients);
    }
  }

  /** Follows all lanes' draws, and returns whether any waits for another. */
  boolean takeSecondSteps() {
    if (any(State.STEP)) {
      information.solver.solve(gradients, products);
      for (int lane = 0; lane < sources.length; lane++) {
        if (seconds[lane].state == State.STEP) {
          seconds[lane].takeStep(sources[lane].row(), products);
        }
      }
    }
    // One pass over the carriers serves all lanes, so it waits for the last.
    if (!any(State.DRAW) && any(State.CARRIERS)) {
      moveCarriers();
    }
    return any(State.DRAW);
  }

  private void moveCarriers() {
    MovedCarriers moved = tools.moved();
    for (int lane = 0; lane < sources.length; lane++) {
      if (seconds[lane].state == State.CARRIERS) {
        moved.setShift(firsts[lane].score.shift, lane);
      }
    }
    moved.sum(genotype(), information.solver);
    for (int lane = 0; lane < sources.length; lane++) {
      if (seconds[lane].state == State.CARRIERS) {
        seconds[lane].judge(sources[lane].row(), moved);
      }
    }
  }

  private boolean any(State state) {
    for (int lane = 0; lane < sources.length; lane++) {
      if (seconds[lane].state == state) {
        return true;
      }
    }
    return false;
  }
}
