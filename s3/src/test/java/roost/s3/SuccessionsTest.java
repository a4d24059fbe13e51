package roost.s3;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Instant;
import org.eclipse.jetty.server.Handler;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.util.Callback;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import roost.testing.KnownBug;

class SuccessionsTest {
  private final InetAddress loopback = InetAddress.getLoopbackAddress();
  private final Server server = new Server(new InetSocketAddress(loopback, 0));

  private static final class Changes extends Handler.Abstract {
    private final Successions successions = new Successions();

    @Override
    public boolean handle(Request request, Response response, Callback done) {
      Instant signed = Instant.ofEpochSecond(request.getHeaders().getLongField("Signed"));
      Successions.Place place = successions.new Place("ann", request, signed);
      if (place.isOutdated("key")) {
        response.setStatus(503);
      } else {
        place.noteDone("key");
      }
      done.succeeded();
      return true;
    }
  }

  @BeforeEach
  void start() throws Exception {
    server.setHandler(new Changes());
    server.start();
  }

  @AfterEach
  void stop() throws Exception {
    server.stop();
  }

  @Test
  void onlyOneMachinesDatesAreComparedBehindAProxy() throws IOException {
    assertThat(change(500, "X-Forwarded-For: quick, first-proxy")).contains("200 OK");
    assertThat(change(200, "X-Forwarded-For: slow, first-proxy")).contains("200 OK");
    assertThat(change(200, "X-Forwarded-For: quick, other-proxy")).contains(" 503 ");
  }

  @Test
  @KnownBug("Through a tunnel, a machine whose clock is slow looks like a request that was held up")
  void andBehindATunnel() throws IOException {
    assertThat(change(500, "User-Agent: quick")).contains("200 OK");
    assertThat(change(200, "User-Agent: slow")).contains("200 OK");
  }

  private String change(long signedSecond, String header) throws IOException {
    try (Socket client = new Socket(loopback, server.getURI().getPort())) {
      String request = "DELETE /key HTTP/1.0\r\nSigned: " + signedSecond + "\r\n" + header;
      client.getOutputStream().write((request + "\r\n\r\n").getBytes(US_ASCII));
      return new String(client.getInputStream().readAllBytes(), US_ASCII);
    }
  }
}
