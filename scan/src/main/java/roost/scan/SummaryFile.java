package roost.scan;

import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import roost.scan.genotype.Coding;
import roost.scan.rows.RowTally;

/** The summary as it is saved in a scan's output. */
public final class SummaryFile {
  /** The underscore keeps it out of the input of a job that reads the scan's output. */
  public static final String NAME = "_summary.txt";

  static final String LINEAR = "linear regression";
  static final String CASE_CONTROL = "case/control";

  private static final Pattern HEADING =
      Pattern.compile("\n\n([^\n]+): (" + LINEAR + "|" + CASE_CONTROL + ")\n");

  private static final Pattern CUT =
      Pattern.compile("(?m)^ *" + RowTally.LEFT_OUT_BY_MAX_P + " +[1-9]");

  private static final String LIMIT_START = "Rows were written only at or below --max-p ";
  private static final Pattern LIMIT = Pattern.compile("(?m)^" + LIMIT_START + "(\\S+)$");

  private static final Pattern TEST = Pattern.compile("(?m)^Test: (recessive|dominant)\\. BETA ");

  private static final Pattern PARTS = Pattern.compile("\nParts of each table: ([0-9]{1,9})\n\\z");

  private SummaryFile() {}

  /** The file's last line. */
  static String endOf(int parts) {
    return "\nParts of each table: " + parts + "\n";
  }

  /** Earlier releases did not say. */
  public static Optional<Integer> parts(String summary) {
    return PARTS.matcher(summary).results().findFirst().map(end -> Integer.valueOf(end.group(1)));
  }

  /** Whether it is that of a job which leaves out none of its parts. */
  public static boolean isOfAScan(String summary) {
    return parts(summary).isPresent() || firstPhenotype(summary).isPresent();
  }

  /** The line that names a test other than the additive one. */
  static String lineOf(Coding coding) {
    return "Test: %s. BETA is the effect of having %s of ALT, and MAC counts the smaller class of samples"
        .formatted(coding.word(), coding == Coding.RECESSIVE ? "only copies" : "any copy");
  }

  public static Coding coding(String summary) {
    return TEST.matcher(summary)
        .results()
        .findFirst()
        .map(line -> Coding.named(line.group(1)))
        .orElse(Coding.ADDITIVE);
  }

  /** Whether the result lacks rows because of their P. */
  public static boolean showsCutByP(String summary) {
    return CUT.matcher(summary).find();
  }

  public static boolean describes(String summary, String phenotype) {
    return phenotypes(summary).contains(phenotype);
  }

  public static List<String> phenotypes(String summary) {
    return HEADING.matcher(summary).results().map(heading -> heading.group(1)).toList();
  }

  static String lineOfLimit(double maxP) {
    return LIMIT_START + maxP;
  }

  /** Up to which P the result has every row. It is NaN where an earlier release didn't say. */
  public static double completeUpTo(String summary) {
    Matcher limit = LIMIT.matcher(summary);
    return !showsCutByP(summary)
        ? 1
        : limit.find() ? Double.parseDouble(limit.group(1)) : Double.NaN;
  }

  public static Optional<String> firstPhenotype(String summary) {
    return HEADING.matcher(summary).results().findFirst().map(heading -> heading.group(1));
  }
}
