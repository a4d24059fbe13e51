package roost.scan.casecontrol;

import java.util.Arrays;

/** Gives some people's xᵀH⁻¹x, as the squares of what the earlier columns leave of each. */
final class Spreads {
  private final double[] ofLevels;
  private final double[][] directions;
  private final float[] inverses;
  private int columns;

  Spreads(Samples samples) {
    ofLevels = samples.newVector();
    directions = new double[samples.slopes + 1][];
    Arrays.setAll(directions, _ -> samples.newVector());
    inverses = new float[directions.length];
  }

  /** Takes the levels of a factored H, and its first columns. */
  void set(Solver information, int columnsUsed) {
    columns = columnsUsed;
    Arrays.setAll(ofLevels, information::inversePivot);
    for (int column = 0; column < columns; column++) {
      information.adjusted(column, directions[column]);
      inverses[column] = (float) information.inversePivot(column);
    }
  }

  /** Takes the people's columns, and room for one more. */
  void of(People people, float[][] values, float[] into, float[] room) {
    people.setIntercepts(ofLevels, into);
    for (int column = 0; column < columns; column++) {
      people.setIntercepts(directions[column], room);
      Floats.combine(values, directions[column], column + 1, room, people.length);
      Floats.multiply(room, room, room, people.length);
      Floats.addScaled(into, inverses[column], room, people.length);
    }
  }
}
