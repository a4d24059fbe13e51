package roost.scan.rows;

import java.util.Locale;

/** A way of testing rows. A row may take several, one after another. */
public enum RowPath {
  /** Every disease's row. It has all of a share's time that no other path has. */
  FIRST_STEP,
  SECOND_STEP,
  TAILS,
  EXACT_IN_FLOATS,
  FULL_IN_DOUBLES,
  SMALL_LEVELS,
  /** Every linear row, with the rest of its share's time. */
  LINEAR,
  LINEAR_TAILS;

  public String word() {
    return name().toLowerCase(Locale.ROOT);
  }
}
