package roost.store;

import roost.throttle.Throttle;
import roost.wire.proto.DiskReport;

/** How quick one of a worker's disks has lately been. One thread samples, and any may report. */
final class DiskSpeed {
  private static final int FEWEST_SAMPLES = 3;

  private final Throttle disk;
  private final Speedometer inLargeRequests = new Speedometer(FEWEST_SAMPLES);
  private final Speedometer moved = new Speedometer(FEWEST_SAMPLES);
  private long bytesBefore;

  DiskSpeed(Throttle disk) {
    this.disk = disk;
    bytesBefore = disk.diskBytes();
  }

  /** Call it once a second. */
  void sample(long now) {
    inLargeRequests.add(disk.takeDiskSpeed(), now);
    long bytes = disk.diskBytes();
    moved.add(bytes - bytesBefore, now);
    bytesBefore = bytes;
  }

  DiskReport.Builder addTo(DiskReport.Builder report) {
    return report.setBytesPerSecond(inLargeRequests.speed()).setMovedPerSecond(moved.speed());
  }
}
