package roost.worker.runners;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import roost.folders.WorkerFolder;
import roost.wire.proto.RunnerConfig;
import roost.wire.proto.WorkerEvent;
import roost.wire.rpc.RpcServer;

/** Shell scripts stand in for the runner JVM. */
@Timeout(60)
class RunnerProcessesTest implements Runner.Listener {
  private static final String SECRET = "a-very-secret-word";

  private final CompletableFuture<String> exit = new CompletableFuture<>();
  private RpcServer server;
  private RunnerProcesses processes;
  private Path pipe;
  @TempDir Path disk;
  private volatile Thread endedOn;

  @BeforeEach
  void makePipe(@TempDir Path folder) throws Exception {
    server = new RpcServer("127.0.0.1:0", SECRET);
    pipe = folder.resolve("pipe");
    assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor()).isZero();
  }

  @AfterEach
  void stop() throws IOException {
    processes.close();
    server.close();
  }

  @Test
  void anExitIsReportedWithItsCodeAndTheEndOfItsOutput() throws Exception {
    start("head -c 1 >/dev/null; seq 100000; echo last words >&2; exit 7");

    assertThat(exit.get())
        .contains("code 7")
        .endsWith("100000\nlast words\n")
        .hasSizeLessThan(5000);
  }

  @Test
  void theSecretComesOnStandardInputOnly() throws Exception {
    start(
        "find() { grep -ac a-very-secre[t]; }; env | find; find </proc/$$/cmdline; head -c 28 | find");

    assertThat(exit.get()).endsWith("0\n0\n1\n");
  }

  @Test
  void anOrphanDoesNotOutliveARunnerThatExits() throws Exception {
    start("exec 3>" + pipe + "; (sleep 600 &); echo started >&3");

    // The pipe ends only when every process that has it open is gone.
    assertThat(Files.readString(pipe)).isEqualTo("started\n");
  }

  @Test
  void aKillReachesAStoppedRunnerAndThoseWhoLeftItsGroup() throws Exception {
    Runner runner =
        start("exec 3>" + pipe + "; setsid sh -c 'echo >&3; sleep 600' & kill -STOP $$");

    try (var output = Files.newInputStream(pipe)) {
      assertThat(output.read()).isEqualTo('\n');
      runner.kill();
      assertThat(output.read()).isEqualTo(-1);
    }
  }

  @Test
  void whateverARunnerLeavesInItsFolderGoesWithIt() throws Exception {
    start("cd \"$0\" && mkdir locked && touch locked/file && chmod 0 locked && echo made");
    assertThat(exit.get()).endsWith("made\n");

    processes.close();

    assertThat(WorkerFolder.tasks(disk)).isEmptyDirectory();
  }

  @Test
  void theThreadThatDeletesARunnersJarHoldsNoCarrierIfTheDiskHangs() throws Exception {
    start("exit");
    exit.get();

    assertThat(endedOn.isVirtual()).isFalse();
  }

  private Runner start(String script) {
    RunnerConfig config =
        RunnerConfig.newBuilder().setSecret(SECRET).addDisks(disk.toString()).build();
    processes =
        new RunnerProcesses(
            (own, _) -> List.of("sh", "-c", script, own.getFirst().toString()),
            _ -> false,
            1 << 30,
            () -> config,
            server);
    return processes.start(this, Runner.Code.ROOSTS);
  }

  @Override
  public void onEvent(Runner runner, WorkerEvent event) {}

  @Override
  public void onExit(Runner runner, String cause, String output) {
    endedOn = Thread.currentThread();
    exit.complete(cause + "\n" + output);
  }
}
