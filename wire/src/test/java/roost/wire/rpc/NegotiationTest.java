package roost.wire.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;
import roost.wire.Versions;
import roost.wire.access.Security;

class NegotiationTest {
  private static final int OURS = Versions.protocol();

  @Test
  void equalBuildsSpeakTheirNewestProtocol() throws IOException {
    try (EchoServer server = new EchoServer(Security.of(EchoServer.SECRET));
        Rpc rpc = new Rpc(EchoServer.SECRET);
        Exchange call =
            rpc.open(server.address(), EchoServer.ECHO, EchoServer.WORDS, EchoServer.TIMEOUT)) {
      assertThat(call.protocol()).isEqualTo(OURS);
    }
  }

  @Test
  void aNewerPeerIsMetAtOurProtocol() throws IOException {
    assertThat(agreedWith(Versions.OLDEST_PROTOCOL << 16 | (OURS + 7))).isEqualTo(OURS);
  }

  @Test
  void aPeerOfProtocolFourMustBeUpgraded() {
    assertThatThrownBy(() -> agreedWith(4))
        .hasMessageContaining("runs an older Roost, of protocol 4");
  }

  @Test
  void aPeerThatHasDroppedOurProtocolSaysSo() {
    assertThatThrownBy(() -> agreedWith((OURS + 1) << 16 | (OURS + 2)))
        .hasMessageContaining("Upgrade this Roost");
  }

  /** Takes the four bytes in which protocols up to 4 gave their one number. */
  private static int agreedWith(int range) throws IOException {
    InetAddress loopback = InetAddress.ofLiteral("127.0.0.1");
    try (ServerSocket port = new ServerSocket(0, 1, loopback);
        Link link = Link.connect("127.0.0.1:" + port.getLocalPort(), EchoServer.TIMEOUT);
        Socket peer = port.accept()) {
      ByteBuffer greeting =
          ByteBuffer.allocate(Greeting.BYTES).put(new byte[] {'R', 'o', 'o', 's'});
      peer.getOutputStream().write(greeting.putInt(range).array());
      var _ = Greeting.read(link);
      return link.protocol();
    }
  }
}
