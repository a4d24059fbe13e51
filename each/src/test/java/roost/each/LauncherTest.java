package roost.each;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assumptions.assumeThat;

import java.io.File;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import roost.api.TaskContext;
import roost.folders.DiskWatch;
import roost.folders.SpaceLedger.Gauge;
import roost.testing.KnownBug;

@Timeout(120)
class LauncherTest {
  private static final String DETACHED =
      "env -i setsid bash -c 'for fd in {3..255}; do exec {fd}<&-; done; exec \"$@\"' bash";

  /** Returns when Roost has collected a new orphan, and so has seen all older ones. */
  private static final String AWAIT_A_LOOK =
      "sh -c '(while kill -0 $$; do sleep 0.01; done) & echo $! >short'; "
          + "while kill -0 $(cat short); do sleep 0.01; done; ";

  @TempDir Path folder;

  @Test
  void stdoutThatCannotBeSavedFailsTheRunThoughItsProgramIgnoresThat() throws IOException {
    Path saved = folder.resolve("saved");
    try (Launcher launcher = new Launcher(context(), folder, Map.of())) {
      Launcher.Exit full = run(launcher, "/dev/full", "echo lost; true");
      assertThat(ownStatus(full)).isEqualTo(125);
      assertThat(full.output()).contains("No space left on device");
      assertThat(ownStatus(run(launcher, "" + folder, "echo lost"))).isEqualTo(125);

      assertThat(ownStatus(run(launcher, "" + saved, "sleep 1000 & exit 3"))).isEqualTo(3);
      assertThat(ownStatus(run(launcher, "" + saved, "echo a; echo b >/dev/stdout"))).isEqualTo(0);
      assertThat(saved).hasContent("a\nb\n");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "setsid", "timeout 100", DETACHED})
  void whatAProgramLeavesRunningIsWaitedFor(String starter) throws IOException {
    try (Launcher launcher = new Launcher(context(), folder, Map.of())) {
      String script = "%s sh -c 'sleep 0.3; echo whole >late' >/dev/null 2>&1 &".formatted(starter);
      assertThat(run(launcher, "", script).cutShort()).isEmpty();
      assertThat(folder.resolve("late")).hasContent("whole");
      assertThat(run(launcher, "", "sleep 1000 >/dev/null 2>&1 &").cutShort()).isEmpty();
    }
  }

  @ParameterizedTest
  @CsvSource({
    "KILL, false, 137",
    "KILL, true, 137",
    "TERM, false, 0",
    "TERM, true, 143",
    "PIPE, true, 0"
  })
  void aSignalThatEndsAnOrphanGivesTheRunItsStatus(
      String signal, boolean afterTheProgram, int status) throws IOException {
    try (Launcher launcher = new Launcher(context(), folder, Map.of())) {
      String orphan = "(%s sh -c 'echo $$ >pid; exec cat <>fifo' &)".formatted(DETACHED);
      String script =
          "mkfifo fifo; %s; until grep -qx cat /proc/$(cat pid)/comm; do sleep 0.01; done; "
              .formatted(orphan);
      String kill = AWAIT_A_LOOK + AWAIT_A_LOOK + "kill -%s $(cat pid)".formatted(signal);
      if (afterTheProgram) {
        kill = "(while kill -0 $$; do sleep 0.01; done; %s) &".formatted(kill);
      }
      Launcher.Exit exit = run(launcher, "", script + kill);
      assertThat(exit.status()).isEqualTo(status);
      assertThat(exit.output().contains("status of cat")).isEqualTo(status != 0);
      assertThat(run(launcher, "", "true").status()).isZero();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"kill $!", "kill -KILL $!"})
  void aScriptMayKillItsHelperAsItExits(String kill) throws IOException {
    try (Launcher launcher = new Launcher(context(), folder, Map.of())) {
      for (int i = 0; i < 20; i++) {
        Launcher.Exit exit = run(launcher, "", "yes >/dev/null & sleep 0.01; " + kill);
        assertThat(exit.status()).as(exit.output()).isZero();
      }
    }
  }

