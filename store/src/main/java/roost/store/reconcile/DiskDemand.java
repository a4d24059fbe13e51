package roost.store.reconcile;

import roost.throttle.Throttle;

/**
 * Tells the scrubber whether foreground work is using the disk. Without a limit the throttle can't
 * know, so bytes count too.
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
