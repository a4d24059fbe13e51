package roost.shuffle.streams;

import java.util.concurrent.atomic.AtomicLong;
import roost.shuffle.files.Moved;
import roost.throttle.Throttle;
import roost.wire.proto.Traffic;

/** Charges and counts what one job moves between this worker and others. Thread-safe. */
public final class Uplink {
  private final String rack;
  private final Throttle throttle;
  private final AtomicLong received = new AtomicLong();

  public Uplink(String rack, Throttle throttle) {
    this.rack = rack;
    this.throttle = throttle;
  }

  public void send(String toRack, long bytes) {
    if (Throttle.crossesRacks(rack, toRack)) {
      throttle.sendAcrossRacks(Traffic.FOREGROUND, bytes);
    }
  }

  public void received(String fromRack, long bytes) {
    if (Throttle.crossesRacks(rack, fromRack)) {
      received.addAndGet(bytes);
      throttle.receiveAcrossRacks(Traffic.FOREGROUND, bytes);
      Moved.CROSS_RACK.add(bytes);
    } else {
      // With what a home pulls from its own worker.
      Moved.IN_RACK.add(bytes);
    }
  }

  /** What has come from other racks since the last call. */
  public long takeReceived() {
    return received.getAndSet(0);
  }
}
