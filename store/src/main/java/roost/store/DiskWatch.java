package roost.store;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.locks.LockSupport;
import roost.folders.Presence;
import roost.store.disk.Disk;

/**
 * Probes each disk from a thread of its own, until one fails. Failed reads and writes of blocks
 * don't count: a bad sector or a full disk is no reason to give up the rest.
 */
final class DiskWatch {
  static final Duration PATIENCE = Duration.ofMinutes(1);
  static final String HUNG = "it hung for a minute";

  private static final Duration BETWEEN_LOOKS = Duration.ofMillis(500);
  private static final Duration LONGEST_PROBE = Duration.ofSeconds(2);
  private static final int LOOKS_PER_WRITE = 20;

  /** Counted in another disk's looks, so that neither a pause nor a stall of all disks counts. */
  private static final int HUNG_AFTER_LOOKS = (int) PATIENCE.dividedBy(BETWEEN_LOOKS);

  record Failure(Path folder, String cause) {}

  private final CompletableFuture<Failure> failure = new CompletableFuture<>();
  private final Map<Presence, Long> probingSince = new ConcurrentHashMap<>();
  private volatile boolean stopped;

  CompletableFuture<Failure> failure() {
    return failure;
  }

  void start(List<Presence> disks) {
    AtomicLongArray looks = new AtomicLongArray(disks.size());
    for (int i = 0; i < disks.size(); i++) {
      int own = i;
      Thread.ofPlatform().daemon().name("disk-watch").start(() -> watch(disks, own, looks));
    }
  }

  boolean isHung(long now) {
    return probingSince.values().stream().anyMatch(start -> now - start > Disk.HUNG_NANOS);
  }

  /** Lets a probe end that is under way, so that none writes later. That of a hung disk may. */
  void stop() {
    stopped = true;
    long deadline = System.nanoTime() + LONGEST_PROBE.toNanos();
    while (!probingSince.isEmpty() && System.nanoTime() < deadline) {
      LockSupport.parkNanos(Duration.ofMillis(10).toNanos());
    }
  }

  private void watch(List<Presence> disks, int own, AtomicLongArray looks) {
    long[] lastSeen = new long[disks.size()];
    int[] unchanged = new int[disks.size()];
    while (rest()) {
      look(disks.get(own), looks.incrementAndGet(own) % LOOKS_PER_WRITE == 0);
      for (int other = 0; other < disks.size(); other++) {
        long seen = looks.get(other);
        unchanged[other] = seen == lastSeen[other] ? unchanged[other] + 1 : 0;
        lastSeen[other] = seen;
        if (unchanged[other] == HUNG_AFTER_LOOKS) {
          fail(disks.get(other), HUNG);
        }
      }
    }
  }

  /** A second try tells a broken disk from, say, a process that was briefly out of descriptors. */
  private void look(Presence disk, boolean write) {
    probingSince.put(disk, System.nanoTime());
    try {
      if (!stopped) {
        DiskProbe.check(disk, write);
      }
    } catch (IOException first) {
      try {
        if (rest()) {
          DiskProbe.check(disk, true);
        }
      } catch (IOException second) {
        fail(disk, DiskSet.cause(second));
      }
    } finally {
      probingSince.remove(disk);
    }
  }

  private void fail(Presence disk, String cause) {
    if (!stopped) {
      failure.complete(new Failure(disk.root(), cause));
    }
  }

  /** Returns whether to go on. */
  private boolean rest() {
    LockSupport.parkNanos(BETWEEN_LOOKS.toNanos());
    return !stopped && !failure.isDone();
  }
}
