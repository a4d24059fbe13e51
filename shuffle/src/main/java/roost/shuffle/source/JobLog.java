package roost.shuffle.source;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import roost.wire.proto.LogCursor;

/** The order in which one job's batches and ends came to this worker. Thread-safe. */
public final class JobLog {
  /**
   * A batch of an output, or with none, its end.
   *
   * @param serial for an end, that of a batch which is not before the output's last
   */
  record Entry(Output output, @Nullable HeldBatch batch, long serial) {
    Entry(HeldBatch batch) {
      this(batch.output, batch, batch.serial);
    }
  }

  final Followers followers;
  final SharedPass pass;

  private final long id = ThreadLocalRandom.current().nextLong();
  private final List<Entry> entries = new ArrayList<>();

  JobLog(Shelf shelf, Semaphore passMemory) {
    followers = new Followers(System::nanoTime);
    pass = new SharedPass(followers, shelf, passMemory);
  }

  synchronized void add(HeldBatch batch) {
    entries.add(new Entry(batch));
    followers.batchCame(batch.serial);
  }

  synchronized void addEnd(Output output) {
    entries.add(new Entry(output, null, serialBefore(entries.size())));
  }

  synchronized List<Entry> from(int place, int most) {
    return List.copyOf(entries.subList(place, Math.min(entries.size(), place + most)));
  }

  synchronized long serialBefore(int place) {
    return place == 0 ? -1 : entries.get(place - 1).serial;
  }

  int placeOf(LogCursor cursor) {
    return cursor.getLog() == id ? cursor.getNext() : 0;
  }

  LogCursor cursorAt(int place) {
    return LogCursor.newBuilder().setLog(id).setNext(place).build();
  }
}