  /** It takes longer to tidy up than is excused without evidence. */
  private static final String SLOW_HELPER =
      """
      mkfifo fifo
      bash -c 'tidy() { : >tidying; sleep 8; exit 143; }; trap tidy TERM; echo $$ >pid
        while :; do read -t 0.1 <>fifo; done' &
      until [ -s pid ]; do sleep 0.01; done
      """;

  /** The shell has taken the signal, so that none is pending. */
  private static final String KILL_AND_SEE_IT_TIDY =
      "kill $!; until [ -e tidying ]; do sleep 0.01; done";

  @Test
  @KnownBug("Nothing tells that the script sent the signal, once it is over 3 s ago")
  void evenOneThatTakesLongToEnd() throws IOException {
    try (Launcher launcher = new Launcher(context(), folder, Map.of())) {
      Launcher.Exit exit = run(launcher, "", SLOW_HELPER + KILL_AND_SEE_IT_TIDY);
      assertThat(exit.status()).as(exit.output()).isZero();
    }
  }

  @Test
  @KnownBug("While the script goes on, an outsider's request to stop passes for its own")
  void anOrphanThatIsStoppedFromOutsideFailsItsRun() throws Exception {
    String script =
        """
        mkfifo fifo; (sh -c 'echo $$ >pid; exec cat <>fifo' & echo $! >orphan)
        while kill -0 $(cat orphan); do sleep 0.01; done
        """;
    assertThat(stopFromOutside(script)).isEqualTo(143);
  }

