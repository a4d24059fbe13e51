package roost.shuffle.home;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import roost.wire.proto.PullProgress;

class IntakeTest {
  private static final long MILLI = 1_000_000;

  private final Intake intake = new Intake(7);

  @Test
  void newsIsToldOnceASecondAndWhenAllHasCome() {
    assertThat(intake.due(false, false, 0)).isEmpty();
    intake.add(10, 100 * MILLI, 300 * MILLI);
    assertThat(intake.due(false, false, 300 * MILLI)).contains(progress(10, 200));

    intake.add(10, 400 * MILLI, 500 * MILLI);
    assertThat(intake.due(false, false, 500 * MILLI)).isEmpty();
    assertThat(intake.due(false, false, 1300 * MILLI)).contains(progress(20, 400));

    intake.add(5, 1300 * MILLI, 1400 * MILLI);
    assertThat(intake.due(true, false, 1400 * MILLI)).contains(progress(25, 1300));
    assertThat(intake.due(true, false, 9000 * MILLI)).isEmpty();
  }

  @Test
  void aNewSchedulerIsToldAgain() {
    intake.add(10, 0, MILLI);
    assertThat(intake.due(true, false, MILLI)).isPresent();
    intake.reportAgain();

    assertThat(intake.due(true, false, 2 * MILLI)).contains(progress(10, 1));
  }

  private static PullProgress progress(long bytes, long millis) {
    return PullProgress.newBuilder().setJob(7).setBytes(bytes).setMillis(millis).build();
  }
}
