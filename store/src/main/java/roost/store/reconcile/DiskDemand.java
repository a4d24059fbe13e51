package roost.store.reconcile;

import roost.throttle.Throttle;

/** Tells the scrubber whether others are using the disks: jobs, or repair here or elsewhere. */
final class DiskDemand {
  private final Throttle throttle;
  private final long bytesThatCount;
  private long bytesKnown;

  DiskDemand(Throttle throttle, long bytesThatCount) {
    this.throttle = throttle;
    this.bytesThatCount = bytesThatCount;
    bytesKnown = throttle.diskBytes();
  }

  void noteOwnRead(long bytes) {
    bytesKnown += bytes;
  }

  boolean isPresent() {
    long before = bytesKnown;
    bytesKnown = throttle.diskBytes();
    return bytesKnown - before >= bytesThatCount || throttle.diskIsWanted();
  }
}
