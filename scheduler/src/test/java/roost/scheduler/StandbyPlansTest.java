package roost.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import roost.scheduler.plan.Plan;
import roost.wire.proto.JobRecord;
import roost.wire.proto.KeptInput;

class StandbyPlansTest {
  private final List<JobRecord> running = new ArrayList<>();
  private final List<Long> planned = new ArrayList<>();
  private boolean leading;
  private final StandbyPlans standby =
      new StandbyPlans(
          () -> running,
          (job, _) -> {
            planned.add(job.getId());
            return Plan.empty();
          },
          () -> leading);

  @AfterEach
  void close() {
    standby.close();
  }

  @Test
  void aNewLeaderHasThePlansThatWereSlowToMake() {
    running.addAll(List.of(job(1, 0.01), job(2, 40)));
    standby.catchUp();
    standby.catchUp();
    leading = true;

    assertThat(standby.take(running.get(0))).isEmpty();
    assertThat(standby.take(running.get(1))).isPresent();
    standby.catchUp();
    assertThat(planned).containsExactly(2L);
  }

  @Test
  void aPlanServesNeitherAJobThatHasAbandonedItsBaseNorOneThatHasEnded() {
    JobRecord job = job(1, 40);
    running.add(job);
    standby.catchUp();

    assertThat(
            standby.take(
                job.toBuilder().setKeptInput(KeptInput.newBuilder().setAbandoned(true)).build()))
        .isEmpty();
    running.clear();
    standby.catchUp();
    assertThat(standby.take(job)).isEmpty();
  }

  private static JobRecord job(long id, double planSeconds) {
    JobRecord.Builder job = JobRecord.newBuilder().setId(id);
    job.getProgressBuilder().getReportBuilder().setPlanSeconds(planSeconds);
    return job.build();
  }
}
