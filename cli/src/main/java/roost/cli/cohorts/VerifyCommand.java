package roost.cli.cohorts;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;
import roost.cohort.ScanChecker;

/** {@code roost verify}. */
@Command(
    name = "verify",
    description =
        "Check every row of a made-up cohort's scan, with code that the scan doesn't use.",
    footer = "%nExample:%n  roost get /out /tmp/out && roost verify /tmp/cohort /tmp/out")
public final class VerifyCommand implements Callable<Integer> {
  @Parameters(index = "0", paramLabel = "COHORT", description = "The folder that generate wrote.")
  Path cohort = Path.of("");

  @Parameters(
      index = "1",
      paramLabel = "RESULT",
      description = "A local copy of the scan's output.")
  Path result = Path.of("");

  @Override
  public Integer call() throws IOException {
    System.out.printf("All %,d rows are right.%n", ScanChecker.check(cohort, result));
    return 0;
  }
}
