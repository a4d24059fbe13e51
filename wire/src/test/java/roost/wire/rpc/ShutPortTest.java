package roost.wire.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import roost.wire.access.Credential;

class ShutPortTest {
  /** A port whose queue is full drops connections as a firewall does. */
  @Test
  @Timeout(120)
  void aNodeThatAnswersOnlyPingsIsOutOfReach() throws IOException {
    try (ServerSocket port = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        SocketChannel _ = SocketChannel.open(port.getLocalSocketAddress());
        SocketChannel _ = SocketChannel.open(port.getLocalSocketAddress());
        ScheduledExecutorService pings = Executors.newSingleThreadScheduledExecutor()) {
      Peer node = new Peer("127.0.0.1:" + port.getLocalPort(), Credential.parse("secret"));
      var _ = pings.scheduleAtFixedRate(node::heard, 0, 50, TimeUnit.MILLISECONDS);

      assertThatThrownBy(() -> Link.connect(node, Duration.ofSeconds(5)))
          .hasMessageContaining("no answer in time");
      node.heard();

      assertThat(node.isOutOfReach()).isTrue();
      node.reached();
      assertThat(node.isOutOfReach()).isFalse();
    }
  }
}
