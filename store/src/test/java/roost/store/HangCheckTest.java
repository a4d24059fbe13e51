package roost.store;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import roost.store.disk.Disk;

class HangCheckTest {
  private final LongSupplier busy = new AtomicLong()::incrementAndGet;
  private final LongSupplier still = new AtomicLong(7)::get;

  @Test
  void anOperationMayWaitLongerWhileEveryDiskFinishesWrites() {
    assertThat(secondsUntilHung(still)).isEqualTo(21);
    assertThat(secondsUntilHung(busy, still)).isEqualTo(21);
    assertThat(secondsUntilHung(busy, busy)).isEqualTo(61);
  }

  @Test
  void aDiskThatNobodyWaitsForIsSound() {
    assertThat(new HangCheck(_ -> false, List.of(still), 0).evidence(SECONDS.toNanos(99)))
        .isEmpty();
  }

  @Test
  void theCountIsThatOfFinishedWrites(@TempDir Path root) throws IOException {
    DeviceWrites writes = new DeviceWrites(root.resolve("stat"));
    assertThat(writes.getAsLong()).isZero();
    Files.writeString(writes.statistics(), "     11    12   13  14      15 16 17 18  0 20 21\n");
    assertThat(writes.getAsLong()).isEqualTo(15);
  }

  private static int secondsUntilHung(LongSupplier... disks) {
    HangCheck check = new HangCheck(now -> now > Disk.HUNG_NANOS, List.of(disks), 0);
    return IntStream.range(0, 99)
        .filter(second -> check.evidence(SECONDS.toNanos(second)).isPresent())
        .findFirst()
        .orElseThrow();
  }
}
