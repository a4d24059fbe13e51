package roost.wire;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import roost.wire.proto.JobRecord;
import roost.wire.proto.JobReport;
import roost.wire.proto.Usage;

class JobTotalsTest {
  @Test
  void inputThatSeveralStagesReuseCountsOnce() {
    JobReport stage =
        JobReport.newBuilder()
            .setUsage(Usage.newBuilder().setReusedInput(100).setShuffleBytes(7))
            .build();
    JobRecord.Builder job = JobRecord.newBuilder().setEarlierStages(stage);
    job.getSpecBuilder().addStagesBuilder();

    assertThat(JobTotals.overStages(job.build(), stage).getUsage())
        .returns(100L, Usage::getReusedInput)
        .returns(14L, Usage::getShuffleBytes);
  }
}
