package roost.wire;

import java.util.Set;
import roost.wire.proto.JobRecord;
import roost.wire.proto.JobSpec;

/** Which jobs may share a runner or kept output. An analyst's code shares only with her own. */
public final class JobTrust {
  /** These run no code of their submitter's, whatever their arguments. */
  private static final Set<String> ROOSTS_OWN =
      Set.of("roost.scan.ScanJob", "roost.runner.imports.ImportJob");

  private JobTrust() {}

  public static boolean runsOnlyRoostsCode(JobRecord job) {
    return job.getSpec().getJar().isEmpty() && ROOSTS_OWN.contains(job.getSpec().getJobClass());
  }

  /**
   * The name under which a job's map output is kept. The submitter can claim any form and shape, so
   * the name starts with who vouches for the output, and with the shape that it is laid out for.
   */
  public static String keptForm(JobRecord job) {
    JobSpec spec = job.getSpec();
    return String.join(
        " ",
        runsOnlyRoostsCode(job) ? "class=" + spec.getJobClass() : "owner=" + job.getOwner(),
        "splits=" + spec.getSplittable(),
        "gathers=" + spec.getHasGatherer(),
        spec.getKeptForm());
  }
}
