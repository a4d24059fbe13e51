package roost.client.write;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.Future;
import roost.client.cluster.Patience;
import roost.client.cluster.Pause;

/**
 * Syncs a few small files, and writes them again through another pipeline if that is slow. Naming a
 * stalled worker takes seconds, which a close need not wait for. Only the first copy to be synced
 * is committed. The others run on, so that the right worker gets the blame. Thread-safe.
 */
final class HedgedWrite {
  private static final int MOST_TRIES = 5;

  private record Synced(List<Draft> drafts, long nanos) {}

  private final Patience patience = new Patience();

  List<Draft> write(Batch batch, List<ByteBuffer> contents) throws IOException {
    if (contents.stream().mapToLong(ByteBuffer::remaining).sum() > Patience.SMALL_BYTES) {
      return writeOnce(batch, contents).drafts;
    }
    CompletionService<Synced> tries = new ExecutorCompletionService<>(Thread::startVirtualThread);
    try {
      Future<Synced> first = null;
      for (int started = 1; first == null; started++) {
        var _ = tries.submit(() -> writeOnce(batch, contents));
        // Each try waits twice as long, since what holds them up may be a full link.
        first =
            started < MOST_TRIES
                ? tries.poll(patience.current().toNanos() << (started - 1), NANOSECONDS)
                : tries.take();
      }
      // A try fails only after it has been round the cluster, so the others are no better off.
      Synced synced = Pause.until(first);
      patience.took(synced.nanos);
      return synced.drafts;
    } catch (InterruptedException e) {
      throw Pause.interrupted();
    }
  }

  private static Synced writeOnce(Batch batch, List<ByteBuffer> contents) throws IOException {
    long start = System.nanoTime();
    List<Draft> drafts = new ArrayList<>();
    try (Lane lane = batch.lane(null)) {
      for (ByteBuffer content : contents) {
        lane.write(content.duplicate());
        drafts.add(lane.endFile());
      }
      lane.sync();
    }
    return new Synced(drafts, System.nanoTime() - start);
  }
}
