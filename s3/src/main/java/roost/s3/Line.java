package roost.s3;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.function.BooleanSupplier;
import org.eclipse.jetty.http.HttpFields;
import org.eclipse.jetty.io.Content;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.util.BufferUtil;
import roost.wire.Asker;
import roost.wire.RoostException;
import roost.wire.proto.ErrorCode;

/**
 * Tells whether a request's client has hung up, as it does before it repeats the request. Jetty
 * doesn't look while a request is being handled. Thread-safe.
 */
final class Line implements Asker {
  private static final int BUFFER_BYTES = 4096;

  private final Request request;
  private final Response response;
  private final BooleanSupplier repeated;
  private final Successions.Place place;
  private final String savedKey;
  private boolean tookNextRequest;

  /** The key is empty unless the request saves an object. */
  Line(
      Request request,
      Response response,
      BooleanSupplier repeated,
      Successions.Place place,
      String savedKey) {
    this.place = place;
    this.savedKey = savedKey;
    this.repeated = repeated;
    this.request = request;
    this.response = response;
    // Jetty asks only while nothing is being read or sent, so the silence is the endpoint's own.
    request.addIdleTimeoutListener(_ -> false);
  }

  /** Drops what is left of the request's body. */
  @Override
  public void requireWaiting() throws RoostException {
    requireWaiting(savedKey);
  }

  /** For one of the keys that the request deletes. */
  Asker about(String key) {
    return () -> requireWaiting(key);
  }

  void noteSaved() {
    noteDone(savedKey);
  }

  void noteDone(String key) {
    if (!key.isEmpty()) {
      place.noteDone(key);
    }
  }

  /** Enough for work that changes nothing. Drops what is left of the request's body. */
  synchronized void requireConnected() throws RoostException {
    if (hasHungUp()) {
      throw new RoostException(ErrorCode.FENCED, "The client closed its connection");
    }
    warnOfLostRequests();
  }

  private synchronized void requireWaiting(String key) throws RoostException {
    requireConnected();
    if (repeated.getAsBoolean()) {
      throw new RoostException(ErrorCode.FENCED, "The client has sent this request again");
    }
    if (!key.isEmpty() && place.isOutdated(key)) {
      throw new RoostException(
          ErrorCode.FENCED,
          "A later request from the same machine has changed this key. Sign this one anew");
    }
  }

  /** A client that sends ahead learns from the closed connection to send those requests again. */
  synchronized void warnOfLostRequests() {
    if (tookNextRequest && !response.isCommitted()) {
      response.getHeaders().put(HttpFields.CONNECTION_CLOSE);
    }
  }

  private boolean hasHungUp() {
    EndPoint socket = request.getConnectionMetaData().getConnection().getEndPoint();
    ByteBuffer buffer = BufferUtil.allocate(BUFFER_BYTES);
    try {
      Content.Source.consumeAll(request);
      int count;
      while ((count = socket.fill(buffer)) > 0) {
        tookNextRequest = true;
        BufferUtil.clear(buffer);
      }
      return count < 0;
    } catch (IOException reset) {
      return true;
    }
  }
}
