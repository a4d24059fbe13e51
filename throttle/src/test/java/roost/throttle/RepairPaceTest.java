package roost.throttle;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Comparator;
import java.util.PriorityQueue;
import org.junit.jupiter.api.Test;

/** Plays jobs and four repairs on a device that serves in order, at a speed the pace never sees. */
class RepairPaceTest {
  private static final long SECOND = 1_000_000_000;
  private static final long START = 5000 * SECOND;
  private static final int SECONDS = 200;
  private static final int UNIT = 1 << 20;
  private static final int[] SPEEDS = {10, 50, 200, 2000};

  private record Step(long at, boolean repair, boolean booked) {}

  @Test
  void repairGetsATenthToAFifthOfABusyDeviceOfAnySpeed() {
    for (int speed : SPEEDS) {
      for (int jobs : new int[] {1, 4, 16}) {
        assertThat(share(speed, jobs, 0, false))
            .as("%d MiB/s, %d jobs", speed, jobs)
            .isBetween(0.1, 0.2);
      }
    }
  }

  @Test
  void aJobThatLeavesHalfOfTheDeviceIdleDoesNotStarveRepair() {
    for (int speed : SPEEDS) {
      assertThat(share(speed, 1, 1, false)).as("%d MiB/s", speed).isGreaterThan(0.1);
    }
  }

  @Test
  void lastCopiesGetAboutHalf() {
    for (int speed : SPEEDS) {
      assertThat(share(speed, 4, 0, true)).as("%d MiB/s", speed).isBetween(0.35, 0.6);
    }
  }

  @Test
  void repairTakesAnIdleDeviceAndWhatATrickleLeaves() {
    for (int speed : SPEEDS) {
      assertThat(share(speed, 0, 0, false)).isGreaterThan(0.99);
      assertThat(share(speed, 1, 20, false)).as("%d MiB/s", speed).isGreaterThan(0.85);
    }
  }

  /** As when the clocks of a copy's two ends disagree, so that their free times never meet. */
  @Test
  void aLightJobDoesNotStarveRepairThatGetsNoFreeTime() {
    RepairPace pace = new RepairPace();
    long units = 0;
    for (long now = START; now < START + 2 * SECONDS * SECOND; ) {
      // At first it runs free, until the job's rate is known.
      units += now > START + SECONDS * SECOND ? 1 : 0;
      long jobBytes = 2L * UNIT * (now - START) / SECOND;
      now = pace.book(UNIT, false, jobBytes, now, SECOND) + SECOND / 20;
    }
    assertThat((double) units / SECONDS).as("MiB/s").isBetween(0.8, 1.2);
  }

  /** Repair's part of the time. A job rests after each access, for {@code rest} times as long. */
  private static double share(int mibPerSecond, int jobs, int rest, boolean urgent) {
    RepairPace pace = new RepairPace();
    PriorityQueue<Step> steps = new PriorityQueue<>(Comparator.comparingLong(Step::at));
    for (int i = 0; i < jobs + 4; i++) {
      steps.add(new Step(START + i, i >= jobs, false));
    }
    long cost = SECOND / mibPerSecond;
    long freeAt = START;
    long jobBytes = 0;
    long repairNanos = 0;
    for (Step step = steps.remove(); step.at < START + SECONDS * SECOND; step = steps.remove()) {
      if (step.repair && !step.booked) {
        steps.add(new Step(pace.book(UNIT, urgent, jobBytes, step.at, step.at), true, true));
      } else {
        freeAt = Math.max(freeAt, step.at) + cost;
        jobBytes += step.repair ? 0 : UNIT;
        repairNanos += step.repair ? cost : 0;
        steps.add(new Step(freeAt + (step.repair ? 0 : rest * cost), step.repair, false));
      }
    }
    return (double) repairNanos / (SECONDS * SECOND);
  }
}
