package roost.shuffle.streams;

import com.google.protobuf.Message;
import java.nio.ByteBuffer;
import roost.wire.RoostException;
import roost.wire.proto.Empty;
import roost.wire.rpc.Exchange;

/**
 * Moves bytes of any length as the payloads of several messages. All but the first are empty
 * messages, like signs of life, which may come between them.
 */
public final class Payloads {
  private static final int PIECE_BYTES = 1 << 20;

  private Payloads() {}

  /** Small payloads may wait for the exchange's next plain send. */
  public static void send(Exchange exchange, Message first, ByteBuffer bytes)
      throws RoostException {
    Message message = first;
    int at = bytes.position();
    do {
      int length = Math.min(PIECE_BYTES, bytes.limit() - at);
      exchange.sendSoon(message, bytes.slice(at, length));
      message = Empty.getDefaultInstance();
      at += length;
    } while (at < bytes.limit());
  }

  /** Starts with what is left of the last message's payload. */
  public static byte[] receive(Exchange exchange, int length) throws RoostException {
    ByteBuffer bytes = ByteBuffer.allocate(length);
    for (exchange.readPayload(bytes); bytes.hasRemaining(); exchange.readPayload(bytes)) {
      exchange.receive(Empty.parser());
    }
    return bytes.array();
  }
}
