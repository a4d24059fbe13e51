package roost.scheduler.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static roost.scheduler.simulation.Timeline.MILLI;
import static roost.scheduler.simulation.Timeline.SECOND;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import roost.scheduler.plan.PlannedTask;
import roost.wire.Amendments;
import roost.wire.KeptAnswers;
import roost.wire.Layout;
import roost.wire.proto.Attach;
import roost.wire.proto.AttemptEnded;
import roost.wire.proto.AttemptFailure;
import roost.wire.proto.AttemptId;
import roost.wire.proto.AttemptProgress;
import roost.wire.proto.DiskReport;
import roost.wire.proto.Heartbeat;
import roost.wire.proto.JobSetup;
import roost.wire.proto.KeptAnswer;
import roost.wire.proto.KeptHolding;
import roost.wire.proto.KeptLayout;
import roost.wire.proto.Launch;
import roost.wire.proto.Phase;
import roost.wire.proto.SchedulerOrder;
import roost.wire.proto.TaskResult;
import roost.wire.proto.WorkerEvent;
import roost.wire.proto.WorkerInfo;

/** A worker whose running attempts share one disk, and which checks the orders that it gets. */
final class FakeWorker {
  final WorkerInfo info;
  final int slots;
  final Map<AttemptId, FakeAttempt> attempts = new LinkedHashMap<>();
  final Map<Long, FakeShuffle> jobs = new TreeMap<>();

  /** It still offers what it has kept, but can't deliver it. */
  boolean keptIsDamaged;

  boolean knowsItsSpeed = true;
  double linkBytesPerSecond = 200e6;

  private final Simulation world;
  private final Map<Long, KeptHolding.Builder> kept = new TreeMap<>();
  private final Set<Long> setUpInSession = new HashSet<>();
  private final List<AttemptEnded> toRepeat = new ArrayList<>();
  private Amendments amendments = new Amendments();

  private double bytesPerSecond;
  private long servingUntil;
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

  /** Reduces on it keep their pace. */
  void slowDownDisk(double factor) {
    change(
        () -> {
          bytesPerSecond /= factor;
          attempts.values().stream()
              .filter(FakeAttempt::reduces)
              .forEach(
                  each -> {
                    each.work /= factor;
                    each.workLeft /= factor;
                  });
        });
  }

  Heartbeat heartbeat() {
    return Heartbeat.newBuilder()
        .setWorker(info.getName())
        .addDisks(
            DiskReport.newBuilder().setBytesPerSecond(knowsItsSpeed ? (long) bytesPerSecond : 0))
        .build();
  }

