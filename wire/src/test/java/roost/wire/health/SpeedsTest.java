package roost.wire.health;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.List;
import org.junit.jupiter.api.Test;
import roost.wire.proto.Heartbeat;

class SpeedsTest {
  @Test
  void aSlowDiskAndSlowCoresAreNamed() {
    Speeds speeds =
        new Speeds(
            List.of(report("a", 90, 200, 20), report("b", 20, 190, 0), report("c", 100, 210, 200)));
    assertThat(speeds.slow()).containsExactlyInAnyOrder("a", "b");
    assertThat(speeds.slowParts("a"))
        .containsExactly("disk of /1: 20.0 MB/s, where 200.0 is usual");
    assertThat(speeds.slowParts("b")).containsExactly("cores: 22% of the usual speed");
    assertThat(speeds.pace("a")).isEqualTo(0.1);
    assertThat(speeds.pace("c")).isEqualTo(1);
  }

  @Test
  void aSoundDiskAmongQuickerOnesIsNot() {
    Speeds speeds = new Speeds(List.of(report("a", 0, 2000, 2000), report("b", 0, 2000, 180)));
    assertThat(speeds.slow()).isEmpty();
    assertThat(speeds.pace("b")).isEqualTo(0.09);
  }

  @Test
  void twoDisksAreTooFewToCompare() {
    assertThat(new Speeds(List.of(report("a", 9, 200), report("b", 1, 2))).slow()).isEmpty();
  }

  @Test
  void disksThatWereNeverMeasuredCountWithWhatTheyMove() {
    Heartbeat.Builder light = Heartbeat.newBuilder().setWorker("light");
    light.addDisksBuilder().setMovedPerSecond(9_000_000);
    light.addDisksBuilder().setMovedPerSecond(8_000_000);

    assertThat(new Speeds(List.of(light.build(), report("a", 0, 2))).slow()).containsExactly("a");
    assertThat(new Speeds(List.of(light.build(), report("a", 0, 30))).slow()).isEmpty();
  }

  @Test
  void coresThatOtherProgramsTakeAreNamedUnlessAllMachinesAreAsBusy() {
    Speeds speeds = new Speeds(List.of(waits("a", 98), waits("b", 0), waits("c", 0)));

    assertThat(speeds.slowParts("a"))
        .containsExactly("cores: other programs take them, so it waits 98 ms for one");
    assertThat(speeds.pace("a")).isCloseTo(0.01, within(0.001));
    assertThat(new Speeds(List.of(waits("a", 9), waits("b", 0), waits("c", 0))).slow()).isEmpty();
    assertThat(new Speeds(List.of(waits("a", 15), waits("b", 1), waits("c", 2))).slow())
        .containsExactly("a");
    assertThat(new Speeds(List.of(waits("a", 98), waits("b", 9), waits("c", 20))).slow()).isEmpty();
  }

  private static Heartbeat waits(String worker, long millis) {
    return Heartbeat.newBuilder()
        .setWorker(worker)
        .setCoreWaitMicros(1000 * millis)
        .setOthersTakeCores(true)
        .build();
  }

  private static Heartbeat report(String worker, long core, long... megabytesPerSecond) {
    Heartbeat.Builder report = Heartbeat.newBuilder().setWorker(worker).setCoreSpeed(core);
    for (long speed : megabytesPerSecond) {
      String folder = "/" + report.getDisksCount();
      report.addDisksBuilder().setFolder(folder).setBytesPerSecond(speed * 1_000_000);
    }
    return report.build();
  }
}