  /** A tracer would have signals that it ignores cut its writes short. */
  @Test
  void anOrphanIsNotTraced() throws IOException {
    try (Launcher launcher = new Launcher(context(), folder, Map.of())) {
      Launcher.Exit exit = run(launcher, "", "(sh -c 'sleep 1; cat /proc/$$/status >status' &)");
      assertThat(exit.status()).as(exit.output()).isZero();
    }
    assertThat(folder.resolve("status")).content().contains("TracerPid:\t0\n");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "while kill -0 $program; do sleep 0.01; done; sleep 0.3;"})
  void anOrphansCrashCountsThoughItHasAHandlerOrWasNotSeen(String delay) throws IOException {
    String crash = "bash -c 'trap \"trap - SEGV; kill -SEGV $$\" SEGV; %s kill -SEGV $$'";
    String script = "ulimit -c 0; export program=$$; (%s &)".formatted(crash);
    try (Launcher launcher = new Launcher(context(), folder, Map.of())) {
      assertThat(run(launcher, "", script.formatted(delay)).status()).isEqualTo(139);
    }
  }

  private int stopFromOutside(String script) throws Exception {
    try (Launcher launcher = new Launcher(context(), folder, Map.of())) {
      FutureTask<Launcher.Exit> running = new FutureTask<>(() -> run(launcher, "", script));
      Thread.ofPlatform().start(running);
      Path pid = folder.resolve("pid");
      while (!Files.exists(pid) || !Files.readString(pid).endsWith("\n")) {
        Thread.sleep(10);
      }
      long helper = Long.parseLong(Files.readString(pid).strip());
      ProcessHandle.of(helper).orElseThrow().destroy();
      return running.get().status();
    }
  }

  /** As xz does after a {@code kill}. No signal shows while the kernel frees its memory. */
  @Test
  void evenOneThatIsAlreadyDying() throws IOException {
    String script =
        """
        python3 -c 'if True:
          import mmap, signal
          held = mmap.mmap(-1, 1 << 29, mmap.MAP_SHARED | mmap.MAP_POPULATE)
          signal.raise_signal(15)' &
        while read -r _ _ _ _ _ _ _ _ flags _ </proc/$!/stat && [ $((flags & 4)) = 0 ]; do :; done
        exit 0
        """;
    try (Launcher launcher = new Launcher(context(), folder, Map.of())) {
      Launcher.Exit exit = run(launcher, "", script);
      assertThat(exit.status()).as(exit.output()).isZero();
    }
  }

  @Test
  void aLeftoverThatNeverEndsFailsTheRun() throws IOException {
    try (Launcher launcher = new Launcher(context(), folder, Map.of())) {
      assertThat(run(launcher, LauncherTest::roomy, 2, "yes >/dev/null 2>&1 &").cutShort())
          .contains("left yes");
    }
  }

  @Test
  void aPauseIsNoFailureOfTheProgram() throws IOException {
    try (Launcher launcher = new Launcher(context(), folder, Map.of())) {
      String paused = "(sleep 0.5; kill -CONT $$) & sleep 0.1; kill -STOP $$; echo on >went";
      assertThat(run(launcher, "", paused).status()).isZero();
      assertThat(folder.resolve("went")).exists();
      assertThatIOException()
          .isThrownBy(() -> run(launcher, LauncherTest::roomy, 1, "kill -STOP $$"))
          .withMessageContaining("paused");
    }
  }

  @Test
  void aDiskThatIsFullOnlyInTheMiddleOfARunIsNoticed() throws IOException {
    File full = folder.resolve("full").toFile();
    // The room returns once it has been looked at.
    Supplier<Gauge> disk = () -> full.delete() ? new Gauge(8L << 30, 3_900_000) : roomy();
    try (Launcher launcher = new Launcher(context(), folder, Map.of())) {
      String script = "touch full; while test -e full; do sleep 0.01; done";
      assertThat(run(launcher, disk, 60, script).diskWasFull()).isTrue();
      assertThat(run(launcher, disk, 60, "true").diskWasFull()).isFalse();
    }
  }

  @Test
  void soIsOneThatTheRunMayHaveFilledBetweenTwoLooks() throws IOException {
    Supplier<Gauge> disk = () -> new Gauge(64 << 20, 10 << 20);
    try (Launcher launcher = new Launcher(context(), folder, Map.of())) {
      assertThat(run(launcher, disk, 60, "head -c 11M /dev/zero >a; rm a").diskWasFull()).isTrue();
      assertThat(run(launcher, disk, 60, "head -c 1M /dev/zero >a; rm a").diskWasFull()).isFalse();
      assertThat(run(launcher, disk, 60, "head -c 11M /dev/zero >a").diskWasFull()).isFalse();
    }
  }

  @Test
  void whatPassesThroughAPipeFillsNoDisk() throws IOException {
    assumeThat(Files.getFileStore(folder).type()).isIn("ext4", "xfs");
    Supplier<Gauge> disk = () -> new Gauge(64 << 20, 10 << 20);
    try (Launcher launcher = new Launcher(context(), folder, Map.of())) {
      assertThat(run(launcher, disk, 60, "head -c 50M /dev/zero | wc -c").diskWasFull()).isFalse();
    }
    assertThat(DiskWatch.countsPagesIn(Path.of("/dev/shm"))).isFalse();
  }

  @Test
  void theJobsPathNeedNotHaveRoostsOwnTools() throws IOException {
    try (Launcher launcher = new Launcher(context(), folder, Map.of("PATH", "/nowhere"))) {
      assertThat(run(launcher, "", "exit 3").status()).isEqualTo(3);
    }
  }

  private Launcher.Exit run(Launcher launcher, String stdout, String script) throws IOException {
    DiskWatch disk = new DiskWatch(LauncherTest::roomy, System::nanoTime);
    return launcher.run(folder, disk, stdout, List.of("/bin/sh", "-c", script), 60, () -> false);
  }

  private Launcher.Exit run(Launcher launcher, Supplier<Gauge> gauge, int patience, String script)
      throws IOException {
    DiskWatch disk = new DiskWatch(gauge, System::nanoTime);
    return launcher.run(folder, disk, "", List.of("/bin/sh", "-c", script), patience, () -> false);
  }

  private static int ownStatus(Launcher.Exit exit) {
    assertThat(exit.cutShort()).isEmpty();
    return exit.status();
  }

  private static Gauge roomy() {
    return new Gauge(1L << 40, 1L << 39);
  }

  private TaskContext context() {
    return (TaskContext)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {TaskContext.class},
            (_, method, _) -> method.getName().equals("workFolder") ? folder : null);
  }
}
