package roost.client.write;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import roost.client.cluster.Patience;
import roost.client.cluster.Pause;
import roost.wire.Threads;
import roost.wire.proto.StrayCopy;
import roost.wire.proto.WorkerInfo;

/**
 * Syncs a few small files, and writes them again through another pipeline if that is slow. Naming a
 * stalled worker takes seconds, which a close need not wait for. Only the first copy to be synced
 * is committed. The others send no more but wait on, so that the right worker gets the blame, and
 * the files record what they had sent. Thread-safe.
 */
final class HedgedWrite {
  private static final int MOST_TRIES = 5;

  private record Synced(int number, @Nullable WorkerInfo head, List<Draft> drafts, long nanos) {}

  /** What each try of one write has sent. */
  private static final class Race {
    private final Map<Integer, List<StrayCopy>> sentByTry = new HashMap<>();
    private boolean decided;

    synchronized boolean admit(int number, StrayCopy range) {
      if (!decided && range.getStart() < range.getEnd()) {
        sentByTry.computeIfAbsent(number, unused -> new ArrayList<>()).add(range);
      }
      return !decided;
    }

    /** Returns what the losers have sent. */
    synchronized List<StrayCopy> decide(int winner) {
      decided = true;
      sentByTry.remove(winner);
      return sentByTry.values().stream().flatMap(List::stream).toList();
    }
  }

  private final Patience patience = new Patience(Duration.ofMillis(100));
  private final UsualHead usualHead;

  HedgedWrite(UsualHead usualHead) {
    this.usualHead = usualHead;
  }

  List<Draft> write(Batch batch, List<ByteBuffer> contents) throws IOException {
    Race race = new Race();
    long bytes = contents.stream().mapToLong(ByteBuffer::remaining).sum();
    if (bytes > Patience.SMALL_BYTES) {
      return writeOnce(batch, null, contents, race, 1).drafts;
    }
    UsualHead.Heads heads = usualHead.forWriteOf(bytes);
    CompletionService<Synced> tries = new ExecutorCompletionService<>(Threads::start);
    try {
      Future<Synced> first = null;
      for (int started = 1; first == null; started++) {
        int number = started;
        WorkerInfo head =
            number == 1 ? heads.first() : number == 2 ? heads.second() : usualHead.notOwn();
        var unused = tries.submit(() -> writeOnce(batch, head, contents, race, number));
        // Each try waits twice as long, since what holds them up may be a full link.
        first =
            started < MOST_TRIES
                ? tries.poll(patience.current().toNanos() << (started - 1), NANOSECONDS)
                : tries.take();
      }
      // A try fails only after it has been round the cluster, so the others are no better off.
      Synced synced = Pause.until(first);
      if (synced.number > 1 && synced.head != null) {
        usualHead.wasOvertaken(heads, synced.head);
      }
      patience.took(synced.nanos);
      List<StrayCopy> strays = race.decide(synced.number);
      synced.drafts.forEach(draft -> strays.forEach(draft::add));
      return synced.drafts;
    } catch (InterruptedException e) {
      throw Pause.interrupted();
    }
  }

  private static Synced writeOnce(
      Batch batch, @Nullable WorkerInfo head, List<ByteBuffer> contents, Race race, int number)
      throws IOException {
    long start = System.nanoTime();
    List<Draft> drafts = new ArrayList<>();
    try (Lane lane = batch.guardedLane(head, range -> race.admit(number, range))) {
      for (ByteBuffer content : contents) {
        lane.write(content.duplicate());
        drafts.add(lane.endFile());
      }
      lane.sync();
      return new Synced(number, lane.head(), drafts, System.nanoTime() - start);
    }
  }
}
