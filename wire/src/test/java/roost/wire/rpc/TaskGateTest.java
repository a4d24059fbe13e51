package roost.wire.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static roost.wire.rpc.EchoServer.ECHO;
import static roost.wire.rpc.EchoServer.ECHO_PAYLOAD;
import static roost.wire.rpc.EchoServer.WORDS;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import roost.wire.RoostException;
import roost.wire.access.Security;
import roost.wire.access.Tls;
import roost.wire.methods.RunnerMethods;
import roost.wire.proto.Counter;
import roost.wire.proto.FindKept;
import roost.wire.proto.FoundKept;

@Timeout(60)
class TaskGateTest {
  private static final long JOB = Long.MAX_VALUE;
  private static final Duration FOREVER = Duration.ofDays(1);

  private final Security node = new Security(EchoServer.SECRET, Tls.ON, List.of("gone"));
  private final Rpc task = new Rpc(node.taskCredential(JOB, "a".repeat(48)), Tls.ON);
  private volatile boolean running = true;
  private RpcServer server;

  @BeforeEach
  void start() throws IOException {
    server = new RpcServer("127.0.0.1:0", node);
    server.admitTasksBy((_, _) -> running);
    server.handle(ECHO, words -> words);
    server.handle(RunnerMethods.FIND_KEPT, _ -> FoundKept.getDefaultInstance());
    server.stream(
        ECHO_PAYLOAD,
        (words, call) -> {
          call.timeout(FOREVER);
          call.send(words);
          call.receive(Counter.parser());
        });
    server.start();
  }

  @AfterEach
  void stop() throws IOException {
    task.close();
    server.close();
  }

  @Test
  void aJobsEndReachesOpenConnectionsAndStreams() throws IOException {
    try (Exchange stream = task.open(server.address(), ECHO_PAYLOAD, WORDS, FOREVER)) {
      assertThat(stream.receive(Counter.parser())).isEqualTo(WORDS);
      assertThat(EchoServer.echo(task, server.address())).isEqualTo(WORDS);

      running = false;

      assertThatThrownBy(() -> EchoServer.echo(task, server.address()))
          .hasMessageContaining("has ended");
      assertThatThrownBy(() -> stream.receive(Counter.parser())).isInstanceOf(RoostException.class);
    }
  }

  @Test
  void aRequestMayNameOnlyTheTasksOwnJob() throws IOException {
    assertThat(findKept(JOB).getOutputsList()).isEmpty();
    assertThatThrownBy(() -> findKept(7)).hasMessageContaining("acts for no other");
  }

  @Test
  void aWithdrawnAnalystsTaskIsRefusedWhileItsJobRuns() {
    try (Rpc gone = new Rpc(node.taskCredential(JOB, "gone"), Tls.ON)) {
      assertThatThrownBy(() -> EchoServer.echo(gone, server.address()))
          .hasMessageContaining("not accept");
    }
  }

  @Test
  void aRunnersOwnCredentialReadsNothing() {
    try (Rpc runner = new Rpc(node.newRunnerCredential(), Tls.ON)) {
      assertThatThrownBy(() -> EchoServer.echo(runner, server.address()))
          .hasMessageContaining("takes a credential of role 'task'");
    }
  }

  private FoundKept findKept(long job) throws RoostException {
    FindKept request = FindKept.newBuilder().setJob(job).build();
    return task.call(server.address(), RunnerMethods.FIND_KEPT, request, FOREVER);
  }
}
