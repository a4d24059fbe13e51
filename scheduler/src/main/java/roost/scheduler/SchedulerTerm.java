package roost.scheduler;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One spell of leadership. If its core fails, another takes over as after a failover: all that a
 * core knows can be had again from the log and the workers.
 */
final class SchedulerTerm {
  private static final Logger LOG = LoggerFactory.getLogger(SchedulerTerm.class);
  private static final Duration RESTART_PAUSE = Duration.ofSeconds(1);

  final long epoch;
  private final JobLedger ledger;
  private final PlanMaker planner;
  private final CountDownLatch ended = new CountDownLatch(1);
  private final Thread thread = Thread.ofPlatform().daemon().name("scheduler").unstarted(this::run);
  private volatile CoreLoop loop;

  SchedulerTerm(JobLedger ledger, PlanMaker planner, long epoch) {
    this.ledger = ledger;
    this.planner = planner;
    this.epoch = epoch;
    this.loop = new CoreLoop(ledger, planner, epoch, 1);
  }

  CoreLoop loop() {
    return loop;
  }

  void start() {
    thread.start();
  }

  private void run() {
    try {
      while (!runLoop() && !ended.await(RESTART_PAUSE.toMillis(), TimeUnit.MILLISECONDS)) {
        replaceLoop();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** Returns false if it failed. */
  private boolean runLoop() throws InterruptedException {
    try {
      loop.run();
      return true;
    } catch (IOException e) {
      LOG.warn("The scheduler of epoch {} can't read the jobs yet: {}", epoch, e.getMessage());
    } catch (RuntimeException e) {
      LOG.error("The scheduler of epoch {} failed, and starts again", epoch, e);
    }
    return false;
  }

  private synchronized void replaceLoop() {
    if (ended.getCount() > 0) {
      loop = new CoreLoop(ledger, planner, epoch, loop.nextAttempt());
    }
  }

  /** Does not block. */
  synchronized void end() {
    ended.countDown();
    loop.stop();
  }

  void awaitEnd(Duration patience) throws InterruptedException {
    thread.join(patience);
  }
}
