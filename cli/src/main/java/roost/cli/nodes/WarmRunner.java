package roost.cli.nodes;

import roost.runner.RunnerMain;
import roost.scan.vcf.ParserWarmUp;

/** The runner that a worker starts: it warms the scan's parser while it waits for a job. */
public final class WarmRunner {
  private WarmRunner() {}

  public static void main(String[] args) {
    RunnerMain.run(ParserWarmUp::run);
  }
}