  void restart() {
    change(() -> List.copyOf(jobs.keySet()).forEach(this::forget));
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
            .addAllJobs(jobs.keySet())
            .addAllRunning(attempts.keySet());
    toRepeat.forEach(ended -> attach.addRunning(ended.getAttempt()));
    for (FakeShuffle job : jobs.values()) {
      job.held.values().forEach(output -> attach.addHeldMaps(output.result()));
      attach.addHomesBuilder().setJob(job.job()).addAllPartitions(job.partitions());
      job.newSession();
    }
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
    jobs.values().forEach(job -> job.pullFor(500));
    change(() -> jobs.values().forEach(job -> job.collect(beats % 2 != 0)));
    send(WorkerEvent.newBuilder());
    for (FakeAttempt each : attempts.values()) {
      if (each.started) {
        float fraction = (float) (1 - each.workLeft / each.work);
        var progress = AttemptProgress.newBuilder().setAttempt(each.id).setFraction(fraction);
        if (each.reduces()) {
          progress.setInputWaitMillis((long) (fraction * each.inputWaitNanos / MILLI));
        }
        send(WorkerEvent.newBuilder().setProgress(progress));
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
              long id = order.getSetup().getJob().getId();
              jobs.computeIfAbsent(id, _ -> new FakeShuffle(world, this)).setUp(order.getSetup());
              setUpInSession.add(id);
            }
            case LAUNCH -> launch(order.getLaunch(), input);
            case KILL -> fail(attempts.get(order.getKill()), AttemptFailure.Blame.CLUSTER);
            case MAP_OUTPUTS -> {
              assertThat(setUpInSession).contains(order.getMapOutputs().getJob());
              FakeShuffle job = jobs.get(order.getMapOutputs().getJob());
              job.wanted = order.getMapOutputs();
              job.collect(true);
            }
            case KEPT -> {
              KeptAnswer.Builder answer = KeptAnswer.newBuilder().setJob(order.getKept().getJob());
              kept.values().forEach(answer::addShuffles);
              boolean bare = order.getKept().getWithoutKeys();
              send(
                  WorkerEvent.newBuilder()
                      .setKept(bare ? KeptAnswers.withoutKeys(answer.build()) : answer.build()));
            }
            case FORGET_JOB -> forget(order.getForgetJob());
            default -> {}
          }
        });
  }

  private void launch(Launch launch, PlannedTask input) {
    FakeAttempt attempt = new FakeAttempt(launch, input, world.log);
    long job = attempt.id.getJob();
    assertThat(setUpInSession).as("jobs set up before a launch").contains(job);
    JobSetup setup = jobs.get(job).setup;
    for (int partition : jobs.get(job).readBy(launch)) {
      assertThat(world.everReady)
          .as("what homes have called whole before a launch")
          .anyMatch(
              ready ->
                  ready.getJob() == job
                      && ready.getDigest() == launch.getDigest()
                      && ready.getPartitionsList().contains(partition));
    }
    if (attempt.id.getPhase() == Phase.MAP
        && setup.getJob().getSpec().getRangePartitioned()
        && setup.getReduces() > 0) {
      assertThat(new Layout(setup.getJob(), setup.getReduces()).partitionKeys())
          .isEqualTo(new Layout(world.log.jobs.get(job), setup.getReduces()).partitionKeys());
      assertThat(setup.getJob().getBoundaries().getKept())
          .isEqualTo(world.log.jobs.get(job).getBoundaries().getKept());
      assertThat(setup.getJob().hasBoundaries()).isTrue();
      assertThat(setup.getMappersList()).containsAll(launch.getKeptSourcesList());
    }
    if (attempt.id.getPhase() == Phase.REDUCE || launch.hasFragment()) {
      world.log.launched(attempt);
      assertThat(setup.getJob().getBoundaries()).isEqualTo(world.log.jobs.get(job).getBoundaries());
      assertThat(setup.getJob().getBoundaries().getUncut()).isFalse();
      if (world.keys != null) {
        Layout layout = new Layout(setup.getJob(), setup.getReduces());
        double bytes = world.keys.bytesOf(layout, attempt.keys);
        double reducing = attempt.reduces() ? world.keys.nanosOf(layout, attempt.keys) : 0;
        // Reading and reducing overlap. Mending takes a twentieth of what the piece should have.
        double nanos =
            attempt.mends()
                ? bytes * world.keys.nanosPerByte() / 20
                : Math.max(reducing, homeOf(setup, layout, attempt).nanosToServe(bytes));
        attempt.inputWaitNanos = nanos - reducing;
        attempt.work = nanos / SECOND * bytesPerSecond / slots;
        attempt.workLeft = attempt.work;
      }
    }
    attempts.put(attempt.id, attempt);
  }

  private FakeWorker homeOf(JobSetup setup, Layout layout, FakeAttempt reduce) {
    int partition = layout.readsOf(reduce.keys).getFirst().partition();
    return world.worker(jobs.get(setup.getJob().getId()).homeOf(partition));
  }

  /** It has lost its partitions, and their readers have been stopped. */
  void stopServing() {
    servingUntil = 0;
  }

  /** Its disk serves reduces in the order of their starts. */
  double nanosToServe(double bytes) {
    servingUntil =
        Math.max(servingUntil, world.time.now()) + (long) (bytes / bytesPerSecond * SECOND);
    return servingUntil - world.time.now();
  }

  private void forget(long job) {
    attempts.keySet().removeIf(id -> id.getJob() == job);
    toRepeat.removeIf(ended -> ended.getAttempt().getJob() == job);
    FakeShuffle gone = jobs.remove(job);
    if (gone != null && gone.isKept()) {
      gone.partitions().forEach(partition -> holding(gone).putOutputsByPartition(partition, 1));
    }
  }

  private KeptHolding.Builder holding(FakeShuffle job) {
    KeptLayout layout = job.setup.getJob().getBoundaries().getKept();
    return kept.computeIfAbsent(layout.getId(), _ -> KeptHolding.newBuilder().setLayout(layout));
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

  private double sharers(List<FakeAttempt> working) {
    double coresToFill =
        world.coreBytesPerSecond == 0 ? 0 : bytesPerSecond / world.coreBytesPerSecond;
    return Math.max(world.boundByCores ? slots : coresToFill, working.size());
  }

  private void ring(long which) {
    if (which == alarm) {
      change(() -> {});
    }
  }

  private List<FakeAttempt> working() {
    return attempts.values().stream().filter(a -> running && a.started).toList();
  }

  private void finish(FakeAttempt attempt) {
    FakeShuffle job = jobs.get(attempt.id.getJob());
    Set<List<Long>> read = job.read(attempt.launch);
    if (read == null || world.mishap()) {
      fail(attempt, AttemptFailure.Blame.CLUSTER);
      return;
    }
    attempts.remove(attempt.id);
    TaskResult plain = attempt.result(world.digestOf(attempt.id), read);
    TaskResult result = world.keys == null ? plain : world.keys.sampled(plain);
    if (attempt.mends()) {
      result = result.toBuilder().setSummary(world.log.readByFragments(attempt.launch)).build();
    } else if (attempt.isSurvey() && world.keys != null) {
      result =
          result.toBuilder()
              .addAllSampledKeys(
                  world.keys.cutsOf(
                      new Layout(job.setup.getJob(), job.setup.getReduces()), attempt.keys))
              .build();
    }
    AttemptEnded ended =
        AttemptEnded.newBuilder()
            .setAttempt(attempt.id)
            .setResult(result)
            .setUsage(world.usageOf(attempt, info))
            .build();
    if (attempt.id.getPhase() == Phase.MAP && job.setup.getReduces() > 0) {
      job.hold(new FakeShuffle.Output(result, adoptOrKeep(job, attempt)));
    } else {
      toRepeat.add(ended);
      if (world.mishap() && !attempt.isSurvey()) {
        world.log.sealedBlocks.add(result.getFiles(0).getData().getExtents(0).getBlock());
      }
    }
    send(WorkerEvent.newBuilder().setEnded(ended));
  }

  /** Returns the kept source that a map adopts, if it has one. */
  private FakeWorker adoptOrKeep(FakeShuffle job, FakeAttempt map) {
    List<WorkerInfo> sources = map.launch.getKeptSourcesList();
    if (!sources.isEmpty()) {
      return world.worker(sources.get(world.random.nextInt(sources.size())));
    }
    if (job.isKept()) {
      holding(job)
          .putInputBytesByGroup(map.input.group(), map.input.cost())
          .setProbes(ByteString.copyFrom(new byte[] {1}));
    }
    return null;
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

  void send(WorkerEvent.Builder event) {
    world.sendUp(session, event.build());
  }
}
