package roost.scheduler.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static roost.scheduler.simulation.Timeline.MILLI;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import roost.scheduler.Inputs;
import roost.scheduler.core.SchedulerCore;
import roost.scheduler.core.events.Action;
import roost.scheduler.core.events.Event;
import roost.scheduler.plan.PlannedTask;
import roost.wire.health.HealthView;
import roost.wire.proto.Attach;
import roost.wire.proto.AttemptId;
import roost.wire.proto.Command;
import roost.wire.proto.EndJob;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.Failure;
import roost.wire.proto.GroupLocation;
import roost.wire.proto.JobRecord;
import roost.wire.proto.JobSpec;
import roost.wire.proto.JobState;
import roost.wire.proto.Launch;
import roost.wire.proto.Locality;
import roost.wire.proto.NamedFile;
import roost.wire.proto.PartitionsReady;
import roost.wire.proto.Reply;
import roost.wire.proto.SchedulerOrder;
import roost.wire.proto.Usage;
import roost.wire.proto.WorkerEvent;
import roost.wire.proto.WorkerInfo;

/** The real planner and core, among fake workers and a fake log, on a seeded clock and network. */
final class Simulation {
  private static final long NETWORK_NANOS = MILLI / 5;

  final Timeline time = new Timeline();
  final Random random;
  final FakeLog log = new FakeLog(this);
  final List<FakeWorker> workers = new ArrayList<>();
  final List<GroupLocation> groups = new ArrayList<>();
  final Set<String> reached = new TreeSet<>();
  final Set<AttemptId> launched = new HashSet<>();

  /** If so, an attempt gains nothing from its worker's idle slots. Otherwise they share a disk. */
  boolean boundByCores;

  /** Unless 0, the most bytes a second that one attempt takes of its disk. */
  double coreBytesPerSecond;

  /** The chance that an attempt fails at its end, or that its block is sealed. */
  double mishapChance;

  /** The chance that a map gives other bytes than its usual ones. */
  double fickleChance;

  /** The chance that homes pull a map's output as soon as it is made. */
  double pullChance = 1;

  /** If so, a home that gets a partition late needs time to pull and write it. */
  boolean refillsTakeTime;

  /**
   * If so, every home pulls all its records after the maps, over its link, and says how far it is.
   */
  boolean pullsTakeTime;

  /** If set, reduces take as long as their keys need. */
  EvenKeys keys;

  /** Pairs of workers that can't reach each other. */
  final Set<Set<FakeWorker>> cuts = new HashSet<>();

  final List<PartitionsReady> everReady = new ArrayList<>();
  private final Map<String, FakeWorker> workersByName = new HashMap<>();
  private final Map<Long, FakeWorker> sessions = new HashMap<>();
  private final Map<Long, List<NamedFile>> inputs = new HashMap<>();
  private final Set<Long> proposing = new HashSet<>();
  private SchedulerCore core;
  private HealthView health;
  private long epoch;
  private long lastSession;

  /** Each worker heads as many groups: itself, a rack mate and a worker in another rack. */
  Simulation(
      long seed, int racks, int perRack, int groupsPerWorker, int slots, double bytesPerSecond) {
    random = new Random(seed);
    failOver();
    time.every(Event.Tick.INTERVAL.toNanos(), () -> handle(new Event.Tick()));
    for (int i = 0; i < racks * perRack; i++) {
      String name = "w" + i;
      WorkerInfo info =
          WorkerInfo.newBuilder().setName(name).setMachine(name).setRack("r" + i / perRack).build();
      workers.add(new FakeWorker(this, info, slots, bytesPerSecond));
      workersByName.put(name, workers.getLast());
    }
    for (int i = 0; i < workers.size() * groupsPerWorker; i++) {
      int head = i % workers.size();
      int rack = head / perRack;
      int mate = rack * perRack + (head + 1 + random.nextInt(perRack - 1)) % perRack;
      int far = (rack + 1 + random.nextInt(racks - 1)) % racks * perRack + random.nextInt(perRack);
      GroupLocation.Builder group = GroupLocation.newBuilder().setGroup(i + 1);
      List.of(head, mate, far).forEach(worker -> group.addHolders(workers.get(worker).info));
      groups.add(group.build());
    }
  }

  long submit(JobSpec.Builder spec, List<NamedFile> input) {
    JobRecord job = Inputs.job(log.jobs.size() + 1, spec);
    log.jobs.put(job.getId(), job);
    inputs.put(job.getId(), input);
    handle(new Event.JobChanged(job));
    return job.getId();
  }

  void cancel(long job) {
    log.apply(
        job,
        Command.newBuilder().setEndJob(EndJob.newBuilder().setState(JobState.CANCELLED)).build());
    handle(new Event.JobChanged(log.jobs.get(job)));
  }

  void failOver() {
    sessions.clear();
    proposing.clear();
    health = new HealthView(Duration.ZERO, time.now());
    core = new SchedulerCore(++epoch, 1, time.now(), group -> groups.get(group - 1), health);
    log.jobs.values().forEach(job -> handle(new Event.JobChanged(job)));
  }

  /** From now on, workers tell the leader how quick their disks are. */
  void reportSpeeds() {
    time.every(
        1000 * MILLI,
        () -> {
          long millis = health.advance(time.now());
          workers.stream()
              .filter(FakeWorker::isRunning)
              .forEach(worker -> health.of(worker.info).hearReport(worker.heartbeat(), millis));
          health.weighReports();
        });
  }

