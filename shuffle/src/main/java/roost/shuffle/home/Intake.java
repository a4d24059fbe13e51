package roost.shuffle.home;

import java.time.Duration;
import java.util.Optional;
import roost.wire.proto.PullProgress;

/** What a home has pulled for one job, by which the scheduler tells a slow one. Not thread-safe. */
final class Intake {
  static final long REPORTS_NANOS = Duration.ofSeconds(1).toNanos();

  private final PullProgress.Builder progress = PullProgress.newBuilder();
  private PullProgress reported;
  private long firstAt;
  private long reportedAt;

  Intake(long job) {
    reported = progress.setJob(job).build();
  }

  /** A pull that began at that time has brought so much more. */
  void add(long bytes, long began, long now) {
    if (bytes > 0) {
      firstAt = progress.getBytes() == 0 ? began : firstAt;
      progress.setBytes(progress.getBytes() + bytes);
      progress.setMillis(Duration.ofNanos(now - firstAt).toMillis());
    }
  }

  /** The scheduler may be a new one. */
  void reportAgain() {
    reported = PullProgress.newBuilder().setJob(progress.getJob()).build();
  }

  /** What to tell the scheduler now. The first and the last news go at once. */
  Optional<PullProgress> due(boolean whole, boolean outOfSpace, long now) {
    PullProgress latest = progress.setOutOfSpace(outOfSpace).build();
    if (latest.equals(reported)
        || !(whole || reported.getBytes() == 0 || now - reportedAt >= REPORTS_NANOS)) {
      return Optional.empty();
    }
    reported = latest;
    reportedAt = now;
    return Optional.of(latest);
  }
}
