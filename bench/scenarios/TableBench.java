import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import roost.scan.table.MissingCodes;
import roost.scan.table.SampleChoice;
import roost.scan.table.Table;
import roost.scan.table.TableOptions;
import roost.scan.table.TableRoom;

/**
 * Times the reading and checking of a generated cohort's table, first in a new JVM and then again.
 * Arguments: the file, and its number of covariates.
 */
public final class TableBench {
  private static final int PASSES = 4;

  public static void main(String[] args) throws IOException {
    Path file = Path.of(args[0]);
    List<String> covariates =
        IntStream.rangeClosed(1, Integer.parseInt(args[1])).mapToObj(i -> "COV" + i).toList();
    TableOptions options =
        new TableOptions(
            args[0],
            null,
            List.of("PHENO1"),
            covariates,
            List.of(),
            TableOptions.ZeroOneTwo.UNKNOWN,
            MissingCodes.USUAL,
            SampleChoice.ALL,
            false,
            null);
    var clock = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    for (int pass = 0; pass < PASSES; pass++) {
      long cpu = clock.getProcessCpuTime();
      long start = System.nanoTime();
      Table table = Table.read(List.of(file), options, file.getParent(), TableRoom.AMPLE);
      System.out.printf(
          "%d rows in %.2f s, with %.2f s of CPU%n",
          table.rows(), (System.nanoTime() - start) / 1e9, (clock.getProcessCpuTime() - cpu) / 1e9);
    }
  }
}
