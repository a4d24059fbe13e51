package roost.scan;

import roost.api.Job;
import roost.api.StagedJob;

/** A job that decodes its input as {@link ScanJob} does, and so shares what that has kept. */
interface SharesScanMaps extends StagedJob {
  @Override
  default Class<? extends Job> keptAs() {
    return ScanJob.class;
  }

  @Override
  default boolean stagesMapAlike() {
    return true;
  }
}
