package roost.throttle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static roost.wire.proto.Traffic.FOREGROUND;
import static roost.wire.proto.Traffic.REPAIR;
import static roost.wire.proto.Traffic.URGENT_REPAIR;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import roost.wire.proto.Traffic;

class BudgetTest {
  private static final long MILLI = 1_000_000;
  private static final long SECOND = 1000 * MILLI;
  private static final long START = 5000 * SECOND;
  private static final int MIB = 1 << 20;

  private final Budget budget =
      new Budget(ByteBuffer.allocateDirect(Budget.BYTES), RepairPace.ofDisk(), () -> 5000);

  @Test
  void accessesQueueAtTheGivenRate() {
    budget.configure(10, 0, START);
    assertThat(budget.bookTransfer(FOREGROUND, MIB, START)).isEqualTo(START + 100 * MILLI);
    assertThat(budget.bookTransfer(FOREGROUND, MIB, START)).isEqualTo(START + 200 * MILLI);
  }

  @Test
  void idleTimeIsNotSavedUp() {
    budget.configure(10, 0, START);
    long later = START + 60 * SECOND;
    assertThat(budget.bookTransfer(FOREGROUND, MIB, later)).isGreaterThan(later + 95 * MILLI);
  }

  @Test
  void onlyAnAccessThatDoesNotContinueTheLastPaysASeek() {
    budget.configure(0, 8, START);
    assertThat(budget.bookAccess(FOREGROUND, 1, 0, 100, START)).isEqualTo(START + 8 * MILLI);
    assertThat(budget.bookAccess(FOREGROUND, 1, 100, 50, START)).isEqualTo(START);
    assertThat(budget.bookAccess(FOREGROUND, 2, 150, 50, START)).isEqualTo(START + 16 * MILLI);
    assertThat(budget.bookAccess(FOREGROUND, 2, 0, 50, START)).isEqualTo(START + 24 * MILLI);
  }

  @Test
  void repairGetsItsShareOfABusyDiskHoweverManyStreamsCompete() {
    for (int[] streams : new int[][] {{1, 1}, {16, 1}, {1, 8}, {16, 8}}) {
      double[] rates = race(10, streams[0], REPAIR, streams[1], 0);
      assertThat(rates[1]).isBetween(1.0, 2.0);
      assertThat(rates[0] + rates[1]).isCloseTo(10, within(0.2));
    }
  }

  @Test
  void repairThatBooksFarAheadDelaysAJobByItsShareAlone() {
    budget.configure(10, 0, START);
    long now = budget.bookTransfer(FOREGROUND, MIB, START);
    budget.bookTransfer(REPAIR, 100 * MIB, START);
    for (int access = 1; access < 85; access++) {
      now = budget.bookTransfer(FOREGROUND, MIB, now);
    }
    assertThat(now - START).isCloseTo(10 * SECOND, within(50 * MILLI));
  }

  @Test
  void urgentRepairGetsHalf() {
    assertThat(race(10, 8, URGENT_REPAIR, 4, 0)[1]).isCloseTo(5, within(0.2));
  }

  @Test
  void repairTakesAnIdleDiskAndWhatATrickleLeaves() {
    assertThat(race(10, 0, REPAIR, 4, 0)[1]).isCloseTo(10, within(0.2));
    assertThat(race(10, 1, REPAIR, 4, 10 * SECOND)[1]).isGreaterThan(8);
  }

  @Test
  void withoutALimitOnlyRepairBesideForegroundWorkWaits() {
    budget.configure(0, 0, START);
    assertThat(budget.bookTransfer(REPAIR, 100 * MIB, START)).isEqualTo(START);
    assertThat(budget.bookTransfer(FOREGROUND, 900 * MIB, START)).isEqualTo(START);
    long later = START + SECOND;
    assertThat(budget.bookTransfer(REPAIR, 3 * MIB, later)).isEqualTo(later);
    assertThat(budget.bookTransfer(REPAIR, MIB, later)).isGreaterThan(later + 90 * MILLI);
    assertThat(budget.bookTransfer(FOREGROUND, MIB, later)).isEqualTo(later);
    assertThat(budget.bookTransfer(REPAIR, MIB, later + 4 * SECOND)).isEqualTo(later + 4 * SECOND);
  }

  @Test
  void bookingsSurviveARackMatesStartButNotAReboot() {
    budget.configure(10, 0, START);
    budget.bookTransfer(FOREGROUND, 10 * MIB, START);
    budget.configure(10, 0, START + MILLI);
    assertThat(budget.bookTransfer(FOREGROUND, MIB, START)).isGreaterThan(START + SECOND);

    budget.configure(10, 0, 20 * SECOND);
    assertThat(budget.bookTransfer(REPAIR, MIB, 20 * SECOND)).isEqualTo(20 * SECOND + 100 * MILLI);
  }

  /** Plays streams of 1 MiB accesses for 1,000 s, and returns each class's MiB/s. */
  private static double[] race(
      double mibPerSecond, int foreground, Traffic other, int others, long foregroundPause) {
    Budget disk =
        new Budget(ByteBuffer.allocateDirect(Budget.BYTES), RepairPace.ofDisk(), () -> 5000);
    disk.configure(mibPerSecond, 0, START);
    long[] readyAt = new long[foreground + others];
    Arrays.fill(readyAt, START);
    double[] rates = new double[2];
    for (long now = START; now < START + 1000 * SECOND; ) {
      int next =
          IntStream.range(0, readyAt.length)
              .reduce((one, two) -> readyAt[two] < readyAt[one] ? two : one)
              .orElseThrow();
      now = readyAt[next];
      boolean first = next < foreground;
      readyAt[next] =
          disk.bookTransfer(first ? FOREGROUND : other, MIB, now) + (first ? foregroundPause : 0);
      rates[first ? 0 : 1] += 0.001;
    }
    return rates;
  }
}
