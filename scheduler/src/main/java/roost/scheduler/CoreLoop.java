package roost.scheduler;

import java.io.IOException;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import roost.scheduler.core.SchedulerCore;
import roost.scheduler.core.events.Event;
import roost.wire.health.HealthView;
import roost.wire.health.Vitals;
import roost.wire.proto.Attach;
import roost.wire.proto.JobRecord;
import roost.wire.proto.JobState;
import roost.wire.proto.WorkerEvent;
import roost.wire.rpc.Exchange;

/**
 * Feeds one core from a queue on one thread, with the events of sessions, the log and the clock.
 */
final class CoreLoop {
  /** A session waits while this many of its events are queued. */
  private static final int MOST_QUEUED_PER_SESSION = 64;

  final Plans plans;
  final LiveReports reports;
  private final JobLedger ledger;
  private final long epoch;
  private final SchedulerCore core;
  private final Effects effects;
  private final HealthView health;
  private final BlockingQueue<Runnable> queue = new LinkedBlockingQueue<>();
  private final AtomicLong sessionIds = new AtomicLong();
  private Set<String> draining = Set.of();
  private volatile boolean stopped;

  CoreLoop(JobLedger ledger, PlanMaker planner, long epoch, int firstAttempt) {
    this.ledger = ledger;
    this.epoch = epoch;
    this.health = ledger.healthView();
    this.core = new SchedulerCore(epoch, firstAttempt, System.nanoTime(), ledger::locate, health);
    this.reports = new LiveReports(queue::add, core::report);
    this.plans = new Plans(ledger, planner, this::post);
    this.effects = new Effects(ledger, plans, epoch, this::post);
  }

  /** Runs until {@link #stop}. When it returns or throws, nothing of this core is in flight. */
  void run() throws IOException, InterruptedException {
    try (plans;
        effects) {
      try {
        // Changes since this loop was published are in the queue, and so come after these.
        ledger.runningJobs().forEach(job -> handle(new Event.JobChanged(job)));
        drain();
      } finally {
        stopped = true;
      }
    }
  }

  private void drain() throws InterruptedException {
    Metronome ticks = new Metronome(Event.Tick.INTERVAL, System::nanoTime, queue::add, this::tick);
    while (!stopped) {
      Runnable next = queue.poll(ticks.nanosUntilDue(), TimeUnit.NANOSECONDS);
      if (next != null) {
        next.run();
      }
      ticks.queueIfDue();
    }
  }

  private void tick() {
    handle(new Event.CutOff(health.unfitForJobs()));
    handle(new Event.Measured(ledger.room()));
    handle(new Event.Tick());
  }

  void stop() {
    stopped = true;
    queue.add(() -> {});
  }

  /** For the thread of {@link #run}, once that has ended. */
  int nextAttempt() {
    return core.nextAttempt();
  }

  void jobChanged(JobRecord job) {
    queue.add(
        () -> {
          if (job.getState() != JobState.RUNNING) {
            plans.stop(job.getId());
            reports.forget(job.getId());
          }
          handle(new Event.JobChanged(job));
        });
  }

  /** Holds a worker's session until it breaks or the loop stops. */
  void serve(Attach attach, Exchange exchange) throws IOException, InterruptedException {
    long id = sessionIds.incrementAndGet();
    Vitals vitals = health.of(attach.getWorker());
    Semaphore room = new Semaphore(MOST_QUEUED_PER_SESSION);
    try (Session session = new Session(exchange, epoch)) {
      effects.opened(id, session);
      post(new Event.Attached(id, attach));
      Thread.startVirtualThread(session::write);
      while (!stopped) {
        if (room.tryAcquire(1, TimeUnit.SECONDS)) {
          Event heard = new Event.Heard(id, nextNews(exchange, vitals));
          queue.add(
              () -> {
                room.release();
                handle(heard);
              });
        }
      }
    } finally {
      effects.ended(id);
      post(new Event.Detached(id));
    }
  }

  /** Mere signs of life go no further, so that they neither load the core nor wait for it. */
  private WorkerEvent nextNews(Exchange exchange, Vitals vitals) throws IOException {
    WorkerEvent event;
    do {
      event = exchange.receive(WorkerEvent.parser());
      vitals.hearSession(health.advance(System.nanoTime()));
    } while (event.getKindCase() == WorkerEvent.KindCase.KIND_NOT_SET && !stopped);
    return event;
  }

  private void post(Event event) {
    queue.add(() -> handle(event));
  }

  private void handle(Event event) {
    // Before any job that the log holds after the drain: the operator is told that none uses it.
    Set<String> latest = ledger.draining();
    if (!latest.equals(draining)) {
      draining = latest;
      handle(new Event.Draining(latest));
    }
    core.on(event, System.nanoTime()).forEach(effects::carryOut);
  }
}
