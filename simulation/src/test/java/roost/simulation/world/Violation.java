package roost.simulation.world;

import java.util.Arrays;

/** A broken promise or rule. */
public final class Violation extends AssertionError {
  private static final long serialVersionUID = 1;

  public Violation(String message) {
    super(message);
  }

  /** The details are spelled out only on failure. */
  public static void require(boolean holds, String rule, Object... details) {
    if (!holds) {
      throw new Violation(rule + ": " + Arrays.toString(details).replaceAll("\\s+", " "));
    }
  }
}
