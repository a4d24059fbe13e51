package roost.scan.fit;

import java.util.ArrayList;
import java.util.List;
import roost.scan.stats.Vectors;

/** Finds the minimum of one convex function by L-BFGS, from 0. Its caller evaluates each trial. */
final class Descent {
  private static final int REMEMBERED = 12;

  /** The share of a value by which floats may have raised it. */
  private static final double NOISE = 1e-7;

  private static final double RETREAT = 0.3;

  /**
   * The function at one point.
   *
   * @param newton the gradient, solved for about the Hessian
   * @param heldOut the loss of the samples that are no part of the function
   */
  @SuppressWarnings("ArrayRecordComponent")
  record Point(double[] at, double value, double[] gradient, double[] newton, double heldOut) {}

  /** The differences between two points. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Move(double[] at, double[] gradient, double[] newton, double curvature) {}

  private final List<Move> moves = new ArrayList<>();
  private Point best;
  private double[] step;
  private double length;
  private double decrement = Double.POSITIVE_INFINITY;

  Descent(int size) {
    step = new double[size];
    best = new Point(step, Double.POSITIVE_INFINITY, step, step, Double.POSITIVE_INFINITY);
  }

  /** Where the function is to be evaluated next. */
  double[] trial() {
    double[] trial = best.at().clone();
    Vectors.addScaled(trial, -length, step);
    return trial;
  }

  void take(Point point) {
    if (!(point.value() <= best.value() * (1 + NOISE))) {
      length *= RETREAT;
      return;
    }
    double[] moved = less(point.at(), best.at());
    double[] change = less(point.gradient(), best.gradient());
    double curvature = Vectors.dot(moved, change);
    if (curvature > 0) {
      moves.add(new Move(moved, change, less(point.newton(), best.newton()), curvature));
    }
    if (moves.size() > REMEMBERED) {
      moves.removeFirst();
    }
    best = point;
    step = nextStep();
    length = 1;
    decrement = Math.abs(Vectors.dot(step, point.gradient()));
  }

  private double[] nextStep() {
    double[] gradient = best.gradient().clone();
    double[] next = best.newton().clone();
    double[] shares = new double[moves.size()];
    for (int i = shares.length - 1; i >= 0; i--) {
      Move move = moves.get(i);
      shares[i] = Vectors.dot(move.at(), gradient) / move.curvature();
      Vectors.addScaled(gradient, -shares[i], move.gradient());
      Vectors.addScaled(next, -shares[i], move.newton());
    }
    if (!moves.isEmpty()) {
      Move last = moves.getLast();
      double scale = last.curvature() / Vectors.dot(last.gradient(), last.newton());
      Vectors.addScaled(next, scale - 1, next);
    }
    for (int i = 0; i < shares.length; i++) {
      Move move = moves.get(i);
      double back = Vectors.dot(move.gradient(), next) / move.curvature();
      Vectors.addScaled(next, shares[i] - back, move.at());
    }
    return next;
  }

  private static double[] less(double[] left, double[] right) {
    double[] difference = left.clone();
    Vectors.addScaled(difference, -1, right);
    return difference;
  }

  Point best() {
    return best;
  }

  /** About the weighted squares by which the best point's predictions miss the minimum's. */
  double decrement() {
    return decrement;
  }
}
