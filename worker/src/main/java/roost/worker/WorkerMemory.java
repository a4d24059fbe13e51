package roost.worker;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How a worker's memory is divided between its own JVM and its runners (journal/memory.md).
 *
 * @param totalBytes for the worker and all its runners
 * @param shuffleBytes the shuffle's buffer, which lies in the worker's heap
 */
public record WorkerMemory(long totalBytes, long shuffleBytes) {
  private static final long MIB = 1 << 20;
  private static final long LEAST_TOTAL = 1024 * MIB;
  private static final long LEAST_SHUFFLE = MIB;
  private static final long LEAST_FOR_RUNNERS = 192 * MIB;

  /** More gains a shuffle little, and would make a full collection pause the worker for seconds. */
  private static final long MOST_USUAL_SHUFFLE = 4096 * MIB;

  /** The worker's heap beside the shuffle: the block store, the rack cache and the task agent. */
  private static final long OTHER_HEAP = 256 * MIB;

  /** The worker's code, stacks, and buffers for disks and sockets. */
  private static final long WORKER_OUTSIDE_HEAP = 192 * MIB;

  /** A runner's code and stacks. */
  private static final long RUNNER_OUTSIDE_HEAP = 96 * MIB;

  /** A runner reads into pages outside its heap: a quarter as much again, up to this. */
  private static final long MOST_READ_PAGES = 1024 * MIB;

  public WorkerMemory {
    if (totalBytes < LEAST_TOTAL) {
      throw new IllegalArgumentException(
          "A worker needs 1g of memory or more, but has %dm. Raise --memory."
              .formatted(totalBytes / MIB));
    }
    if (shuffleBytes < LEAST_SHUFFLE) {
      throw new IllegalArgumentException("--shuffle-memory must be 1m or more");
    }
    if (shuffleBytes > totalBytes || runnersBytes(totalBytes, shuffleBytes) < LEAST_FOR_RUNNERS) {
      throw new IllegalArgumentException(
          "A shuffle buffer of %dm leaves tasks too little of %dm. Lower --shuffle-memory, or raise --memory."
              .formatted(shuffleBytes / MIB, totalBytes / MIB));
    }
  }

  /** With the usual share for the shuffle, unless one is given. */
  public static WorkerMemory of(long totalBytes, @Nullable Long shuffleBytes) {
    return new WorkerMemory(
        totalBytes, shuffleBytes == null ? usualShuffleBytes(totalBytes) : shuffleBytes);
  }

  /** Three quarters of the machine, or of this process's cgroup. The rest is the page cache's. */
  public static long ofMachine() {
    long total =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    return total / 4 * 3;
  }

  /** What the worker's own JVM must be started with. */
  public List<String> workerOptions() {
    return List.of("-Xmx" + workerHeapBytes(totalBytes, shuffleBytes) / MIB + "m");
  }

  /** One runner may take all of the runners' memory, as it may run all of the worker's tasks. */
  public long runnerHeapBytes() {
    long usable = runnersBytes() - RUNNER_OUTSIDE_HEAP;
    return usable - Math.min(usable / 5, MOST_READ_PAGES);
  }

  /** For all runners together, with the programs that they start. */
  public long runnersBytes() {
    return runnersBytes(totalBytes, shuffleBytes);
  }

  /** How much of a scan may stay in the page cache: half of what the default leaves the machine. */
  public long pageCacheBytes() {
    return totalBytes / 6;
  }

  @Override
  public String toString() {
    return "%dm of memory (%dm for the shuffle, %dm for tasks)"
        .formatted(totalBytes / MIB, shuffleBytes / MIB, runnersBytes() / MIB);
  }

  private static long usualShuffleBytes(long totalBytes) {
    return Math.min(totalBytes / 5, MOST_USUAL_SHUFFLE);
  }

  /** A smaller buffer leaves the rest as it is, so that a benchmark changes one thing. */
  private static long workerHeapBytes(long totalBytes, long shuffleBytes) {
    return Math.max(shuffleBytes, usualShuffleBytes(totalBytes)) / 5 * 8 + OTHER_HEAP;
  }

  private static long runnersBytes(long totalBytes, long shuffleBytes) {
    return totalBytes - workerHeapBytes(totalBytes, shuffleBytes) - WORKER_OUTSIDE_HEAP;
  }
}
