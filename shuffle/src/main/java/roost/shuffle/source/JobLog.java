package roost.shuffle.source;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import roost.wire.proto.LogCursor;
import roost.wire.proto.Pull;

/**
 * The order in which one job's batches and ends came to this worker, and how far the homes that
 * follow it have got. Thread-safe.
 */
public final class JobLog {
  static final int END = -1;

  /** A home that asks regularly is waited for this long, and thrice its usual gap. */
  private static final long PATIENCE_NANOS = Duration.ofSeconds(5).toNanos();

  private static final int PATIENT_GAPS = 3;

  /** A batch of an output, or its end. */
  record Entry(Output output, int number) {}

  /** A home's lot, which is known by its first partition. */
  private static final class Follower {
    int partitions;
    int next;
    long lastPull;
    long patience;
    boolean pulling;
    boolean keepsUp = true;
  }

  private final long id = ThreadLocalRandom.current().nextLong();
  private final List<Entry> entries = new ArrayList<>();
  private final Map<Integer, Follower> followers = new HashMap<>();
  private final LongSupplier clock;
  private final int partitions;
  private int followedPartitions;
  private long firstEntryAt;

  public JobLog(int partitions, LongSupplier clock) {
    this.partitions = partitions;
    this.clock = clock;
  }

  /** Returns the entry's place. */
  synchronized int add(Output output, int number) {
    if (entries.isEmpty()) {
      firstEntryAt = clock.getAsLong();
    }
    entries.add(new Entry(output, number));
    return entries.size() - 1;
  }

  synchronized @Nullable Entry get(int place) {
    return place < entries.size() ? entries.get(place) : null;
  }

  LogCursor cursorAt(int place) {
    return LogCursor.newBuilder().setLog(id).setNext(place).build();
  }

  /** Returns where the pull starts. */
  synchronized int beginPull(Pull pull) {
    long now = clock.getAsLong();
    Follower follower = followers.get(pull.getPartitions(0));
    if (follower == null) {
      follower = new Follower();
      follower.lastPull = now;
      followers.put(pull.getPartitions(0), follower);
    }
    followedPartitions += pull.getPartitionsCount() - follower.partitions;
    follower.partitions = pull.getPartitionsCount();
    follower.patience =
        PATIENCE_NANOS + PATIENT_GAPS * Math.min(now - follower.lastPull, 4 * PATIENCE_NANOS);
    follower.pulling = true;
    if (pull.getCursor().getLog() != id) {
      // Lots that began with its other partitions are gone, and will never ask again.
      pull.getPartitionsList().stream().skip(1).forEach(this::stopWaitingFor);
    }
    follower.next = pull.getCursor().getLog() == id ? pull.getCursor().getNext() : 0;
    return follower.next;
  }

  /** A home that needed the log's file is behind, and memory no longer waits for it. */
  synchronized void served(Pull pull, int next, boolean fromMemory) {
    Follower follower = Objects.requireNonNull(followers.get(pull.getPartitions(0)));
    follower.next = next;
    follower.keepsUp = fromMemory;
  }

  synchronized void endPull(Pull pull) {
    Follower follower = Objects.requireNonNull(followers.get(pull.getPartitions(0)));
    follower.pulling = false;
    follower.lastPull = clock.getAsLong();
  }

  /** A home that asks for outputs by name follows the log no longer. */
  synchronized void unfollow(Pull pull) {
    stopWaitingFor(pull.getPartitions(0));
  }

  private void stopWaitingFor(int firstPartition) {
    Follower follower = followers.get(firstPartition);
    if (follower != null) {
      follower.keepsUp = false;
    }
  }

  /** Whether a home that keeps up has yet to pull this entry. */
  synchronized boolean awaited(int place) {
    long now = clock.getAsLong();
    if (followedPartitions < partitions && now - firstEntryAt < PATIENCE_NANOS) {
      return true;
    }
    for (Follower follower : followers.values()) {
      if (follower.next <= place
          && follower.keepsUp
          && (follower.pulling || now - follower.lastPull < follower.patience)) {
        return true;
      }
    }
    return false;
  }
}
