package roost.store.reconcile;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import roost.wire.Frames;

class ScrubPassTest {
  private static final long MINUTE = Duration.ofMinutes(1).toMillis();
  private static final long DAY = Duration.ofDays(1).toMillis();

  /** Repair's share of a disk of 200 MB/s. */
  private static final double BYTES_A_MINUTE = 60 * 0.15 * 200e6;

  @ParameterizedTest
  @ValueSource(doubles = {2e12, 5e12, 14e12})
  void aDiskThatIsNeverIdleIsDoneInAWeekThoughItsWorkerRestartsHourly(double bytes) {
    ScrubPass pass = new ScrubPass(0, 0);
    long busyMinutes = 0;
    long now = 0;
    for (double done = 0; done < 1; now += MINUTE) {
      if (now % (60 * MINUTE) == 0) {
        pass = ScrubPass.parse(pass.text(), now);
      } else if (pass.isBehind(done, now)) {
        done += BYTES_A_MINUTE / bytes;
        busyMinutes++;
      }
    }
    assertThat(now).isBetween(5 * DAY, 7 * DAY);
    assertThat(busyMinutes).isLessThanOrEqualTo(Math.round(bytes / BYTES_A_MINUTE) + 1);
  }

  @Test
  void whatWasDoneByDayIsNotAskedOfTheNight() {
    ScrubPass pass = new ScrubPass(0, 0);
    assertThat(pass.isBehind(0, DAY)).isFalse();
    assertThat(pass.isBehind(0.5, 3 * DAY)).isFalse();
    assertThat(pass.isBehind(0.3, 3 * DAY)).isTrue();
  }

  @Test
  void anOldOrDamagedCursorIsRead() {
    assertThat(ScrubPass.parse("77", 5)).isEqualTo(new ScrubPass(77, 5));
    assertThat(ScrubPass.parse("77 3", 5)).isEqualTo(new ScrubPass(77, 3));
    assertThat(ScrubPass.parse("77 9", 5)).as("from the future").isEqualTo(new ScrubPass(77, 5));
    assertThat(ScrubPass.parse("\0\0", 5)).isEqualTo(new ScrubPass(0, 5));
  }

  @ParameterizedTest
  @ValueSource(ints = {1_000_000_000, Integer.MAX_VALUE})
  void aPlaceWithARealIdIsKept(int group) {
    ScrubPass pass = new ScrubPass(Frames.blockId(group, 1_000_000_007), 1_800_000_000_000L);
    assertThat(ScrubPass.parse(pass.text(), pass.sinceMillis() + DAY)).isEqualTo(pass);
  }
}
