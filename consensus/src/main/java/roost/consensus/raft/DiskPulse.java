package roost.consensus.raft;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import roost.folders.Syncs;

/** Tells whether a member's disk takes writes. In an idle group nothing else would reach it. */
final class DiskPulse {
  static final Duration HUNG_AFTER = Duration.ofSeconds(20);
  private static final Duration BETWEEN_PROBES = Duration.ofSeconds(5);

  interface Probe {
    void run() throws IOException;
  }

  private final Probe probe;
  private volatile @Nullable Long probingSince;
  private volatile @Nullable String failure;

  DiskPulse(Probe probe) {
    this.probe = probe;
  }

  /** A change of the folder's time needs no room, so a full disk passes. */
  static DiskPulse of(Path folder) {
    return new DiskPulse(
        () -> Syncs.sync(Files.setLastModifiedTime(folder, FileTime.from(Instant.now()))));
  }

  /** Nobody waits for the thread, since it hangs with the disk. */
  void start(BooleanSupplier stopped) {
    Runnable loop =
        () -> {
          while (!stopped.getAsBoolean()) {
            take();
            LockSupport.parkNanos(BETWEEN_PROBES.toNanos());
          }
        };
    Thread.ofPlatform().daemon().name("disk-pulse").start(loop);
  }

  void take() {
    probingSince = System.nanoTime();
    try {
      probe.run();
      failure = null;
    } catch (IOException e) {
      failure = "its disk, which takes no write: " + e;
    } finally {
      probingSince = null;
    }
  }

  /** What the member waits for, if its disk fails or hangs. */
  Optional<String> trouble(long now) {
    Long since = probingSince;
    return since != null && now - since > HUNG_AFTER.toNanos()
        ? Optional.of("its disk, which does not answer")
        : Optional.ofNullable(failure);
  }
}
