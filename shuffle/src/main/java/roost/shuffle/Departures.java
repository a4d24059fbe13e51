package roost.shuffle;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import roost.wire.proto.WorkerInfo;

/**
 * The workers that the scheduler once named in a job, and names no longer. Interrupts the threads
 * that wait for them. Thread-safe.
 */
final class Departures {
  private final Set<WorkerInfo> gone = new HashSet<>();
  private final Map<Thread, WorkerInfo> waiting = new HashMap<>();
  private List<WorkerInfo> homes = List.of();
  private List<WorkerInfo> sources = List.of();

  synchronized void homes(List<WorkerInfo> latest) {
    gone.addAll(homes);
    homes = latest;
    interruptWaiters();
  }

  synchronized void sources(List<WorkerInfo> latest) {
    gone.addAll(sources);
    sources = latest;
    interruptWaiters();
  }

  /** This thread waits for the peer, until {@link #stopWaiting}. */
  synchronized void waitFor(WorkerInfo peer) throws InterruptedException {
    if (gone.contains(peer)) {
      throw new InterruptedException("it has left the job");
    }
    waiting.put(Thread.currentThread(), peer);
  }

  synchronized void stopWaiting() {
    waiting.remove(Thread.currentThread());
  }

  private void interruptWaiters() {
    homes.forEach(gone::remove);
    sources.forEach(gone::remove);
    waiting.forEach(
        (thread, peer) -> {
          if (gone.contains(peer)) {
            thread.interrupt();
          }
        });
  }
}
