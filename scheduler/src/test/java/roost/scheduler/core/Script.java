package roost.scheduler.core;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import roost.scheduler.Inputs;
import roost.scheduler.core.events.Action;
import roost.scheduler.core.events.Event;
import roost.wire.Amendments;
import roost.wire.health.HealthView;
import roost.wire.proto.Attach;
import roost.wire.proto.AttemptEnded;
import roost.wire.proto.AttemptFailure;
import roost.wire.proto.AttemptId;
import roost.wire.proto.AttemptProgress;
import roost.wire.proto.Command;
import roost.wire.proto.Counter;
import roost.wire.proto.GroupLocation;
import roost.wire.proto.Heartbeat;
import roost.wire.proto.JobRecord;
import roost.wire.proto.JobSetup;
import roost.wire.proto.JobSpec;
import roost.wire.proto.Launch;
import roost.wire.proto.MapOutputs;
import roost.wire.proto.NamedFile;
import roost.wire.proto.OutputsMissing;
import roost.wire.proto.PartitionsReady;
import roost.wire.proto.Phase;
import roost.wire.proto.RecordResults;
import roost.wire.proto.Reply;
import roost.wire.proto.SchedulerOrder;
import roost.wire.proto.TaskResult;
import roost.wire.proto.Usage;
import roost.wire.proto.WorkerEvent;
import roost.wire.proto.WorkerInfo;

/** Drives a core by hand. A worker's name starts with its rack's letter, and it has one slot. */
public final class Script {
  public static final long EPOCH = 5;
  public static final long JOB = 1;
  public static final long DISK_BYTES = 1L << 30;
  private static final NamedFile BIG = Inputs.file("/in/big", Inputs.extent(1, 1, 0, 1L << 30));

  public record Run(String worker, Launch launch) {
    public AttemptId id() {
      return launch.getAttempt();
    }
  }

  /** Launched, and not yet ended or killed. */
  public final List<Run> runs = new ArrayList<>();

  public final Deque<Command> proposed = new ArrayDeque<>();
  public final List<RecordResults> chronicled = new ArrayList<>();
  public final List<Long> roomWantedFor = new ArrayList<>();
  public final List<String> dropped = new ArrayList<>();
  public final Map<Integer, List<String>> groups = new HashMap<>();
  public final HealthView health = new HealthView(Duration.ZERO, 0);
  public final SchedulerCore core = new SchedulerCore(EPOCH, 1, 0, this::locate, health);
  private final Map<String, List<SchedulerOrder>> orders = new HashMap<>();
  private final Map<String, Long> speaking = new LinkedHashMap<>();
  private final List<String> workerBySession = new ArrayList<>();
  private long now;

  /** Of each attempt that ends. */
  public Usage usage = Usage.newBuilder().setMetadataCalls(1).build();

  /** Group 1 is on a1, a2 and b1. */
  public Script(String... workers) {
    groups.put(1, List.of("a1", "a2", "b1"));
    Stream.of(workers).forEach(name -> attach(hello(name)));
    pass(Duration.ofSeconds(3));
  }

  public static WorkerInfo info(String name) {
    return WorkerInfo.newBuilder()
        .setName(name)
        .setMachine(name)
        .setAddress(name + ":1")
        .setRack(name.substring(0, 1))
        .build();
  }

  public static Attach.Builder hello(String name) {
    return Attach.newBuilder().setWorker(info(name)).setSlots(1).setDiskBytes(DISK_BYTES);
  }

  private GroupLocation locate(int group) {
    return GroupLocation.newBuilder()
        .setGroup(group)
        .addAllHolders(groups.get(group).stream().map(Script::info).toList())
        .build();
  }

  public void on(Event event) {
    for (Action action : core.on(event, now)) {
      switch (action) {
        case Action.Start start -> runs.add(new Run(workerOn(start.session()), whole(start)));
        case Action.Send send -> {
          ordersTo(workerOn(send.session())).add(send.order());
          runs.removeIf(run -> run.id().equals(send.order().getKill()));
        }
        case Action.Drop drop -> dropped.add(workerOn(drop.session()));
        case Action.Propose propose -> proposed.add(propose.command().build().build());
        case Action.Chronicled entry -> chronicled.add(entry.progress());
        case Action.WantRoom want -> roomWantedFor.add(want.heldBytes());
        default -> {}
      }
    }
  }

