package roost.store.reconcile;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import roost.throttle.Throttle;
import roost.wire.proto.Traffic;

class DiskDemandTest {
  private static final long MIB = 1 << 20;
  private static final long SECOND = 1_000_000_000;

  @Test
  void slowReadingOfADiskWithoutALimitIsDemand(@TempDir Path folder)
      throws IOException, InterruptedException {
    Throttle throttle =
        Throttle.create(
            folder.resolve("budget"), List.of(folder), null, Throttle.Limits.OFF, 1 << 30);
    DiskDemand demand = new DiskDemand(throttle, MIB);
    throttle.disk(Traffic.REPAIR, 1, 0, 4 * MIB);
    demand.noteOwnRead(4 * MIB);
    assertThat(demand.isPresent(0)).isFalse();

    throttle.disk(Traffic.REPAIR, 1, 0, 4 * MIB);
    assertThat(demand.isPresent(0)).as("another worker's repair").isTrue();

    throttle.disk(Traffic.FOREGROUND, 2, 0, 4 * MIB);
    while (throttle.diskIsWanted()) {
      Thread.sleep(10);
    }

    assertThat(demand.isPresent(20 * SECOND)).isTrue();
    assertThat(demand.isPresent(25 * SECOND)).as("between a slow task's reads").isTrue();
    assertThat(demand.isPresent(31 * SECOND)).as("once the reading has stopped").isFalse();
  }
}
