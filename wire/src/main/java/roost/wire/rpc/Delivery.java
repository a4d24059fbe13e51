package roost.wire.rpc;

import java.time.Duration;
import roost.wire.RoostException;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.WriteAck;

/**
 * Tells from a member's signs of life whether the link to it delivers: one that loses only large
 * packets lets those signs through. Time counts only while the member asks for bytes that have been
 * sent, and any byte starts it anew, so nothing that is merely slow or busy adds up to a stall.
 */
public final class Delivery {
  private static final Duration LONGEST_STALL = Duration.ofSeconds(30);

  /** The part of the member's present wait in which nothing was on its way. */
  private long idleMillis;

  /** Takes a sign of life that came in this exchange, and fails if the link doesn't deliver. */
  public void judge(WriteAck sign, Exchange exchange, String sender) throws RoostException {
    if (isStuckAfter(sign, exchange.bytesSent())) {
      throw new RoostException(
          ErrorCode.CONNECTION_LOST,
          "it shows life, but no byte from "
              + sender
              + " has reached it for "
              + LONGEST_STALL.toSeconds()
              + " s");
    }
    exchange.failIfHeldUp(Duration.ofMillis(sign.getWaitedMillis() - idleMillis));
  }

  boolean isStuckAfter(WriteAck sign, long bytesSent) {
    long waited = sign.getWaitedMillis();
    idleMillis = sign.getReceivedBytes() < bytesSent ? Math.min(idleMillis, waited) : waited;
    return waited - idleMillis >= LONGEST_STALL.toMillis();
  }
}