  boolean ended(long job) {
    return log.jobs.get(job).getState() != JobState.RUNNING;
  }

  /** Returns how long it took. */
  long runUntil(BooleanSupplier done, long mostNanos) {
    long start = time.now();
    while (!done.getAsBoolean()) {
      if (time.now() - start > mostNanos) {
        throw new AssertionError("Stuck: " + log.jobs.keySet().stream().map(core::report).toList());
      }
      time.step();
    }
    return time.now() - start;
  }

  void runFor(long nanos) {
    long end = time.now() + nanos;
    runUntil(() -> time.now() >= end, Long.MAX_VALUE);
  }

  private void handle(Event event) {
    core.on(event, time.now()).forEach(this::carryOut);
  }

  /** Does nothing if the scheduler has changed by then. */
  private void later(long nanos, Runnable step) {
    long then = epoch;
    time.after(
        nanos,
        () -> {
          if (epoch == then) {
            step.run();
          }
        });
  }

  private void carryOut(Action action) {
    switch (action) {
      case Action.Send send -> sendDown(send.session(), send.order(), null);
      case Action.Start start -> {
        assertThat(launched.add(start.launch().getAttempt())).as("a new attempt id").isTrue();
        SchedulerOrder order =
            SchedulerOrder.newBuilder().setEpoch(epoch).setLaunch(whole(start)).build();
        sendDown(start.session(), order, start.input());
      }
      case Action.Drop drop -> disconnect(drop.session());
      case Action.PlanJob(JobRecord job) ->
          later(
              mishap() ? 2000 * MILLI : 5 * MILLI,
              () ->
                  handle(
                      new Event.Planned(
                          job.getId(),
                          Inputs.plan(job, inputs.get(job.getId())),
                          log.condensed(job.getId()))));
      case Action.Release _, Action.Chronicled _, Action.WantRoom _ -> {}
      case Action.Note(String text) -> {
        if (text.contains("cut off")) {
          reached("a worker left out");
        }
        if (text.contains("of the usual speed")) {
          reached("a slow worker spared");
        }
      }
      case Action.Propose propose -> {
        assertThat(proposing.add(propose.job())).as("one command in flight").isTrue();
        later(mishap() ? 1500 * MILLI : 2 * MILLI, () -> commit(propose));
      }
    }
  }

  private Launch whole(Action.Start start) {
    try {
      return start.whole(_ -> GroupLocation.getDefaultInstance());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void commit(Action.Propose propose) {
    long job = propose.job();
    Reply unknown = FakeLog.refusal(Failure.newBuilder().setCode(ErrorCode.OUTCOME_UNKNOWN));
    Reply reply = mishap() ? unknown : log.apply(job, propose.command().build().build());
    later(
        MILLI,
        () -> {
          proposing.remove(job);
          handle(new Event.Replied(job, mishap() ? unknown : reply));
          if (ended(job)) {
            handle(new Event.JobChanged(log.jobs.get(job)));
          }
        });
  }

  long connect(FakeWorker worker, Attach attach) {
    long session = ++lastSession;
    sessions.put(session, worker);
    later(NETWORK_NANOS, () -> handle(new Event.Attached(session, attach)));
    return session;
  }

  boolean isConnected(long session) {
    return sessions.containsKey(session);
  }

  void disconnect(long session) {
    disconnectQuietly(session);
    later(NETWORK_NANOS, () -> handle(new Event.Detached(session)));
  }

  void disconnectQuietly(long session) {
    sessions.remove(session);
  }

  void sendUp(long session, WorkerEvent event) {
    if (isConnected(session)) {
      later(NETWORK_NANOS, () -> handle(new Event.Heard(session, event)));
    }
  }

  private void sendDown(long session, SchedulerOrder order, PlannedTask input) {
    later(
        NETWORK_NANOS,
        () -> {
          if (isConnected(session)) {
            sessions.get(session).obey(order, input);
          }
        });
  }

  boolean mishap() {
    return random.nextDouble() < mishapChance;
  }

  long digestOf(AttemptId map) {
    return random.nextDouble() < fickleChance ? -1 - random.nextInt(3) : map.getTask();
  }

  FakeWorker worker(WorkerInfo info) {
    return workersByName.get(info.getName());
  }

  /** A job's shuffle on another worker, or null if that doesn't answer. */
  FakeShuffle reach(FakeWorker from, WorkerInfo to, long job) {
    FakeWorker peer = worker(to);
    boolean cut = !peer.equals(from) && cuts.contains(Set.of(from, peer));
    return peer.isRunning() && !cut ? peer.jobs.get(job) : null;
  }

  Usage usageOf(FakeAttempt attempt, WorkerInfo where) {
    Locality.Builder read = Locality.newBuilder();
    if (attempt.input != null && attempt.input.group() != PlannedTask.NO_GROUP) {
      List<WorkerInfo> holders = groups.get(attempt.input.group() - 1).getHoldersList();
      if (holders.contains(where)) {
        read.setLocal(attempt.input.cost());
      } else if (holders.stream().anyMatch(holder -> holder.getRack().equals(where.getRack()))) {
        read.setRack(attempt.input.cost());
      } else {
        read.setRemote(attempt.input.cost());
      }
    }
    return Usage.newBuilder().setInput(read).build();
  }

  void reached(String rarePath) {
    reached.add(rarePath);
  }
}
