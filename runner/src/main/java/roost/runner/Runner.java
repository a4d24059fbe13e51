package roost.runner;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import roost.folders.Room;
import roost.folders.WorkerFolder;
import roost.runner.attempt.Attempt;
import roost.runner.attempt.SharedHeap;
import roost.runner.task.Tasks;
import roost.wire.methods.RunnerMethods;
import roost.wire.proto.AttemptEnded;
import roost.wire.proto.AttemptId;
import roost.wire.proto.AttemptProgress;
import roost.wire.proto.Launch;
import roost.wire.proto.Phase;
import roost.wire.proto.RunnerAttach;
import roost.wire.proto.RunnerJob;
import roost.wire.proto.RunnerOrder;
import roost.wire.proto.WorkerEvent;
import roost.wire.rpc.Exchange;
import roost.wire.rpc.Rpc;

/**
 * A runner's session with its worker. One thread takes orders, each attempt has a thread, and one
 * more sends all events: an attempt's thread may be interrupted, which would break the session.
 */
final class Runner {
  private static final long REPORT_NANOS = Duration.ofMillis(400).toNanos();
  // A paused worker is still this runner's worker. Only the end of stdin says otherwise.
  private static final Duration FOREVER = Duration.ofDays(365);

  private final CoreUse coreUse = new CoreUse();
  private final long id;
  private final Host host;
  private final Runnable halt;
  private final JobClasses classes;
  private final Map<Long, Guest> jobs = new HashMap<>();
  private final Map<AttemptId, Attempt> attempts = new ConcurrentHashMap<>();
  private final Set<Preparation> preparing = ConcurrentHashMap.newKeySet();
  private final BlockingQueue<News> news = new LinkedBlockingQueue<>();
  private final Inspector inspector = new Inspector();
  private final SharedHeap heap = SharedHeap.ofThisJvm();
  private long jobsWelcomed;

  private record News(WorkerEvent event, @Nullable Error fatal) {}

  Runner(long id, Host host, Runnable halt) {
    this.id = id;
    this.host = host;
    this.halt = halt;
    classes = new JobClasses(Room.inTurn(onEachDisk("job.jar"), id));
  }

  /** For a runner that has namespaces of its own. Call it before {@link #serve}. */
  void reportLeftovers() {
    Leftovers leftovers;
    try {
      leftovers = new Leftovers();
    } catch (IOException e) {
      System.err.println("This runner can't tell what a job leaves, so it serves only one: " + e);
      return;
    }
    LongConsumer tell =
        runs -> news.add(new News(WorkerEvent.newBuilder().setTidyAfterRuns(runs).build(), null));
    Thread.ofPlatform()
        .daemon()
        .name("inspector")
        .start(() -> inspector.watch(leftovers::exist, tell));
  }

  /** Takes orders until the session breaks. */
  void serve(Runnable warmUp) throws IOException {
    RunnerAttach attach = RunnerAttach.newBuilder().setRunner(id).build();
    try (Rpc rpc = host.rpcOfSession();
        Exchange session = rpc.open(host.address(), RunnerMethods.ATTACH, attach, FOREVER)) {
      Thread.ofPlatform().daemon().name("reporter").start(() -> report(session));
      Thread warming = Thread.ofPlatform().daemon().name("warm-up").start(warmUp);
      while (true) {
        RunnerOrder order = session.receive(RunnerOrder.parser());
        if (order.hasJob()) {
          warming.interrupt();
        }
        obey(order);
      }
    }
  }

  /** What the running attempts have logged. */
  String logs() {
    return attempts.values().stream().map(a -> a.log().text()).collect(Collectors.joining());
  }

  private void obey(RunnerOrder order) {
    switch (order.getKindCase()) {
      case JOB -> setUp(order.getJob());
      case RUN -> start(order.getRun());
      case PREPARE_JOB -> prepare(order.getPrepareJob());
      case KILL -> {
        Attempt attempt = attempts.get(order.getKill());
        if (attempt != null) {
          attempt.kill();
        }
      }
      case FORGET_JOB -> {
        Optional.ofNullable(jobs.remove(order.getForgetJob()))
            .ifPresent(job -> Thread.ofPlatform().daemon().name("clear-up").start(job::leave));
        preparing.stream()
            .filter(each -> each.job() == order.getForgetJob())
            .forEach(Preparation::kill);
        attempts.values().stream()
            .filter(attempt -> attempt.id().getJob() == order.getForgetJob())
            .forEach(Attempt::kill);
      }
      case KIND_NOT_SET -> {}
    }
  }

