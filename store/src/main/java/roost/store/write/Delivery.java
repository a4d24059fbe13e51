package roost.store.write;

import java.time.Duration;
import roost.wire.proto.WriteAck;

/**
 * Tells from a member's signs of life whether the link to it delivers: one that loses only large
 * packets lets those signs through. Time counts only while the member asks for bytes that have been
 * sent, and any byte starts it anew, so nothing that is merely slow or busy adds up to a stall.
 */
final class Delivery {
  static final Duration LONGEST_STALL = Duration.ofSeconds(30);

  /** The part of the member's present wait in which nothing was on its way. */
  private long idleMillis;

  boolean isStuckAfter(WriteAck sign, long bytesSent) {
    long waited = sign.getWaitedMillis();
    idleMillis = sign.getReceivedBytes() < bytesSent ? Math.min(idleMillis, waited) : waited;
    return waited - idleMillis >= LONGEST_STALL.toMillis();
  }
}
