package roost.throttle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static roost.wire.proto.Traffic.FOREGROUND;
import static roost.wire.proto.Traffic.REPAIR;
import static roost.wire.proto.Traffic.URGENT_REPAIR;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import roost.testing.KnownBug;
import roost.wire.proto.Traffic;

/**
 * Plays streams of requests on a disk with 8 ms seeks, at a speed that the turns are never told.
 */
class DiskTurnsTest {
  private static final long MILLI = 1_000_000;
  private static final long SECOND = 1000 * MILLI;
  private static final long START = 5000 * SECOND;
  private static final long PLAY_NANOS = 600 * SECOND;
  private static final int MIB = 1 << 20;

  /** After each request it rests for {@code rest} times as long as that took. */
  private static final class Stream {
    final Traffic traffic;
    final int bytes;
    final int rest;
    long arrival = START;
    double share;

    Stream(Traffic traffic, int bytes, int rest) {
      this.traffic = traffic;
      this.bytes = bytes;
      this.rest = rest;
    }
  }

  private final DiskTurns turns =
      new DiskTurns(
          ByteBuffer.allocateDirect(DiskTurns.LANE_BYTES),
          ByteBuffer.allocateDirect(DiskTurns.SHARES_BYTES));
  private final List<Stream> streams = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(ints = {5, 50, 200, 2000})
  void repairGetsItsShareOfABusyDiskHoweverManyStreamsCompete(int mibPerSecond) {
    for (int[] counts : new int[][] {{1, 1}, {16, 1}, {1, 40}, {16, 40}}) {
      streams.clear();
      turns.reset(0);
      add(counts[0], FOREGROUND, 8 * MIB, 0);
      add(counts[1], REPAIR, MIB, 0);
      play(mibPerSecond);
      assertThat(share(REPAIR)).isCloseTo(0.15, within(0.01));
      assertThat(share(FOREGROUND)).isCloseTo(0.85, within(0.01));
    }
  }

  @Test
  void repairPaysForOperationsThatMoveNoBytes() {
    add(4, FOREGROUND, 8 * MIB, 0);
    add(4, REPAIR, 0, 0);
    play(200);
    assertThat(share(REPAIR)).isCloseTo(0.15, within(0.01));
  }

  @Test
  void aTaskThatReadsAndComputesInTurnStillWantsItsDisk() {
    add(1, FOREGROUND, 8 * MIB, 1);
    add(4, REPAIR, 8 * MIB, 0);
    play(200);
    assertThat(share(REPAIR)).isBetween(0.1, 0.2);
    assertThat(share(FOREGROUND)).isGreaterThan(0.42);
  }

  @Test
  void lastCopiesGetHalf() {
    add(8, FOREGROUND, 8 * MIB, 0);
    add(4, URGENT_REPAIR, MIB, 0);
    play(50);
    assertThat(share(URGENT_REPAIR)).isCloseTo(0.5, within(0.02));
  }

  @Test
  void repairTakesAnIdleDisk() {
    add(1, REPAIR, MIB, 0);
    play(50);
    assertThat(share(REPAIR)).isCloseTo(1, within(0.01));
  }

  @Test
  void repairTakesWhatATrickleLeaves() {
    add(1, FOREGROUND, MIB, 40);
    add(4, REPAIR, MIB, 0);
    play(50);
    assertThat(share(REPAIR)).isGreaterThan(0.85);
  }

  @Test
  void shortRequestsOvertakeLongOnesButDoNotStarveThem() {
    add(7, FOREGROUND, 16 * MIB, 0);
    add(1, FOREGROUND, MIB, 0);
    play(200);
    assertThat(streams.getLast().share).isGreaterThan(0.125);
    assertThat(streams).allMatch(stream -> stream.share > 0.04);
  }

  @Test
  void theBetterClaimOfAnotherProcessGoesFirstUnlessItIsDropped() {
    long lease = turns.tryTake(START, MIB, START);
    assertThat(turns.tryTake(START + 1, MIB, START + MILLI)).isEqualTo(DiskTurns.FREE);
    turns.finish(lease, FOREGROUND, MIB, 2 * MILLI, START + 2 * MILLI);

    assertThat(turns.tryTake(START + 2, MIB, START + 2 * MILLI)).isEqualTo(DiskTurns.FREE);
    assertThat(turns.tryTake(START + 2, MIB, START + 10 * MILLI)).isNotEqualTo(DiskTurns.FREE);
  }

  @Test
  void aHolderThatNeverFinishesHoldsUpTheOthersOnce() {
    long dead = turns.tryTake(START, MIB, START);
    assertThat(turns.tryTake(START, MIB, START + SECOND / 2)).isEqualTo(DiskTurns.FREE);

    long later = START + 2 * SECOND;
    long lease = turns.tryTake(START, MIB, later);
    assertThat(lease).isNotEqualTo(DiskTurns.FREE);
    turns.finish(lease, FOREGROUND, MIB, MILLI, later + MILLI);
    assertThat(turns.tryTake(START, MIB, later + MILLI)).isNotEqualTo(DiskTurns.FREE);

    turns.finish(dead, FOREGROUND, MIB, 2 * SECOND, later + MILLI);
    assertThat(turns.tryTake(START, MIB, later + 2 * MILLI))
        .as("a late finish ends nobody else's turn")
        .isEqualTo(DiskTurns.FREE);
  }

  private void add(int count, Traffic traffic, int bytes, int rest) {
    for (int i = 0; i < count; i++) {
      streams.add(new Stream(traffic, bytes, rest));
    }
  }

  private double share(Traffic traffic) {
    return streams.stream().filter(s -> s.traffic == traffic).mapToDouble(s -> s.share).sum();
  }

  private void play(int mibPerSecond) {
    for (long now = START; now < START + PLAY_NANOS; ) {
      Stream best = null;
      long bestRank = DiskTurns.NOT_YET;
      for (Stream stream : streams) {
        long rank = turns.rank(stream.traffic, stream.bytes, stream.arrival, now);
        if (stream.arrival <= now && rank < bestRank) {
          best = stream;
          bestRank = rank;
        }
      }
      if (best == null) {
        now += MILLI;
        continue;
      }
      long lease = turns.tryTake(bestRank, best.bytes, now);
      assertThat(lease).isNotEqualTo(DiskTurns.FREE);
      long nanos = 8 * MILLI + SECOND * best.bytes / MIB / mibPerSecond;
      now += nanos;
      turns.finish(lease, best.traffic, best.bytes, nanos, now);
      best.share += (double) nanos / PLAY_NANOS;
      best.arrival = now + best.rest * nanos;
    }
  }

  @Test
  @KnownBug("nothing tells a turn that a jar's code keeps taking out of order from a fair one")
  void aProcessThatAlwaysJumpsTheQueueKeepsNobodyOutForLong() {
    long lease = turns.tryTake(Long.MIN_VALUE, MIB, START);
    long othersLease = DiskTurns.FREE;
    for (long now = START;
        now < START + PLAY_NANOS && othersLease == DiskTurns.FREE;
        now += SECOND) {
      turns.finish(lease, FOREGROUND, MIB, MILLI, now);
      lease = turns.tryTake(Long.MIN_VALUE, MIB, now);
      othersLease = turns.tryTake(turns.rank(FOREGROUND, MIB, START, now), MIB, now);
    }
    assertThat(othersLease).isNotEqualTo(DiskTurns.FREE);
  }
}
