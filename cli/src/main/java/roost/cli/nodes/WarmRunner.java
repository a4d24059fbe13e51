package roost.cli.nodes;

import roost.runner.RunnerMain;
import roost.runner.input.Build;
import roost.scan.vcf.ParserWarmUp;
import roost.wire.proto.AttemptId;

/** The runner that a worker starts: it gets ready for a scan while it waits for a job. */
public final class WarmRunner {
  private WarmRunner() {}

  public static void main(String[] args) {
    RunnerMain.run(WarmRunner::warmUp);
  }

  /** A short job's phases run on different runners, and would wait for each one's first uses. */
  private static void warmUp() {
    var _ = AttemptId.getDescriptor();
    var _ = Build.id();
    ParserWarmUp.run();
  }
}
