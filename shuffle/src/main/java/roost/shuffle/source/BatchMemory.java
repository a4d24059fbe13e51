package roost.shuffle.source;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import roost.throttle.PlatformThreads;
import roost.wire.proto.Traffic;

/**
 * The memory for the latest batches of all jobs at a source.
 *
 * <p>Batches leave it a segment at a time when it gets short, and not while a home that keeps up
 * has yet to pull them. So maps go at the pace of the links, and a segment is read only for a home
 * that is new or has stalled. Thread-safe.
 */
final class BatchMemory {
  private static final Logger LOG = LoggerFactory.getLogger(BatchMemory.class);
  private static final long RECHECK_MILLIS = 100;

  /** The rest takes the other maps' batches while a segment is written. */
  private static final double SPILL_AT = 0.75;

  private record Resident(HeldBatch batch, long bytes, Followers homes) {}

  private final long capacity;
  private final Map<Shelf, List<Resident>> residents = new HashMap<>();
  private final Set<Resident> leaving = new HashSet<>();
  private long used;

  BatchMemory(long capacity) {
    this.capacity = capacity;
  }

  /** No segment that is written from memory is larger, unless one batch is. */
  int mostSpillBytes() {
    return (int) Math.min(capacity / 2, 1 << 30);
  }

  /** Whether maps would soon wait for a home that lets this much come between its pulls. */
  boolean isMuch(long bytes) {
    return bytes >= capacity / 4;
  }

  /** Waits for room, and takes it. One batch is let in however large it is. */
  void take(long bytes) throws IOException, InterruptedException {
    for (List<Resident> next = takeOrChoose(bytes); !next.isEmpty(); next = takeOrChoose(bytes)) {
      write(next);
    }
  }

  private synchronized List<Resident> takeOrChoose(long bytes) throws InterruptedException {
    if (!fits(bytes)) {
      forgetGone();
    }
    for (; !fits(bytes); forgetGone()) {
      List<Resident> segment = chooseUnawaited(leaving.isEmpty());
      if (!segment.isEmpty()) {
        return segment;
      }
      wait(RECHECK_MILLIS);
    }
    used += bytes;
    return List.of();
  }

  private boolean fits(long bytes) {
    return used == 0 || used + bytes <= capacity;
  }

  /** Hands the room that was taken for a batch over to it. */
  synchronized void settle(HeldBatch batch, long bytes, Followers homes) {
    residents
        .computeIfAbsent(batch.shelf, _ -> new ArrayList<>())
        .add(new Resident(batch, bytes, homes));
  }

  synchronized void giveBack(long bytes) {
    used -= bytes;
    notifyAll();
  }

  /** A home has pulled something, so a batch may no longer be awaited. Any one waiter can tell. */
  synchronized void recheck() {
    notify();
  }

  /** Writes a full segment if the memory is getting short. */
  void spillAhead() {
    try {
      write(chooseAhead());
    } catch (IOException e) {
      LOG.debug("Cannot write a segment before its room is needed: {}", e.toString());
    }
  }

  private synchronized List<Resident> chooseAhead() {
    return used - bytesOf(leaving) > capacity * SPILL_AT ? chooseUnawaited(false) : List.of();
  }

  /** Writes all that these outputs have in memory for a shelf, whoever awaits it. */
  void spill(Shelf shelf, Set<Output> outputs) throws IOException {
    try {
      for (var next = chooseOf(shelf, outputs); !next.isEmpty(); next = chooseOf(shelf, outputs)) {
        write(next);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("The worker is stopping");
    }
  }

  private synchronized List<Resident> chooseOf(Shelf shelf, Set<Output> outputs)
      throws InterruptedException {
    Predicate<Resident> wanted = resident -> outputs.contains(resident.batch.output);
    while (leaving.stream().anyMatch(wanted)) {
      wait();
    }
    List<Resident> all = residents.getOrDefault(shelf, List.of());
    List<Resident> segment = firstSegment(all.stream().filter(wanted).toList());
    leaving.addAll(segment);
    return segment;
  }

  /**
   * The largest segment that could be written now. One that is not full waits for the awaited
   * batches that would fill it, or full links would leave a segment for each batch.
   */
  private List<Resident> chooseUnawaited(boolean mayBeShort) {
    Map<Followers, Long> firstAwaited = new HashMap<>();
    Predicate<Resident> awaited =
        each ->
            each.batch.serial >= firstAwaited.computeIfAbsent(each.homes, Followers::firstAwaited);
    List<Resident> best = List.of();
    for (List<Resident> ofShelf : residents.values()) {
      List<Resident> all = ofShelf.stream().filter(each -> !leaving.contains(each)).toList();
      List<Resident> segment =
          firstSegment(all.stream().sorted(Comparator.comparing(awaited::test)).toList());
      if ((mayBeShort || segment.size() < all.size())
          && segment.stream().noneMatch(awaited)
          && bytesOf(segment) > bytesOf(best)) {
        best = segment;
      }
    }
    leaving.addAll(best);
    return best;
  }

  /** As many of the first as fit one segment. */
  private List<Resident> firstSegment(List<Resident> all) {
    long bytes = 0;
    for (int count = 0; count < all.size(); count++) {
      Resident next = all.get(count);
      bytes += next.bytes;
      if (count > 0 && bytes > Math.min(mostSpillBytes(), next.batch.shelf.mostSegmentBytes())) {
        return all.subList(0, count);
      }
    }
    return all;
  }

  private static long bytesOf(Collection<Resident> some) {
    return some.stream().mapToLong(Resident::bytes).sum();
  }

  private void write(List<Resident> segment) throws IOException {
    if (segment.isEmpty()) {
      return;
    }
    List<HeldBatch> batches =
        segment.stream()
            .map(Resident::batch)
            .sorted(Comparator.comparingLong(batch -> batch.serial))
            .toList();
    try {
      PlatformThreads.run(() -> batches.getFirst().shelf.write(batches, Traffic.FOREGROUND));
    } catch (IOException e) {
      // Their job may have ended meanwhile, and taken its folder with it.
      if (batches.stream().anyMatch(HeldBatch::inMemory)) {
        throw e;
      }
    } finally {
      ended(segment);
    }
  }

  private synchronized void ended(List<Resident> segment) {
    segment.forEach(leaving::remove);
    forgetGone();
    notifyAll();
  }

  /** Takes note of batches that have been written or dropped. */
  synchronized void forgetGone() {
    for (List<Resident> all : residents.values()) {
      all.removeIf(
          resident -> {
            boolean gone = !resident.batch.inMemory() && !leaving.contains(resident);
            if (gone) {
              giveBack(resident.bytes);
            }
            return gone;
          });
    }
    residents.values().removeIf(List::isEmpty);
  }
}