  private void setUp(RunnerJob setup) {
    jobs.computeIfAbsent(setup.getJob().getId(), _ -> welcome(setup)).update(setup);
  }

  /** A job may come back while its last folders are still being removed. */
  private Guest welcome(RunnerJob setup) {
    String name = WorkerFolder.nameForJob(setup.getJob().getId(), ++jobsWelcomed);
    return new Guest(setup, host.machineFor(setup), onEachDisk(name), classes, heap);
  }

  private List<Path> onEachDisk(String name) {
    return host.folder().ofRunner(id).stream().map(folder -> folder.resolve(name)).toList();
  }

  private Guest job(long id) {
    return Objects.requireNonNull(jobs.get(id), "An order came before its job");
  }

  private void start(Launch launch) {
    Guest job = job(launch.getAttempt().getJob());
    Attempt attempt = job.newAttempt(launch);
    attempts.put(attempt.id(), attempt);
    inspector.runBegins();
    Thread.ofPlatform()
        .daemon()
        .name(attempt.name())
        .uncaughtExceptionHandler((_, e) -> giveUp(e))
        .start(
            () -> {
              AttemptEnded ended = classes.verified(attempt.run(Tasks::run), attempt.job().setup());
              attempts.remove(attempt.id());
              job.attemptEnded();
              WorkerEvent event = WorkerEvent.newBuilder().setEnded(ended).build();
              news.add(new News(event, attempt.fatalError()));
              inspector.runEnded();
            });
  }

  /** Nobody hears how it ends: a task that needs the same values would fail in the same way. */
  private void prepare(long id) {
    AttemptId.Builder check = AttemptId.newBuilder().setJob(id).setPhase(Phase.SAMPLE);
    Guest job = job(id);
    Attempt attempt = job.newAttempt(Launch.newBuilder().setAttempt(check).build());
    Preparation preparation = new Preparation(attempt);
    preparing.add(preparation);
    inspector.runBegins();
    Thread.ofPlatform()
        .daemon()
        .name("prepare-" + id)
        .start(
            () -> {
              attempt.run(Tasks::check);
              preparing.remove(preparation);
              job.attemptEnded();
              inspector.runEnded();
            });
  }

  private void report(Exchange session) {
    try {
      long due = System.nanoTime() + REPORT_NANOS;
      while (true) {
        News next = news.poll(due - System.nanoTime(), TimeUnit.NANOSECONDS);
        if (next != null) {
          session.send(next.event().toBuilder().setFatal(next.fatal() != null).build());
          if (next.fatal() != null) {
            giveUp(next.fatal());
          }
        }
        if (System.nanoTime() - due >= 0) {
          reportProgress(session);
          watchPreparations();
          due = System.nanoTime() + REPORT_NANOS;
        }
      }
    } catch (IOException | InterruptedException | RuntimeException | Error e) {
      giveUp(e);
    }
  }

  private void reportProgress(Exchange session) throws IOException {
    session.send(WorkerEvent.getDefaultInstance());
    List<AttemptProgress.Builder> advanced =
        attempts.values().stream().map(Attempt::takeProgress).filter(Objects::nonNull).toList();
    boolean reducing = advanced.stream().anyMatch(AttemptProgress.Builder::hasInputWaitMillis);
    float busyCores = reducing ? coreUse.take() : 0;
    for (AttemptProgress.Builder progress : advanced) {
      session.send(WorkerEvent.newBuilder().setProgress(progress.setBusyCores(busyCores)).build());
    }
  }

  private void watchPreparations() {
    for (Preparation each : preparing) {
      each.watch(Duration.ofNanos(REPORT_NANOS));
      if (each.ignoresItsKill()) {
        giveUp(new TimeoutException("A job's check makes no progress, and does not stop"));
      }
    }
  }

  private void giveUp(Throwable cause) {
    try {
      System.err.println("The runner cannot go on: " + cause);
    } finally {
      halt.run();
    }
  }
}
