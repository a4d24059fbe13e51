package roost.store;

import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.commons.io.function.IOConsumer;
import roost.throttle.FileWork;

/** One step of a worker's start, taken on all its disks at once so that none holds up the rest. */
final class DiskSteps {
  /** The wait goes in this many parts, of which a pause of the process uses up only one. */
  private static final int LOOKS = 120;

  private final Map<FolderClaim, CompletableFuture<?>> steps = new LinkedHashMap<>();

  DiskSteps(Collection<FolderClaim> folders, IOConsumer<FolderClaim> step) {
    for (FolderClaim folder : folders) {
      FileWork work = () -> step.accept(folder);
      steps.put(folder, work.startOn(Thread.ofPlatform().daemon().name("disk-start")::start));
    }
  }

  /**
   * Returns whether the step ended on all of these within {@code patience} of its first end
   * anywhere. As while the worker runs, a disk counts as hung only while another answers.
   */
  boolean await(Collection<FolderClaim> folders, Duration patience) {
    if (folders.isEmpty()) {
      return true;
    }
    CompletableFuture.anyOf(steps.values().toArray(CompletableFuture[]::new))
        .exceptionally(_ -> true)
        .join();
    CompletableFuture<?> all =
        CompletableFuture.allOf(folders.stream().map(steps::get).toArray(CompletableFuture[]::new));
    for (int look = 0; look < LOOKS && !all.isDone(); look++) {
      all.handle((_, _) -> true)
          .completeOnTimeout(false, patience.toNanos() / LOOKS, TimeUnit.NANOSECONDS)
          .join();
    }
    return all.isDone();
  }

  /** Fails as the step did on this disk, or if it has not ended. */
  void check(FolderClaim folder) throws IOException {
    CompletableFuture<?> step = steps.get(folder);
    if (step == null || !step.isDone()) {
      throw new IOException(DiskWatch.HUNG);
    }
    FileWork.await(step);
  }
}
