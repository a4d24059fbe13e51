package roost.scheduler.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static roost.scheduler.simulation.Timeline.MILLI;
import static roost.scheduler.simulation.Timeline.SECOND;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import roost.scheduler.plan.PlannedTask;
import roost.wire.Amendments;
import roost.wire.proto.Attach;
import roost.wire.proto.AttemptEnded;
import roost.wire.proto.AttemptFailure;
import roost.wire.proto.AttemptId;
import roost.wire.proto.AttemptProgress;
import roost.wire.proto.JobSetup;
import roost.wire.proto.Launch;
import roost.wire.proto.MapOutputs;
import roost.wire.proto.OutputsMissing;
import roost.wire.proto.OutputsPushed;
import roost.wire.proto.Phase;
import roost.wire.proto.SchedulerOrder;
import roost.wire.proto.TaskResult;
import roost.wire.proto.WorkerEvent;
import roost.wire.proto.WorkerInfo;

/** A worker whose running attempts share one disk, and which checks the orders that it gets. */
final class FakeWorker {
  record Output(long job, int map, long digest) {}

  final WorkerInfo info;
  final int slots;
  final Map<AttemptId, FakeAttempt> attempts = new LinkedHashMap<>();
  final Map<Output, TaskResult> held = new LinkedHashMap<>();
  final Map<Long, JobSetup> setups = new TreeMap<>();
  private final Simulation world;
  private final Map<Long, MapOutputs> outputs = new HashMap<>();
  private final Set<Long> setUpInSession = new HashSet<>();
  private final List<AttemptEnded> toRepeat = new ArrayList<>();
  private Amendments amendments = new Amendments();
  private double bytesPerSecond;
  private boolean running = true;
  private long session = -1;
  private long epoch;
  private long incarnation = 1;
  private long settledAt;
  private long alarm;
  private long beats;

  FakeWorker(Simulation world, WorkerInfo info, int slots, double bytesPerSecond) {
    this.world = world;
    this.info = info;
    this.slots = slots;
    this.bytesPerSecond = bytesPerSecond;
    world.time.after(0, this::attach);
    world.time.every(500 * MILLI, this::beat);
  }

  boolean isRunning() {
    return running;
  }

  /** Stops or goes on without a word. Orders that come meanwhile break the session. */
  void setRunning(boolean running) {
    change(() -> this.running = running);
  }

  void slowDown(double factor) {
    change(() -> bytesPerSecond /= factor);
  }

  void restart() {
    change(() -> List.copyOf(setups.keySet()).forEach(this::forget));
    incarnation++;
    world.disconnect(session);
    setRunning(true);
  }

  void breakSession() {
    world.disconnect(session);
  }

  private void attach() {
    Attach.Builder attach =
        Attach.newBuilder()
            .setWorker(info)
            .setSlots(slots)
            .setEpoch(epoch)
            .setIncarnation(incarnation)
            .addAllJobs(setups.keySet())
            .addAllHeldMaps(held.values())
            .addAllRunning(attempts.keySet());
    toRepeat.forEach(ended -> attach.addRunning(ended.getAttempt()));
    setUpInSession.clear();
    amendments = new Amendments();
    session = world.connect(this, attach.build());
    toRepeat.forEach(ended -> send(WorkerEvent.newBuilder().setEnded(ended)));
  }

  private void beat() {
    if (!running) {
      return;
    }
    if (!world.isConnected(session)) {
      attach();
    }
    beats++;
    change(() -> attempts.values().forEach(this::fetch));
    send(WorkerEvent.newBuilder());
    for (FakeAttempt each : attempts.values()) {
      if (each.started) {
        float fraction = (float) (1 - each.workLeft / each.work);
        send(
            WorkerEvent.newBuilder()
                .setProgress(
                    AttemptProgress.newBuilder().setAttempt(each.id).setFraction(fraction)));
      }
    }
  }

  void obey(SchedulerOrder sent, PlannedTask input) {
    if (!running) {
      world.disconnectQuietly(session);
      return;
    }
    SchedulerOrder order = amendments.expand(sent);
    assertThat(order.getEpoch()).isGreaterThanOrEqualTo(epoch);
    epoch = order.getEpoch();
    change(
        () -> {
          switch (order.getKindCase()) {
            case SETUP -> {
              setups.put(order.getSetup().getJob().getId(), order.getSetup());
              setUpInSession.add(order.getSetup().getJob().getId());
            }
            case LAUNCH -> launch(order.getLaunch(), input);
            case KILL -> fail(attempts.get(order.getKill()), AttemptFailure.Blame.CLUSTER);
            case MAP_OUTPUTS -> {
              outputs.put(order.getMapOutputs().getJob(), order.getMapOutputs());
              List.copyOf(attempts.values()).forEach(this::failIfOutdated);
              attempts.values().forEach(this::fetch);
            }
            case FORGET_JOB -> forget(order.getForgetJob());
            default -> {}
          }
        });
  }

