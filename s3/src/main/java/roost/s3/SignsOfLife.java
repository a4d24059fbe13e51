package roost.s3;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.eclipse.jetty.http.HttpFields;
import org.eclipse.jetty.io.Content;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.util.BufferUtil;
import roost.client.cluster.Pause;

/**
 * Begins a slow copy's answer and sends spaces, as S3 does, since pyarrow gives up after three
 * silent seconds. The status is then 200, so a failure can only break the connection.
 */
final class SignsOfLife implements AutoCloseable {
  private static final Duration PAUSE = Duration.ofSeconds(1);

  /** curl wants a byte a second, and rounds down. */
  private static final String SPACES = " ".repeat(64);

  private final CountDownLatch over = new CountDownLatch(1);
  private final Thread sender;

  SignsOfLife(Response response) {
    sender = Thread.startVirtualThread(() -> send(response));
  }

  private void send(Response response) {
    try {
      while (!over.await(PAUSE.toMillis(), TimeUnit.MILLISECONDS)) {
        if (!response.isCommitted()) {
          // Later it could no longer warn of lost requests: see Line.
          response.getHeaders().put(HttpFields.CONNECTION_CLOSE);
        }
        Content.Sink.write(response, false, BufferUtil.toBuffer(Xml.start(response) + SPACES));
      }
    } catch (IOException | InterruptedException _) {
      // The client has gone, which the commit will see.
    }
  }

  @Override
  public void close() throws IOException {
    over.countDown();
    try {
      sender.join();
    } catch (InterruptedException e) {
      throw Pause.interrupted();
    }
  }
}
