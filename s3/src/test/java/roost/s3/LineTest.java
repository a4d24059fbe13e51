package roost.s3;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import org.eclipse.jetty.server.Handler;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.util.Callback;
import org.junit.jupiter.api.Test;

class LineTest {
  private static final class SlowChange extends Handler.Abstract {
    @Override
    public boolean handle(Request request, Response response, Callback done) throws Exception {
      Line line =
          new Line(
              request,
              response,
              () -> false,
              new Successions().new Place("ann", request, null),
              "");
      var socket = request.getConnectionMetaData().getConnection().getEndPoint();
      socket.setIdleTimeout(100);
      Thread.sleep(1000);
      socket.setIdleTimeout(60_000);
      line.requireWaiting();
      done.succeeded();
      return true;
    }
  }

  @Test
  void aClientThatWaitsPastTheIdleTimeoutHasNotHungUp() throws Exception {
    InetAddress loopback = InetAddress.getLoopbackAddress();
    Server server = new Server(new InetSocketAddress(loopback, 0));
    server.setHandler(new SlowChange());
    server.start();
    try (Socket client = new Socket(loopback, server.getURI().getPort())) {
      client.getOutputStream().write("DELETE /key HTTP/1.0\r\n\r\n".getBytes(US_ASCII));
      assertThat(new String(client.getInputStream().readAllBytes(), US_ASCII)).contains("200 OK");
    } finally {
      server.stop();
    }
  }
}
