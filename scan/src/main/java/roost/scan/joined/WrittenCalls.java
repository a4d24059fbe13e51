package roost.scan.joined;

import roost.scan.genotype.Units;

/** The call that is written for an amount of ALT. A table spares a branch that no core predicts. */
final class WrittenCalls {
  /** Beside 0, 1 and 2, as a .pgen has it. */
  static final int MISSING = 3;

  private static final byte[] BY_UNITS = new byte[Character.MAX_VALUE + 1];

  static {
    for (int units = 0; units < BY_UNITS.length; units++) {
      boolean called = units <= Units.BOTH_COPIES && Units.isNearlyWhole(units);
      BY_UNITS[units] = (byte) (called ? Units.nearestCopies(units) : MISSING);
    }
  }

  private WrittenCalls() {}

  static int of(char units) {
    return BY_UNITS[units];
  }

  /** It is 0, 2 or missing. The amount is doubled, and so is its distance from a call. */
  static int ofHaploid(char units) {
    int call = units > Units.BOTH_COPIES ? MISSING : of((char) (units / 2));
    return call == MISSING ? MISSING : 2 * call;
  }

  /** The calls of four columns from one on, at two bits each. Past the last column they are 0. */
  static int ofFour(char[] units, int[] slots, int column) {
    if (column + 4 <= slots.length) {
      return of(units[slots[column]])
          | of(units[slots[column + 1]]) << 2
          | of(units[slots[column + 2]]) << 4
          | of(units[slots[column + 3]]) << 6;
    }
    int calls = 0;
    for (int last = slots.length - 1; last >= column; last--) {
      calls = calls << 2 | of(units[slots[last]]);
    }
    return calls;
  }
}
