package roost.wire;

import java.util.List;
import roost.wire.proto.Counter;
import roost.wire.proto.JobReport;

/** The counter by which a job that succeeds says that it left something out, as an import may. */
public final class JobProblems {
  public static final String COUNTER = "problems";

  private JobProblems() {}

  /** That counter alone, or none. Lists of jobs keep it for the alerts. */
  public static List<Counter> counterIn(JobReport report) {
    return report.getCountersList().stream()
        .filter(each -> each.getName().equals(COUNTER))
        .toList();
  }

  public static long in(JobReport report) {
    return counterIn(report).stream().mapToLong(Counter::getValue).sum();
  }
}
