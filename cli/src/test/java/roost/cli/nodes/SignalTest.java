package roost.cli.nodes;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class SignalTest {
  static final class Node {
    private Node() {}

    public static void main(String[] args) throws IOException, InterruptedException {
      new LogOptions().start("w1");
      System.out.println("started");
      Thread.sleep(Duration.ofMinutes(1));
    }
  }

  @Test
  void aNodeSaysWhichSignalStoppedIt() throws IOException {
    String java = System.getProperty("java.home") + "/bin/java";
    Process node =
        new ProcessBuilder(java, "-cp", System.getProperty("java.class.path"), Node.class.getName())
            .start();
    assertThat(node.inputReader().lines().anyMatch("started"::equals)).isTrue();

    node.toHandle().destroy();

    assertThat(new String(node.getErrorStream().readAllBytes(), UTF_8)).contains("it got SIGTERM");
  }
}
