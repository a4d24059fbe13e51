package roost.runner.input;

import java.util.regex.Pattern;
import roost.wire.CodeDigest;

/**
 * The part of this process's Roost that kept output depends on. See
 * journal/kept-across-upgrades.md.
 */
public final class Build {
  /** What reads the input, encodes the records and lays them out. */
  private static final Pattern MAKES_IT =
      Pattern.compile(
          "roost/(api/|formats/|scan/|shuffle/|runner/(input|task)/|wire/(Layout|proto/(Kept|Shuffle)Proto))");

  /** Any other class of the scan counts, so that a new decoder can't be forgotten. */
  private static final Pattern ONLY_USES_IT =
      Pattern.compile(
          "roost/scan/((export|fit|genes|join|output|parquet|plot|refusals|results|rows|selection|stats|sums|table)/"
              + "|Fit|Scan(Predictions|Cost|Gatherer|Reducer|Summary)|Summary|MatchedTable|text/RowText)");

  private static final String ID =
      CodeDigest.of("api|formats|scan|shuffle|runner|wire", Build::includes);

  private Build() {}

  /** A hash of that code, which a rebuild alone doesn't change. */
  public static String id() {
    return ID;
  }

  public static boolean includes(String classFile) {
    return MAKES_IT.matcher(classFile).lookingAt() && !ONLY_USES_IT.matcher(classFile).lookingAt();
  }
}
