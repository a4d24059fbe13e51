package roost.faults.nemesis;

import java.util.ArrayList;
import java.util.List;
import roost.wire.proto.JobReport;
import roost.wire.proto.StageReport;

/** The share of a stage's maps that ran again between two reports of a job. */
final class Reruns {
  private Reruns() {}

  static int percentOfWorstStage(JobReport before, JobReport after) {
    List<StageReport> earlier = stages(before);
    List<StageReport> later = stages(after);
    int worst = 0;
    for (int i = 0; i < later.size(); i++) {
      StageReport stage = later.get(i);
      int reruns = stage.getMapsRerun() - (i < earlier.size() ? earlier.get(i).getMapsRerun() : 0);
      if (reruns > 0) {
        // A scan of unchanged input has no maps but those that a fault made it run again.
        int maps = stage.getMaps() > 0 ? stage.getMaps() : reruns;
        worst = Math.max(worst, Math.ceilDiv(100 * reruns, maps));
      }
    }
    return worst;
  }

  /** A job's report has the maps of its latest stage, but the reruns of all. */
  private static List<StageReport> stages(JobReport job) {
    List<StageReport> stages = new ArrayList<>(job.getEndedStagesList());
    int reruns = job.getMapsRerun() - stages.stream().mapToInt(StageReport::getMapsRerun).sum();
    stages.add(StageReport.newBuilder().setMaps(job.getMaps()).setMapsRerun(reruns).build());
    return stages;
  }
}
