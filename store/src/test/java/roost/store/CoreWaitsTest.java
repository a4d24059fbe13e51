package roost.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import roost.wire.proto.Heartbeat;

/** The worker has four cores, and its runner has started a program. */
class CoreWaitsTest {
  @TempDir Path proc;
  private CoreWaits waits;
  private long seconds;
  private long waitedMillis;
  private long programsTicks;

  @BeforeEach
  void start() throws IOException {
    waits = new CoreWaits(proc, 4);
    write("self/stat", stat(0));
    write("self/task/1/children", "");
    write("self/task/2/children", "7 9 ");
    write("7/stat", stat(0));
    write("7/task/7/children", "8 ");
    write("8/task/8/children", "");
  }

  @Test
  void aLongWaitIsToldAtOnceAndBlamedOnOtherProgramsOnceItHasLasted() throws IOException {
    assertThat(pass(5, 1, 0).getLongestCoreWaitMicros()).isEqualTo(1000);

    Heartbeat early = pass(1, 80, 0.1);
    assertThat(early.getLongestCoreWaitMicros()).isEqualTo(80_000);
    assertThat(early.getCoreWaitMicros()).isEqualTo(1000);
    Heartbeat later = pass(3, 80, 0.1);
    assertThat(later.getCoreWaitMicros()).isEqualTo(80_000);
    assertThat(later.getOthersTakeCores()).isTrue();
    assertThat(pass(3, 1, 0).getOthersTakeCores()).isFalse();
  }

  @Test
  void aWaitForTheWorkersOwnTasksIsNot() throws IOException {
    Heartbeat busy = pass(10, 80, 3.5);

    assertThat(busy.getLongestCoreWaitMicros()).isEqualTo(80_000);
    assertThat(busy.getOthersTakeCores()).isFalse();
  }

  private Heartbeat pass(int samples, long waitMillis, double programsCores) throws IOException {
    for (int i = 0; i < samples; i++) {
      seconds++;
      waitedMillis += 5 * waitMillis;
      programsTicks += Math.round(100 * programsCores);
      write("thread-self/schedstat", "1 %d %d\n".formatted(waitedMillis * 1_000_000, 5 * seconds));
      write("8/stat", stat(programsTicks));
      waits.sample(seconds * 1_000_000_000);
    }
    Heartbeat.Builder heartbeat = Heartbeat.newBuilder();
    waits.report(heartbeat);
    return heartbeat.build();
  }

  private static String stat(long ticksOfEndedChildren) {
    return "8 (a) b) S 1 2 3 0 -1 4 5 6 7 8 0 0 %d 0 20 0 1\n".formatted(ticksOfEndedChildren);
  }

  private void write(String name, String text) throws IOException {
    Path file = proc.resolve(name);
    Files.createDirectories(file.getParent());
    Files.writeString(file, text);
  }
}
