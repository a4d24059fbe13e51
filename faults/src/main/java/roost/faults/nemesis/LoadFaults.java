package roost.faults.nemesis;

import static roost.faults.nemesis.Cluster.each;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.regex.Pattern;
import roost.faults.history.Demand;
import roost.faults.history.History;
import roost.faults.history.Op.Outcome;
import roost.faults.history.Result;
import roost.faults.nemesis.Stage.Moment;
import roost.faults.workload.JobKind;
import roost.faults.workload.SideJobs;

/** Links, disks and slots that run out. */
final class LoadFaults {
  private static final int UPLINK_MEGABITS = 20;
  private static final int LONG_QUEUE_MILLIS = 300;

  /** A real rack's thousands of streams lose this much, and six workers' few would not. */
  private static final int LOSS_PERCENT = 10;

  private static final Duration FLOOD_LASTS = Duration.ofMinutes(4);
  private static final int FREE_MIB = 150;
  private static final int ROOM_FOR_OTHERS_MIB = 40;
  private static final int ROOM_FOR_ONE_MIB = 420;
  private static final int LINES_OF_A_TURN = 250_000;
  private static final Duration TO_TAKE_TURNS = Duration.ofMinutes(5);

  /** Three leases and the delete delay. What was purged before would add to {@link #FREE_MIB}. */
  private static final Duration TO_SETTLE = Duration.ofSeconds(35);

  private static final Duration TO_FAIL = Duration.ofSeconds(60);
  private static final Duration TO_GET_SLOTS = Duration.ofSeconds(40);
  private static final Pattern NAMES_SPACE = Pattern.compile("(?i)\\b(space|room|full)\\b");

  private LoadFaults() {}

  /** Nothing fails, but a large shuffle fills the uplinks, which delay and drop packets. */
  static void fullUplinks(Stage stage) throws IOException, InterruptedException {
    flood(stage, stage.random().nextInt(100, LONG_QUEUE_MILLIS), LOSS_PERCENT);
    stage.check("the uplinks overflowed", Result.unless(Racks.drops() == 0, "nothing was dropped"));
    Racks.restoreUplinks();
  }

  /** Only a TCP that speeds up until it loses a packet fills such queues, and BBR does not. */
  static void longQueues(Stage stage) throws IOException, InterruptedException {
    restartWithCubic(stage, true);
    long millis = flood(stage, stage.random().nextInt(500, 1000), 0);
    stage.check("a queue grew long", Result.unless(millis <= LONG_QUEUE_MILLIS, millis + " ms"));
    Racks.restoreUplinks();
    restartWithCubic(stage, false);
  }

  /** A connection keeps the kind of TCP that it began with. */
  private static void restartWithCubic(Stage stage, boolean cubic) throws InterruptedException {
    List<Machine> workers = stage.cluster().workers();
    each(workers, worker -> Racks.useCubic(worker.name, worker.rack, cubic));
    each(workers, Machine::kill);
    each(workers, Machine::start);
    stage.requireWhole("the workers are back");
  }

  /** Returns the longest queue that it saw, in milliseconds. */
  private static long flood(Stage stage, int queueMillis, int lossPercent)
      throws IOException, InterruptedException {
    stage.workload().prepare(JobKind.FLOOD);
    Racks.capUplinks(UPLINK_MEGABITS, queueMillis);
    Racks.losePackets(lossPercent);
    Set<String> doubted = new TreeSet<>();
    LongAccumulator longestBytes = new LongAccumulator(Math::max, 0);
    Thread job = stage.workload().startJob(JobKind.FLOOD);
    stage.tolerate(
        "queues of " + queueMillis + " ms",
        Demand.LOAD,
        () ->
            History.retry(
                FLOOD_LASTS,
                () -> {
                  doubted.addAll(stage.cluster().doubted());
                  longestBytes.accumulate(Racks.longestQueueBytes());
                  return Result.unless(job.isAlive(), "the shuffle has not ended");
                }));
    stage.check("no worker is doubted", Result.unless(!doubted.isEmpty(), doubted.toString()));
    long longestMillis = longestBytes.get() * Byte.SIZE / (UPLINK_MEGABITS * 1000L);
    stage.say(
        "queues reached %d ms, and dropped %d packets".formatted(longestMillis, Racks.drops()));
    return longestMillis;
  }

