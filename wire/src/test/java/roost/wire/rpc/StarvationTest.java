package roost.wire.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static roost.wire.rpc.EchoServer.ECHO;
import static roost.wire.rpc.EchoServer.SECRET;
import static roost.wire.rpc.EchoServer.WORDS;
import static roost.wire.rpc.EchoServer.echo;

import java.io.IOException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class StarvationTest {
  private static final int CALLERS = 20;

  static final class BusyNode {
    private BusyNode() {}

    public static void main(String[] args) throws IOException {
      try (RpcServer server = new RpcServer("127.0.0.1:0", SECRET)) {
        server.handle(
            ECHO,
            words -> {
              for (long start = System.nanoTime(); System.nanoTime() - start < 5_000_000; ) {
                Thread.onSpinWait();
              }
              return words;
            });
        server.start();
        System.out.println(server.address());
        var _ = System.in.read();
      }
    }
  }

  @Test
  void aNodeWhoseConnectionsKeepItBusyStillServesNewOnes() throws Exception {
    Process node =
        new ProcessBuilder(
                System.getProperty("java.home") + "/bin/java",
                "-Djdk.pollerMode=1",
                "-Djdk.virtualThreadScheduler.parallelism=1",
                "-cp",
                System.getProperty("java.class.path"),
                BusyNode.class.getName())
            .start();
    String address =
        node.inputReader()
            .lines()
            .filter(line -> line.startsWith("127."))
            .findFirst()
            .orElseThrow();
    try (ExecutorService threads = Executors.newCachedThreadPool();
        Rpc regulars = new Rpc(SECRET)) {
      try {
        Semaphore served = new Semaphore(0);
        for (int i = 0; i < CALLERS; i++) {
          var _ =
              threads.submit(
                  () -> {
                    while (true) {
                      echo(regulars, address);
                      served.release();
                    }
                  });
        }
        served.acquire(5 * CALLERS);
        for (int i = 0; i < 3; i++) {
          try (Rpc newcomer = new Rpc(SECRET)) {
            assertThat(echo(newcomer, address)).isEqualTo(WORDS);
          }
        }
      } finally {
        node.destroyForcibly();
      }
    }
  }
}
