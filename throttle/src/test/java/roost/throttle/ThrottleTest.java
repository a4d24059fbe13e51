package roost.throttle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static roost.wire.proto.Traffic.FOREGROUND;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import roost.throttle.Throttle.Limits;
import roost.wire.proto.Traffic;

class ThrottleTest {
  private static final Limits ONE_MIB = new Limits(1, 0, 1);
  private static final long AN_HOUR_OF_BYTES = 3600L << 20;
  private static final long HALF_AN_HOUR_NANOS = 1800_000_000_000L;

  private static final List<Path> DISKS = List.of(Path.of("/d1"), Path.of("/d10"));

  @TempDir Path folder;

  @Test
  void aRunnerSharesItsWorkersDisk() throws IOException {
    Throttle worker = Throttle.create(folder.resolve("disk"), DISKS, null, ONE_MIB, 1 << 30);
    Throttle runner = Throttle.open(folder.resolve("disk"), DISKS, null, ONE_MIB);
    worker.bookDisk(FOREGROUND, 1, 0, AN_HOUR_OF_BYTES);
    assertThat(isFarOff(runner.bookDisk(FOREGROUND, 2, 0, 1))).isTrue();
  }

  @Test
  void aLargeRequestThatStillRunsBoundsTheDisksSpeedAndASmallOneSaysNothing() throws IOException {
    Throttle disk = Throttle.create(folder.resolve("disk"), DISKS, null, Limits.OFF, 1 << 30);
    List<Long> speeds = new ArrayList<>();
    FileWork slow =
        () -> {
          Throttle.awaitTime(System.nanoTime() + 1_000_000_000);
          speeds.add(disk.takeDiskSpeed());
        };

    disk.inTurn(FOREGROUND, 1, 0, 256 << 10, slow);
    disk.inTurn(FOREGROUND, 1, 0, 4 << 20, slow);

    assertThat(speeds.getFirst()).isZero();
    assertThat(speeds.getLast()).isBetween(1L, 4L << 20);
  }

  @Test
  void eachDiskHasItsOwnBudgetInMemoryThatRunnersShare() throws IOException {
    SharedMemory memory = SharedMemory.create();
    Throttle worker = Throttle.create(memory.path(), DISKS, null, ONE_MIB, 1 << 30);
    Throttle runner = Throttle.open(memory.path(), DISKS, null, ONE_MIB);
    worker.on(Path.of("/d10/a")).bookDisk(FOREGROUND, 1, 0, AN_HOUR_OF_BYTES);
    Throttle second = runner.on(Path.of("/d10/b"));
    assertThat(isFarOff(second.bookDisk(FOREGROUND, 2, 0, 1))).isTrue();
    assertThat(isFarOff(second.on(Path.of("/d1/b")).bookDisk(FOREGROUND, 2, 0, 1))).isFalse();
  }

  @Test
  void thatMemoryCannotBeCutShort() throws IOException {
    Path file = SharedMemory.create().path();
    Throttle.create(file, DISKS, null, Limits.OFF, 1 << 30);
    long size = Files.size(file);

    assertThatThrownBy(() -> Files.write(file, new byte[0])).isInstanceOf(IOException.class);
    assertThat(file).hasSize(size);
  }

  @Test
  void rackMatesShareEachDirectionOfTheUplinkButNotTheirDisks() throws IOException {
    Throttle one =
        Throttle.create(folder.resolve("a"), DISKS, folder.resolve("uplink"), ONE_MIB, 1 << 30);
    one.bookSend(FOREGROUND, AN_HOUR_OF_BYTES);
    Throttle two =
        Throttle.create(folder.resolve("b"), DISKS, folder.resolve("uplink"), ONE_MIB, 1 << 30);
    assertThat(isFarOff(two.bookSend(FOREGROUND, 1))).isTrue();
    assertThat(isFarOff(two.bookReceive(FOREGROUND, 1))).isFalse();
    assertThat(isFarOff(two.bookDisk(FOREGROUND, 1, 0, 1))).isFalse();
  }

  @Test
  void aRestartChangesTheLimits() throws IOException {
    Throttle.create(folder.resolve("disk"), DISKS, null, ONE_MIB, 1 << 30);
    Throttle again = Throttle.create(folder.resolve("disk"), DISKS, null, Limits.OFF, 1 << 30);
    assertThat(isFarOff(again.bookDisk(FOREGROUND, 1, 0, AN_HOUR_OF_BYTES))).isFalse();
  }

  @Test
  void anInterruptEndsAWaitAndStaysSet() throws IOException {
    Throttle throttle = Throttle.create(folder.resolve("disk"), DISKS, null, ONE_MIB, 1 << 30);
    Thread.currentThread().interrupt();
    throttle.disk(FOREGROUND, 1, 0, AN_HOUR_OF_BYTES);
    assertThat(Thread.interrupted()).isTrue();
  }

  static LongStream damage() {
    return LongStream.of(
        -1,
        Long.MIN_VALUE,
        Long.MAX_VALUE,
        Double.doubleToLongBits(1e30),
        System.nanoTime() + 2 * HALF_AN_HOUR_NANOS);
  }

  @ParameterizedTest
  @MethodSource("damage")
  @Timeout(30)
  void noNumberInTheSharedMemoryHoldsAnybodyUp(long number) throws IOException {
    Path file = folder.resolve("disk");
    Throttle worker = Throttle.create(file, DISKS, null, Limits.OFF, 1 << 30);
    ByteBuffer damage = ByteBuffer.allocate((int) Files.size(file)).order(ByteOrder.nativeOrder());
    while (damage.hasRemaining()) {
      damage.putLong(number);
    }

    for (Traffic traffic : List.of(FOREGROUND, Traffic.REPAIR, Traffic.URGENT_REPAIR)) {
      Files.write(file, damage.array(), StandardOpenOption.WRITE);
      for (Throttle user : List.of(worker, Throttle.open(file, DISKS, null, Limits.OFF))) {
        user.inTurn(traffic, 1, 0, 1 << 20, () -> {});
        user.inTurn(traffic, 1, 0, 1 << 20, () -> {});
        assertThat(isFarOff(user.bookDisk(traffic, 1, 0, 1 << 20))).isFalse();
        assertThat(isFarOff(user.bookSend(traffic, 1 << 20))).isFalse();
      }
    }
  }

  @Test
  void negativeLimitsAreRefused() {
    assertThatThrownBy(() -> new Limits(-1, 0, 0)).hasMessageContaining("disk -1.0 MiB/s");
  }

  private static boolean isFarOff(long end) {
    return end - System.nanoTime() > HALF_AN_HOUR_NANOS;
  }
}
