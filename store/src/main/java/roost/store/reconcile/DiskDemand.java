package roost.store.reconcile;

import roost.throttle.Throttle;

/**
 * Tells the scrubber whether foreground work is using the disk. Without a limit the throttle takes
 * the disk to be fast, and so a slow one that is saturated to be nearly idle. Bytes show the truth.
 */
final class DiskDemand {
  private final Throttle throttle;
  private final long bytesThatCount;
  private long bytesAtLastLook;

  DiskDemand(Throttle throttle, long bytesThatCount) {
    this.throttle = throttle;
    this.bytesThatCount = bytesThatCount;
    bytesAtLastLook = throttle.foregroundDiskBytes();
  }

  synchronized boolean isPresent() {
    long before = bytesAtLastLook;
    bytesAtLastLook = throttle.foregroundDiskBytes();
    return bytesAtLastLook - before >= bytesThatCount || throttle.diskIsWanted();
  }
}
