package roost.consensus.raft;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.ratis.server.protocol.TermIndex;
import roost.consensus.storage.RocksStore;

/**
 * Says how much of the log can go. After each stretch of entries it flushes the state in the
 * background, and gives up the stretch before, so that a member that lags a little needs no
 * snapshot. The applying thread owns it, but for {@link #hold} and {@link #floor}.
 */
final class Trimmer {
  /** Entries cost memory and replay time, however small they are. */
  private static final int ENTRY_OVERHEAD_BYTES = 512;

  /** A restart replays what came after the last flush, and a stretch may hold 100,000 entries. */
  private static final long FLUSH_EVERY_NANOS = 10_000_000_000L;

  private final Replica replica;
  private final long stretchBytes;
  private final AtomicInteger holds = new AtomicInteger();
  private volatile TermIndex floor;
  private CompletableFuture<TermIndex> flushed;
  private CompletableFuture<?> latestFlush = CompletableFuture.completedFuture(true);
  private long flushedAt = System.nanoTime();
  private long bytes;

  Trimmer(Replica replica, long stretchBytes) {
    this.replica = replica;
    this.stretchBytes = stretchBytes;
    floor = replica.applied();
    flushed = CompletableFuture.completedFuture(floor);
  }

  /** The state up to here is on disk, so the log need not hold it. */
  TermIndex floor() {
    return floor;
  }

  void count(long entryBytes) {
    bytes += ENTRY_OVERHEAD_BYTES + entryBytes;
  }

  /** Returns whether the floor is new. Throws if a flush has failed. */
  boolean maybeRaiseFloor() {
    if (bytes < stretchBytes || holds.get() > 0 || !flushed.isDone()) {
      return false;
    }
    floor = flushed.join();
    bytes = 0;
    TermIndex applied = replica.applied();
    flushed = startFlush().thenApply(_ -> applied);
    return true;
  }

  /** Keeps the replay after a crash short, and trims nothing. Throws if a flush has failed. */
  void flushIfDue(long now) {
    if (now - flushedAt > FLUSH_EVERY_NANOS && latestFlush.isDone()) {
      flushedAt = now;
      latestFlush.join();
      latestFlush = startFlush();
    }
  }

  private CompletableFuture<?> startFlush() {
    RocksStore store = replica.store();
    return CompletableFuture.runAsync(
        store::flush, Thread.ofPlatform().daemon().name("state-flush")::start);
  }

  /** Keeps the log while a snapshot is on its way, since its receiver needs what follows it. */
  void hold() {
    holds.incrementAndGet();
  }

  void release() {
    holds.decrementAndGet();
  }

  /** Lets a flush end, so that the database can close at once. */
  void awaitFlush() {
    CompletableFuture.allOf(flushed, latestFlush).handle((_, _) -> true).join();
  }
}
