package roost.meta.node;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import roost.wire.RoostException;
import roost.wire.methods.StoreMethods;
import roost.wire.proto.AppliedIndex;
import roost.wire.proto.Empty;
import roost.wire.proto.Revocations;
import roost.wire.rpc.Exchange;
import roost.wire.rpc.Rpc;

/**
 * Puts the log's index on workers' disks before a save is acknowledged. Without that, metadata
 * folders that lack the save would look just like a power cut during the write, and its bytes would
 * be freed.
 *
 * <p>A worker gets one call at a time, and the saves that come meanwhile share the next. So a disk
 * that hangs holds one connection. See journal/small-closes.md. Thread-safe.
 */
final class Witnesses {
  private static final Logger LOG = LoggerFactory.getLogger(Witnesses.class);
  private static final Duration SILENCE = Duration.ofSeconds(2);

  /** How long a call, and a save, waits for the disk of a worker that shows life. */
  private static final Duration STALL = Duration.ofSeconds(20);

  /** A worker whose call takes this long, or fails, gives way to another for {@link #REST}. */
  private static final Duration SLOW = Duration.ofSeconds(1);

  private static final Duration REST = Duration.ofSeconds(30);

  /** After so long without an answer, every worker is asked, in the reply to its heartbeat. */
  private static final Duration STUCK = Duration.ofMillis(500);

  /** The calls to one worker. */
  private static final class Line {
    AppliedIndex wanted = AppliedIndex.getDefaultInstance();
    long answeredIndex;
    long calledNanos;
    long restsUntilNanos = System.nanoTime();

    boolean isBusy() {
      return wanted.getIndex() > answeredIndex;
    }

    boolean isSlow(long now) {
      return now - restsUntilNanos < 0 || (isBusy() && now - calledNanos > SLOW.toNanos());
    }
  }

  private final Rpc rpc;
  private final ReentrantLock lock = new ReentrantLock();
  private final Condition answered = lock.newCondition();

  /** By address, for the workers that are being called or are resting. */
  private final Map<String, Line> lines = new HashMap<>();

  /** The highest index that some worker has synced. */
  private long watermark;

  private long highestWanted;
  private long waitingSinceNanos;

  private final AtomicLong unwitnessed = new AtomicLong();
  private final AtomicLong entrustedIndex = new AtomicLong();

  Witnesses(Rpc rpc) {
    this.rpc = rpc;
  }

  /** The changes that were answered though no worker had synced their index. */
  long unwitnessed() {
    return unwitnessed.get();
  }

  /** The addresses of the workers that should give way. */
  Set<String> slow() {
    lock.lock();
    try {
      long now = System.nanoTime();
      lines.values().removeIf(line -> !line.isBusy() && !line.isSlow(now));
      return lines.entrySet().stream()
          .filter(line -> line.getValue().isSlow(now))
          .map(Map.Entry::getKey)
          .collect(Collectors.toSet());
    } finally {
      lock.unlock();
    }
  }

  void countUnwitnessed() {
    long count = unwitnessed.incrementAndGet();
    if (Long.bitCount(count) == 1) {
      LOG.warn("No worker could witness a change. That makes {} under this leader", count);
    }
  }

  /** Takes an index that a heartbeat calls synced. Returns whether its sender should sync again. */
  boolean hear(long syncedIndex) {
    lock.lock();
    try {
      raiseWatermark(syncedIndex);
      return highestWanted > watermark && System.nanoTime() - waitingSinceNanos > STUCK.toNanos();
    } finally {
      lock.unlock();
    }
  }

  private void raiseWatermark(long index) {
    if (index > watermark) {
      watermark = index;
      waitingSinceNanos = System.nanoTime();
      answered.signalAll();
    }
  }

  /** Starts the calls that a later {@link #awaitSync} would make. */
  void foretell(List<String> addresses, AppliedIndex coming) {
    lock.lock();
    try {
      if (coming.getIndex() > watermark) {
        addresses.forEach(address -> ask(address, coming));
      }
    } finally {
      lock.unlock();
    }
  }

  /**
   * Tells these workers of {@code applied}. Returns true once any worker has synced the index,
   * which is no later, and false once all these have failed.
   */
  boolean awaitSync(List<String> addresses, AppliedIndex applied, long index)
      throws InterruptedException {
    lock.lock();
    try {
      if (watermark >= index) {
        return true;
      }
      if (highestWanted <= watermark) {
        waitingSinceNanos = System.nanoTime();
      }
      highestWanted = Math.max(highestWanted, index);
      List<Line> asked = addresses.stream().map(address -> ask(address, applied)).toList();
      long left = STALL.toNanos();
      while (watermark < index
          && left > 0
          && asked.stream().anyMatch(line -> line.answeredIndex < index)) {
        left = answered.awaitNanos(left);
      }
      return watermark >= index;
    } finally {
      lock.unlock();
    }
  }

  boolean lack(Revocations list) {
    return list.getIndex() > entrustedIndex.get();
  }

  /**
   * Returns once one of these workers has synced the revocations, or all have failed. Heartbeats'
   * replies bring them to the others.
   */
  void entrust(List<String> addresses, AppliedIndex applied) throws InterruptedException {
    BlockingQueue<Boolean> answers = new LinkedBlockingQueue<>();
    addresses.forEach(
        address -> Thread.startVirtualThread(() -> answers.add(call(address, applied))));
    boolean synced = false;
    for (int left = addresses.size(); left > 0 && !synced; left--) {
      synced = answers.take();
    }
    entrustedIndex.accumulateAndGet(applied.getRevocations().getIndex(), Math::max);
  }

  private Line ask(String address, AppliedIndex applied) {
    Line line = lines.computeIfAbsent(address, _ -> new Line());
    if (applied.getIndex() > line.wanted.getIndex()) {
      if (!line.isBusy()) {
        line.calledNanos = System.nanoTime();
        Thread.startVirtualThread(() -> callWhileWanted(address, line, applied));
      }
      line.wanted = applied;
    }
    return line;
  }

  private void callWhileWanted(String address, Line line, AppliedIndex first) {
    for (AppliedIndex next = first; next != null; ) {
      next = noteAnswer(line, next.getIndex(), call(address, next));
    }
  }

  /** Returns what the next call must carry, if one is wanted. */
  private @Nullable AppliedIndex noteAnswer(Line line, long index, boolean synced) {
    lock.lock();
    try {
      long now = System.nanoTime();
      if (!synced || now - line.calledNanos > SLOW.toNanos()) {
        line.restsUntilNanos = now + REST.toNanos();
      }
      if (synced) {
        raiseWatermark(index);
      } else {
        answered.signalAll();
      }
      line.answeredIndex = index;
      line.calledNanos = now;
      return line.isBusy() ? line.wanted : null;
    } finally {
      lock.unlock();
    }
  }

  private boolean call(String address, AppliedIndex applied) {
    try (Exchange exchange = rpc.open(address, StoreMethods.WITNESS, applied, SILENCE)) {
      exchange.timeout(SILENCE, STALL);
      exchange.receive(Empty.parser());
      exchange.finish();
      return true;
    } catch (RoostException | RuntimeException e) {
      LOG.debug("{} is no witness of index {}: {}", address, applied.getIndex(), e.getMessage());
      return false;
    }
  }
}
