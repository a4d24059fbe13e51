package roost.faults.workload;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import roost.client.FileLocation;
import roost.client.RoostOutputStream;
import roost.client.Upload;
import roost.client.cluster.Namespace;
import roost.faults.history.History;
import roost.faults.history.Op.Outcome;
import roost.faults.history.Result;
import roost.faults.workload.Deaths.Death;
import roost.wire.proto.WorkerInfo;

/**
 * Writes that stay open through faults and repair delays. They outlast the faults that Roost need
 * not work through, so they may fail, and are not calls of the record. One that is acknowledged
 * must be on three live machines, and read back. Thread-safe.
 */
final class LongWrites {
  private static final int BYTES = 3 << 19;
  private static final int LONGEST_SECONDS = 45;
  private static final Duration POLL = Duration.ofMillis(100);
  private static final String READ_BACK = "a long write reads back";

  private interface Way {
    /** Returns the deaths that were known before the close, or null if it was abandoned. */
    @Nullable Set<Death> save(String path, byte[] bytes, int number)
        throws IOException, InterruptedException;
  }

  private final Deaths deaths;
  private final BooleanSupplier stopping;
  private final Random random = new Random();
  private final AtomicInteger begun = new AtomicInteger();
  private final AtomicInteger saved = new AtomicInteger();
  private final AtomicInteger savedBesideADeath = new AtomicInteger();
  private final Map<String, String> unreadContents = new ConcurrentHashMap<>();
  private volatile int lastAbandoned;

  LongWrites(Deaths deaths, BooleanSupplier stopping) {
    this.deaths = deaths;
    this.stopping = stopping;
  }

  /** A stream whose source stalls, as in a long pipe. */
  void pipe(Session session) throws InterruptedException {
    write(
        session,
        (path, bytes, number) -> {
          try (RoostOutputStream out = session.client().create(path)) {
            out.write(bytes);
            stayOpen(() -> false);
            if (number <= lastAbandoned) {
              out.abort();
              return null;
            }
            return knownDeaths();
          }
        });
  }

  /**
   * Synced bytes that are committed at the next death. In a busy cluster repair seals a dead
   * worker's blocks a second later, so a close that still has bytes to send would come too late.
   */
  void commitAtADeath(Session session) throws InterruptedException {
    write(
        session,
        (path, bytes, number) -> {
          Set<Death> earlier = knownDeaths();
          try (Upload upload = session.client().upload()) {
            try (RoostOutputStream out = upload.create(path)) {
              out.write(bytes);
            }
            var _ = upload.finish();
            stayOpen(() -> !earlier.containsAll(knownDeaths()));
            if (number <= lastAbandoned) {
              return null;
            }
            Set<Death> beforeClose = knownDeaths();
            var _ = upload.commit(files -> Namespace.create(files, List.of()));
            return beforeClose;
          }
        });
  }

  private void write(Session session, Way way) throws InterruptedException {
    int number = begun.incrementAndGet();
    String path = session.base() + "/long/" + number;
    byte[] bytes = new byte[BYTES];
    random.nextBytes(bytes);
    Set<Death> beforeClose;
    try {
      beforeClose = way.save(path, bytes, number);
    } catch (IOException e) {
      System.out.println("Long write " + number + " failed: " + e.getMessage());
      Thread.sleep(Duration.ofSeconds(1));
      return;
    }
    if (beforeClose != null) {
      saved.incrementAndGet();
      savedBesideADeath.addAndGet(beforeClose.isEmpty() ? 0 : 1);
      checkHolders(session, path, beforeClose);
      List.copyOf(unreadContents.keySet()).forEach(older -> readBack(session, older));
      unreadContents.put(path, Content.of(bytes));
    }
  }

  /** None of the writes that are open now will be closed. */
  void abandon() {
    lastAbandoned = begun.get();
  }

  /** Call it once the cluster is whole, and the writers have ended. */
  void audit(Session session) {
    List.copyOf(unreadContents.keySet()).forEach(path -> readBack(session, path));
    require(session, READ_BACK, Result.unless(!unreadContents.isEmpty(), "" + unreadContents));
    System.out.printf(
        "Long writes: %s begun, %s saved, %s of those beside a dead worker%n",
        begun, saved, savedBesideADeath);
  }

  private void stayOpen(BooleanSupplier due) throws InterruptedException {
    long end = System.nanoTime() + Duration.ofSeconds(random.nextInt(LONGEST_SECONDS)).toNanos();
    while (System.nanoTime() < end && !stopping.getAsBoolean() && !due.getAsBoolean()) {
      Thread.sleep(POLL);
    }
  }

  private Set<Death> knownDeaths() {
    try {
      return deaths.known();
    } catch (IOException e) {
      return Set.of();
    }
  }

  private void checkHolders(Session session, String path, Set<Death> beforeClose) {
    List<FileLocation> parts;
    try {
      parts = session.client().locate(path);
    } catch (IOException e) {
      return; // An outage just after the close leaves no verdict.
    }
    List<String> dead = beforeClose.stream().filter(deaths::lasts).map(Death::worker).toList();
    require(session, "a close is acknowledged on three live machines", onThree(parts, dead));
  }

  private static Result onThree(List<FileLocation> parts, List<String> dead) {
    for (FileLocation part : parts) {
      long machines =
          part.replicas().stream()
              .filter(holder -> !dead.contains(holder.getName()))
              .map(WorkerInfo::getMachine)
              .distinct()
              .count();
      if (machines < 3) {
        List<String> holders = part.replicas().stream().map(WorkerInfo::getName).toList();
        return Result.of(
            Outcome.FAILED, "a block is on " + holders + ", and " + dead + " are dead");
      }
    }
    return Result.OK;
  }

  /** A file that can't be read just now is left for later. */
  private void readBack(Session session, String path) {
    String expected = unreadContents.remove(path);
    if (expected == null) {
      return;
    }
    Result read = History.attempt(() -> Result.ok(Content.of(session.bytes(path))));
    if (read.succeeded() || read.outcome() == Outcome.NOT_FOUND) {
      boolean wrong = !read.received().equals(expected);
      require(session, READ_BACK, Result.unless(wrong, path + " gave " + read));
      var _ = History.attempt(() -> session.discard(path));
    } else {
      unreadContents.put(path, expected);
    }
  }

  private static void require(Session session, String condition, Result result) {
    session.history().require(condition, Duration.ZERO, () -> result);
  }
}
