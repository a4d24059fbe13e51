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

class UplinkTest {
  private static final long MILLI = 1_000_000;
  private static final long SECOND = 1000 * MILLI;
  private static final long START = 5000 * SECOND;
  private static final int MIB = 1 << 20;

  private final Uplink link = new Uplink(ByteBuffer.allocateDirect(Uplink.BYTES), () -> 5000);

  @Test
  void accessesQueueAtTheGivenRate() {
    link.configure(10, START);
    assertThat(link.book(FOREGROUND, MIB, START)).isEqualTo(START + 100 * MILLI);
    assertThat(link.book(FOREGROUND, MIB, START)).isEqualTo(START + 200 * MILLI);
  }

  @Test
  void idleTimeIsNotSavedUp() {
    link.configure(10, START);
    long later = START + 60 * SECOND;
    assertThat(link.book(FOREGROUND, MIB, later)).isGreaterThan(later + 95 * MILLI);
  }

  @Test
  void repairGetsItsShareOfABusyLinkHoweverManyStreamsCompete() {
    for (int[] streams : new int[][] {{1, 1}, {16, 1}, {1, 8}, {16, 8}}) {
      double[] rates = race(10, streams[0], REPAIR, streams[1], 0);
      assertThat(rates[1]).isBetween(1.0, 2.0);
      assertThat(rates[0] + rates[1]).isCloseTo(10, within(0.2));
    }
  }

  @Test
  void repairThatBooksFarAheadDelaysAJobByItsShareAlone() {
    link.configure(10, START);
    long now = link.book(FOREGROUND, MIB, START);
    link.book(REPAIR, 100 * MIB, START);
    for (int access = 1; access < 85; access++) {
      now = link.book(FOREGROUND, MIB, now);
    }
    assertThat(now - START).isCloseTo(10 * SECOND, within(50 * MILLI));
  }

  @Test
  void urgentRepairGetsHalf() {
    assertThat(race(10, 8, URGENT_REPAIR, 4, 0)[1]).isCloseTo(5, within(0.2));
  }

  @Test
  void theLeadersGrantSpacesRepairOutButNotALastCopy() {
    link.configure(0, START);
    link.grantRepair(10 * MIB);

    assertThat(link.book(REPAIR, MIB, START)).isEqualTo(START);
    assertThat(link.book(REPAIR, MIB, START)).isEqualTo(START + 100 * MILLI);
    assertThat(link.book(URGENT_REPAIR, MIB, START)).isEqualTo(START);
    assertThat(link.use().getRepair()).isEqualTo(3 * MIB);
    link.grantRepair(0);
    assertThat(link.book(REPAIR, MIB, START)).isEqualTo(START);
  }

  @Test
  void repairTakesAnIdleLinkAndWhatATrickleLeaves() {
    assertThat(race(10, 0, REPAIR, 4, 0)[1]).isCloseTo(10, within(0.2));
    assertThat(race(10, 1, REPAIR, 4, 10 * SECOND)[1]).isGreaterThan(8);
  }

  @Test
  void withoutALimitOnlyRepairBesideForegroundWorkWaits() {
    link.configure(0, START);
    assertThat(link.book(REPAIR, 100 * MIB, START)).isEqualTo(START);
    assertThat(link.book(FOREGROUND, 900 * MIB, START)).isEqualTo(START);
    long later = START + SECOND;
    assertThat(link.book(REPAIR, 3 * MIB, later)).isEqualTo(later);
    assertThat(link.book(REPAIR, MIB, later)).isGreaterThan(later + 90 * MILLI);
    assertThat(link.book(FOREGROUND, MIB, later)).isEqualTo(later);
    assertThat(link.book(REPAIR, MIB, later + 4 * SECOND)).isEqualTo(later + 4 * SECOND);
  }

  @Test
  void bookingsSurviveARackMatesStartButNotAReboot() {
    link.configure(10, START);
    link.book(FOREGROUND, 10 * MIB, START);
    link.configure(10, START + MILLI);
    assertThat(link.book(FOREGROUND, MIB, START)).isGreaterThan(START + SECOND);

    link.configure(10, 20 * SECOND);
    assertThat(link.book(REPAIR, MIB, 20 * SECOND)).isEqualTo(20 * SECOND + 100 * MILLI);
  }

  /** Plays streams of 1 MiB accesses for 1,000 s, and returns each class's MiB/s. */
  private static double[] race(
      double mibPerSecond, int foreground, Traffic other, int others, long foregroundPause) {
    Uplink link = new Uplink(ByteBuffer.allocateDirect(Uplink.BYTES), () -> 5000);
    link.configure(mibPerSecond, START);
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
          link.book(first ? FOREGROUND : other, MIB, now) + (first ? foregroundPause : 0);
      rates[first ? 0 : 1] += 0.001;
    }
    return rates;
  }
}