  /** A job's output, and then another's shuffle, is several times the free space. */
  static void jobTooBig(Stage stage) throws IOException, InterruptedException {
    List<Machine> workers = stage.cluster().workers();
    long before = freeMib(workers);
    Thread.sleep(TO_SETTLE);
    stage.say("free space changed by %+d MiB as it settled".formatted(freeMib(workers) - before));
    each(workers, machine -> machine.disk.fillAllBut(FREE_MIB));
    for (int reduces : List.of(0, 6)) {
      String job = "a job with " + reduces + " reduces that is too big";
      stage.say(job);
      stage.check(job + " fails for lack of space", failsForSpace(stage, reduces));
      stage
          .history()
          .require("the space of " + job + " returns", Stage.HEALING, () -> hasRoom(workers));
      stage.tolerate("after " + job, 2);
    }
    each(workers, machine -> machine.disk.unfill());
  }

  /** Three shuffles fit only one at a time, and the leader dies while one waits for its turn. */
  static void jobsTakeTurns(Stage stage) throws IOException, InterruptedException {
    List<Machine> workers = stage.cluster().workers();
    SideJobs jobs = stage.workload().sideJobs();
    List<String> names = List.of("first", "second", "third");
    each(workers, machine -> machine.disk.fillAllBut(ROOM_FOR_ONE_MIB));
    for (String name : names) {
      stage.check("the " + name + " job is submitted", jobs.submitShuffle(name, LINES_OF_A_TURN));
    }
    stage.history().require("a job gives its space back", TO_TAKE_TURNS, jobs::someJobGaveItsSpace);
    Machine leader = stage.leader();
    leader.kill();
    leader.start();
    for (String name : names) {
      stage
          .history()
          .require(
              "the " + name + " job ends with the right count",
              TO_TAKE_TURNS,
              () -> jobs.counted(name, LINES_OF_A_TURN));
      stage.say("the " + name + " job has ended");
    }
    each(workers, machine -> machine.disk.unfill());
  }

  private static long freeMib(List<Machine> workers) throws IOException {
    long sum = 0;
    for (Machine worker : workers) {
      sum += worker.disk.freeMib();
    }
    return sum;
  }

  private static Result failsForSpace(Stage stage, int reduces) {
    String mapper = "--mapper=head -c 100m /dev/urandom | base64";
    Result ended =
        History.attempt(
            () ->
                stage
                    .workload()
                    .sideJobs()
                    .streamOverInput(TO_FAIL, mapper, "--reduces=" + reduces));
    boolean explained =
        ended.outcome() == Outcome.FAILED && NAMES_SPACE.matcher(ended.detail()).find();
    return Result.unless(!explained, ended.toString());
  }

  private static Result hasRoom(List<Machine> workers) throws IOException {
    for (Machine worker : workers) {
      if (worker.disk.freeMib() < ROOM_FOR_OTHERS_MIB) {
        return Result.of(Outcome.FAILED, worker + " has " + worker.disk.freeMib() + " MiB free");
      }
    }
    return Result.OK;
  }

  /** Reducers lose their maps' output, and the maps their holders. Other jobs need the slots. */
  static void mapWithoutHolders(Stage stage) throws IOException, InterruptedException {
    Set<String> names = stage.workload().sideJobs().holdersOfSomeInput();
    List<Machine> workers = stage.cluster().workers();
    List<Machine> holders = workers.stream().filter(m -> names.contains(m.name)).toList();
    stage.await(Moment.HALF_REDUCED);
    each(holders, Machine::kill);
    for (Machine other : workers.stream().filter(m -> !holders.contains(m)).toList()) {
      other.kill();
      other.start();
      stage.endure(holders + " down, " + other + " restarted", 3);
    }
    stage
        .history()
        .require(
            "the other workers are back",
            Stage.HEALING,
            stage.workload().sideJobs()::saveSmallFile);
    stage.history().require("a job says what it waits for", TO_GET_SLOTS, stage::someJobExplains);
    stage.check(
        "a job over live input ends",
        History.attempt(() -> stage.workload().sideJobs().countNewLargeFile(TO_GET_SLOTS)));
  }
}
