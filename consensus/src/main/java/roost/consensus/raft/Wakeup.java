package roost.consensus.raft;

import java.time.Duration;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.TimeUnit;

/** A signal for one thread. Unlike Ratis's, it is not lost if it comes just before the wait. */
final class Wakeup {
  private final BlockingQueue<Boolean> signal = new ArrayBlockingQueue<>(1);

  void signal() {
    signal.offer(true);
  }

  void await(Duration longest) throws InterruptedException {
    signal.poll(longest.toNanos(), TimeUnit.NANOSECONDS);
  }
}
