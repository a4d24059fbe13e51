package roost.api;

import java.time.Duration;

/**
 * About what a reducer costs, from which Roost chooses the size of its {@link Pipeline#inPieces
 * pieces}. It must follow from the job's arguments and references alone. Being out by a factor of
 * three does little harm.
 *
 * @param start a core's time for a reducer that gets few keys
 * @param nanosPerByte a core's time for each byte of map output
 * @param files how many files each reducer writes
 * @param inKeyOrder whether a machine should take its pieces by their keys and not the longest
 *     first, because it can stay {@link TaskContext#settingUp set up} for only a few ranges at once
 */
public record ReduceCost(Duration start, double nanosPerByte, int files, boolean inKeyOrder) {
  /** For pieces in any order. */
  public ReduceCost(Duration start, double nanosPerByte, int files) {
    this(start, nanosPerByte, files, false);
  }

  public ReduceCost {
    if (start.isNegative() || !Double.isFinite(nanosPerByte) || nanosPerByte <= 0 || files < 1) {
      throw new IllegalArgumentException(
          "A reducer's cost needs a start of 0 or more, a time above 0 for each byte, and 1 file or more, not %s, %s and %d"
              .formatted(start, nanosPerByte, files));
    }
  }
}
