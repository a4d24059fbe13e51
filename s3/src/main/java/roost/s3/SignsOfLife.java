package roost.s3;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.eclipse.jetty.http.HttpFields;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.io.Content;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.util.BufferUtil;
import roost.client.cluster.Pause;

/**
 * Begins a slow copy's answer and sends spaces, as S3 does. The status is then 200, so the answer
 * states a length that only a success fills: whatever else ends it, also the endpoint's death, the
 * client sees that it is cut. See journal/bugs/s3-refuses-ordinary-use.md.
 */
final class SignsOfLife implements AutoCloseable {
  private static final Duration PAUSE = Duration.ofSeconds(1);

  /** curl wants a byte a second, and rounds down. */
  private static final String SPACES = " ".repeat(16);

  private static final int MOST_SIGNS = 6 * 3600;
  private static final int ROOM_FOR_THE_RESULT = 4096;

  private final CountDownLatch over = new CountDownLatch(1);
  private final Thread sender;

  SignsOfLife(Response response) {
    sender = Thread.startVirtualThread(() -> send(response));
  }

  /**
   * Amazon's SDK for C++, which is in pyarrow, gives up after three silent seconds. Other clients
   * wait, and are better served by a true status.
   */
  static boolean areNeededBy(Call call) {
    return call.header("User-Agent").contains("aws-sdk-cpp");
  }

  private void send(Response response) {
    try {
      for (int i = 0; i < MOST_SIGNS && !over.await(PAUSE.toMillis(), TimeUnit.MILLISECONDS); i++) {
        if (i == 0) {
          // Later it could no longer warn of lost requests: see Line.
          response.getHeaders().put(HttpFields.CONNECTION_CLOSE);
          response
              .getHeaders()
              .put(HttpHeader.CONTENT_LENGTH, MOST_SIGNS * SPACES.length() + ROOM_FOR_THE_RESULT);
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
