package roost.faults.nemesis;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import roost.wire.JobTotals;
import roost.wire.proto.JobRecord;
import roost.wire.proto.JobReport;
import roost.wire.proto.JobSpec;

class RerunsTest {
  @Test
  void aLargeStageHidesNoRerunsOfASmallOne() {
    assertThat(Reruns.percentOfWorstStage(stage(90, 9), both(stage(90, 9), stage(10, 8))))
        .isEqualTo(80);
    assertThat(Reruns.percentOfWorstStage(stage(10, 1), both(stage(10, 8), stage(90, 9))))
        .isEqualTo(70);
  }

  @Test
  void aSmallStageIsNotBlamedForTheRerunsOfALargeOne() {
    assertThat(Reruns.percentOfWorstStage(stage(90, 0), both(stage(90, 9), stage(10, 0))))
        .isEqualTo(10);
  }

  @Test
  void aStageThatNeededNoMapsHidesNoReruns() {
    assertThat(Reruns.percentOfWorstStage(stage(0, 0), stage(0, 0))).isZero();
    assertThat(Reruns.percentOfWorstStage(stage(0, 0), stage(0, 3))).isEqualTo(100);
  }

  private static JobReport stage(int maps, int reruns) {
    return JobReport.newBuilder().setMaps(maps).setMapsRerun(reruns).build();
  }

  private static JobReport both(JobReport first, JobReport second) {
    JobRecord.Builder job =
        JobRecord.newBuilder().setSpec(JobSpec.newBuilder().addStages(JobSpec.newBuilder()));
    job.setEarlierStages(JobTotals.withEndedStage(job.build(), first, 1));
    return JobTotals.overStages(job.build(), second);
  }
}