  private void launch(Launch launch, PlannedTask input) {
    FakeAttempt attempt = new FakeAttempt(launch, input);
    long job = attempt.id.getJob();
    assertThat(setUpInSession).as("jobs set up before a launch").contains(job);
    JobSetup setup = setups.get(job);
    if (attempt.id.getPhase() == Phase.REDUCE) {
      assertThat(outputs.get(job).getDigest()).isEqualTo(launch.getDigest());
    } else if (attempt.id.getPhase() == Phase.MAP
        && setup.getJob().getSpec().getRangePartitioned()
        && setup.getReduces() > 1) {
      assertThat(setup.getJob().getBoundaries()).isEqualTo(world.log.jobs.get(job).getBoundaries());
      assertThat(setup.getJob().hasBoundaries()).isTrue();
    }
    attempts.put(attempt.id, attempt);
    fetch(attempt);
  }

  private void failIfOutdated(FakeAttempt attempt) {
    if (attempt.id.getPhase() == Phase.REDUCE
        && outputs.get(attempt.id.getJob()).getDigest() != attempt.launch.getDigest()) {
      fail(attempt, AttemptFailure.Blame.CLUSTER);
    }
  }

  private void fetch(FakeAttempt attempt) {
    if (!attempt.waitingForMaps) {
      return;
    }
    MapOutputs wanted = outputs.get(attempt.id.getJob());
    for (int map = 0; map < wanted.getSourcesCount(); map++) {
      if (wanted.getSources(map) >= 0 && !attempt.fetchedDigests.containsKey(map)) {
        String source = wanted.getWorkers(wanted.getSources(map)).getName();
        Output output = new Output(wanted.getJob(), map, wanted.getMapDigests(map));
        if (world.canFetch(source, output)) {
          attempt.fetchedDigests.put(map, output.digest);
        } else if (beats % 4 == 0) {
          send(
              WorkerEvent.newBuilder()
                  .setOutputsMissing(
                      OutputsMissing.newBuilder()
                          .setJob(output.job)
                          .setSource(source)
                          .addMaps(map)));
        }
      }
    }
    attempt.waitingForMaps = attempt.fetchedDigests.size() < wanted.getSourcesCount();
  }

  private void forget(long job) {
    attempts.keySet().removeIf(id -> id.getJob() == job);
    held.keySet().removeIf(output -> output.job == job);
    toRepeat.removeIf(ended -> ended.getAttempt().getJob() == job);
    setups.remove(job);
    outputs.remove(job);
  }

  /** Brings the attempts' work up to now, makes a change, and sets an alarm for the next end. */
  private void change(Runnable change) {
    List<FakeAttempt> working = working();
    double share = (world.time.now() - settledAt) * bytesPerSecond / SECOND / sharers(working);
    working.forEach(attempt -> attempt.workLeft -= share);
    settledAt = world.time.now();
    working.stream().filter(attempt -> attempt.workLeft <= 1).forEach(this::finish);
    change.run();

    long free =
        slots - attempts.values().stream().filter(a -> a.started && !a.launch.getAtOnce()).count();
    for (FakeAttempt attempt : attempts.values()) {
      attempt.started = attempt.started || attempt.launch.getAtOnce() || free-- > 0;
    }
    List<FakeAttempt> next = working();
    long thisAlarm = ++alarm;
    next.stream()
        .mapToLong(
            attempt -> (long) (attempt.workLeft * sharers(next) / bytesPerSecond * SECOND) + 1)
        .min()
        .ifPresent(nanos -> world.time.after(nanos, () -> ring(thisAlarm)));
  }

  private int sharers(List<FakeAttempt> working) {
    return world.boundByCores ? Math.max(slots, working.size()) : working.size();
  }

  private void ring(long which) {
    if (which == alarm) {
      change(() -> {});
    }
  }

  private List<FakeAttempt> working() {
    return attempts.values().stream()
        .filter(a -> running && a.started && !a.waitingForMaps)
        .toList();
  }

  private void finish(FakeAttempt attempt) {
    if (world.mishap()) {
      fail(attempt, AttemptFailure.Blame.CLUSTER);
      return;
    }
    attempts.remove(attempt.id);
    TaskResult result = attempt.result(world.digestOf(attempt.id));
    AttemptEnded ended =
        AttemptEnded.newBuilder()
            .setAttempt(attempt.id)
            .setResult(result)
            .setUsage(world.usageOf(attempt, info))
            .build();
    if (attempt.id.getPhase() == Phase.MAP && setups.get(attempt.id.getJob()).getReduces() > 0) {
      hold(result);
    } else {
      toRepeat.add(ended);
      if (world.mishap()) {
        world.log.sealedBlocks.add(result.getFiles(0).getData().getExtents(0).getBlock());
      }
    }
    send(WorkerEvent.newBuilder().setEnded(ended));
  }

  private void hold(TaskResult result) {
    Output output =
        new Output(result.getAttempt().getJob(), result.getAttempt().getTask(), result.getDigest());
    held.put(output, result);
    if (world.push(output)) {
      send(
          WorkerEvent.newBuilder()
              .setOutputsPushed(
                  OutputsPushed.newBuilder()
                      .setJob(output.job)
                      .addMaps(output.map)
                      .addDigests(output.digest)));
    }
  }

  private void fail(FakeAttempt attempt, AttemptFailure.Blame blame) {
    if (attempt != null) {
      attempts.remove(attempt.id);
      AttemptFailure.Builder failure = AttemptFailure.newBuilder().setBlame(blame);
      send(
          WorkerEvent.newBuilder()
              .setEnded(AttemptEnded.newBuilder().setAttempt(attempt.id).setFailure(failure)));
    }
  }

  private void send(WorkerEvent.Builder event) {
    world.sendUp(session, event.build());
  }
}