  private Launch whole(Action.Start start) {
    try {
      return start.whole(this::locate);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private String workerOn(long session) {
    return workerBySession.get((int) session);
  }

  public List<SchedulerOrder> ordersTo(String worker) {
    return orders.computeIfAbsent(worker, _ -> new ArrayList<>());
  }

  public SchedulerOrder lastOrder(String worker, SchedulerOrder.KindCase kind) {
    return ordersTo(worker).stream()
        .map(new Amendments()::expand)
        .filter(order -> order.getKindCase() == kind)
        .toList()
        .getLast();
  }

  public JobSetup setupOf(String worker) {
    return lastOrder(worker, SchedulerOrder.KindCase.SETUP).getSetup();
  }

  public MapOutputs outputsOf(String home) {
    return lastOrder(home, SchedulerOrder.KindCase.MAP_OUTPUTS).getMapOutputs();
  }

  /** Every home that has been told of the map outputs has them all. */
  public void collect() {
    speaking.keySet().stream()
        .filter(worker -> ordersTo(worker).stream().anyMatch(SchedulerOrder::hasMapOutputs))
        .forEach(this::collectAt);
  }

  public void collectAt(String home) {
    collectAt(home, Map.of());
  }

  public void collectAt(String home, Map<Integer, Long> bytesByReduce) {
    PartitionsReady.Builder ready =
        PartitionsReady.newBuilder().setJob(JOB).setDigest(outputsOf(home).getDigest());
    setupOf(home).getHomesList().stream()
        .filter(each -> each.getWorker().getName().equals(home))
        .forEach(each -> ready.addAllPartitions(each.getPartitionsList()));
    say(home, WorkerEvent.newBuilder().setReady(ready.putAllBytesByReduce(bytesByReduce)));
  }

  public void reportMissing(String home, String source, int map, boolean unreachable) {
    say(
        home,
        WorkerEvent.newBuilder()
            .setOutputsMissing(missing(home, source, map).setUnreachable(unreachable)));
  }

  public OutputsMissing.Builder missing(String home, String source, int map) {
    return OutputsMissing.newBuilder()
        .setJob(JOB)
        .setSource(source)
        .addMaps(map)
        .addOutputs(outputsOf(home).getOutputs(map));
  }

  public void attach(Attach.Builder attach) {
    long session = workerBySession.size();
    workerBySession.add(attach.getWorker().getName());
    speaking.put(attach.getWorker().getName(), session);
    on(new Event.Attached(session, attach.build()));
  }

  public void report(Heartbeat.Builder report) {
    health.of(info(report.getWorker())).hearReport(report.build(), health.advance(now));
  }

  public void silence(String worker) {
    speaking.remove(worker);
  }

  public void disconnect(String worker) {
    on(new Event.Detached(speaking.remove(worker)));
  }

  /** Disconnects a worker, and waits until it is given up. */
  public void kill(String worker) {
    runs.removeIf(run -> run.worker.equals(worker));
    disconnect(worker);
    pass(Duration.ofMillis(600));
  }

  public void pass(Duration time) {
    for (long left = time.toNanos(); left > 0; left -= Event.Tick.INTERVAL.toNanos()) {
      now += Event.Tick.INTERVAL.toNanos();
      speaking.keySet().forEach(worker -> say(worker, WorkerEvent.newBuilder()));
      on(new Event.Tick());
    }
  }

  /** Time in which the scheduler itself does not run. */
  public void freeze(Duration time) {
    now += time.toNanos();
  }

  public void say(String worker, WorkerEvent.Builder event) {
    on(new Event.Heard(speaking.get(worker), event.build()));
  }

  /** Submits a job whose input is one large file in group 1. */
  public JobRecord submit(JobSpec.Builder spec, TaskResult... recorded) {
    return submit(JOB, spec, BIG, recorded);
  }

  public JobRecord submit(long id, JobSpec.Builder spec, NamedFile input, TaskResult... recorded) {
    return announce(Inputs.job(id, spec), input, recorded);
  }

  /** As a new scheduler finds a job in the log. */
  public void resume(JobRecord job) {
    announce(job, BIG);
  }

  private JobRecord announce(JobRecord job, NamedFile input, TaskResult... recorded) {
    on(new Event.JobChanged(job));
    on(new Event.Planned(job.getId(), Inputs.plan(job, List.of(input)), List.of(recorded)));
    return job;
  }

  public List<Run> running(Phase phase) {
    return runs.stream().filter(run -> run.id().getPhase() == phase).toList();
  }

  public Run only(Phase phase) {
    assertThat(running(phase)).hasSize(1);
    return running(phase).getFirst();
  }

  public static TaskResult.Builder resultOf(Run run) {
    return TaskResult.newBuilder()
        .setAttempt(run.id())
        .setDigest(run.launch.getDigest())
        .setOutput(run.id().getNumber())
        .addCounters(Counter.newBuilder().setName(run.id().getPhase().name()).setValue(1));
  }

  public void finish(Run run) {
    finish(run, resultOf(run));
  }

  public void finish(Run run, TaskResult.Builder result) {
    end(run, AttemptEnded.newBuilder().setResult(result));
  }

  /** The first task's first window finds these keys, and the others find none. */
  public void finishSample(List<ByteString> keys) {
    Run first = running(Phase.SAMPLE).getFirst();
    finish(first, resultOf(first).addAllSampledKeys(keys).addKeysPerSplit(keys.size()));
    finishAll(Phase.SAMPLE);
  }

  /** After the maps, the homes collect their output too. */
  public void finishAll(Phase phase) {
    while (!running(phase).isEmpty()) {
      finish(running(phase).getFirst());
    }
    if (phase == Phase.MAP) {
      collect();
    }
  }

  public void fail(Run run, AttemptFailure.Blame blame, String message) {
    AttemptFailure.Builder failure =
        AttemptFailure.newBuilder().setBlame(blame).setMessage(message);
    end(run, AttemptEnded.newBuilder().setFailure(failure).setLog("last words"));
  }

  public void failForSpace(Run run, long writtenBytes) {
    AttemptFailure.Builder failure =
        AttemptFailure.newBuilder().setBlame(AttemptFailure.Blame.SPACE).setMessage("no room");
    end(run, AttemptEnded.newBuilder().setFailure(failure.setWrittenBytes(writtenBytes)));
  }

  /** Its work folder or its log had grown to this. */
  public void outgrow(Run run, long bytes) {
    AttemptFailure.Builder failure =
        AttemptFailure.newBuilder().setBlame(AttemptFailure.Blame.SPACE).setMessage("no room");
    end(
        run,
        AttemptEnded.newBuilder().setFailure(failure.setWrittenBytes(bytes).setLocalBytes(bytes)));
  }

  public void progress(Run run, float fraction) {
    AttemptProgress.Builder progress = AttemptProgress.newBuilder().setAttempt(run.id());
    say(run.worker, WorkerEvent.newBuilder().setProgress(progress.setFraction(fraction)));
  }

  public void end(Run run, AttemptEnded.Builder ended) {
    runs.remove(run);
    ended.setAttempt(run.id()).setUsage(usage);
    say(run.worker, WorkerEvent.newBuilder().setEnded(ended));
  }

  /** Answers the command in flight, and returns it. */
  public Command reply(Reply.Builder reply) {
    Command command = proposed.remove();
    on(new Event.Replied(JOB, reply.build()));
    return command;
  }

  /** Accepts all results that are proposed, and returns them. */
  public List<TaskResult> commitResults() {
    List<TaskResult> results = new ArrayList<>();
    while (!proposed.isEmpty() && proposed.peek().hasRecordResults()) {
      results.addAll(reply(Reply.newBuilder()).getRecordResults().getResultsList());
    }
    return results;
  }
}
