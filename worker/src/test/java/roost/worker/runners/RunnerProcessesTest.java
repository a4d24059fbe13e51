package roost.worker.runners;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import roost.folders.WorkerFolder;
import roost.wire.access.Security;
import roost.wire.access.Tls;
import roost.wire.methods.RunnerMethods;
import roost.wire.proto.RunnerAttach;
import roost.wire.proto.RunnerConfig;
import roost.wire.proto.RunnerOrder;
import roost.wire.proto.WorkerEvent;
import roost.wire.rpc.Rpc;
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
  @TempDir Path otherDisk;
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
    start(
        "cd \"$0\" && mkdir locked && touch locked/file && chmod 0 locked"
            + " && rmdir \"$1\" && touch \"$1\" && echo made");
    assertThat(exit.get()).endsWith("made\n");

    processes.close();

    assertThat(WorkerFolder.tasks(disk)).isEmptyDirectory();
    assertThat(WorkerFolder.tasks(otherDisk)).isEmptyDirectory();
  }

  @Test
  void onlyARunnersOwnCredentialOpensItsSession() throws IOException {
    Runner runner = start("sleep 600");
    server.start();
    RunnerOrder order = RunnerOrder.newBuilder().setForgetJob(7).build();
    runner.send(order);

    try (Rpc another = new Rpc(Security.of(SECRET).newRunnerCredential(), Tls.ON);
        Rpc itself = new Rpc(SECRET)) {
      assertThatThrownBy(() -> firstOrder(another, runner)).hasMessageContaining("not waiting");
      assertThat(firstOrder(itself, runner)).isEqualTo(order);
    }
  }

  private RunnerOrder firstOrder(Rpc rpc, Runner runner) throws IOException {
    RunnerAttach attach = RunnerAttach.newBuilder().setRunner(runner.id()).build();
    try (var session =
        rpc.open(server.address(), RunnerMethods.ATTACH, attach, Duration.ofDays(1))) {
      return session.receive(RunnerOrder.parser());
    }
  }

  @Test
  void theThreadThatDeletesARunnersJarHoldsNoCarrierIfTheDiskHangs() throws Exception {
    start("exit");
    exit.get();

    assertThat(endedOn.isVirtual()).isFalse();
  }

  private Runner start(String script) {
    RunnerConfig config =
        RunnerConfig.newBuilder()
            .setSecret(SECRET)
            .addDisks(disk.toString())
            .addDisks(otherDisk.toString())
            .build();
    processes =
        new RunnerProcesses(
            (own, _) ->
                List.of("sh", "-c", script, own.getFirst().toString(), own.getLast().toString()),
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
