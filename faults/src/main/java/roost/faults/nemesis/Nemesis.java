package roost.faults.nemesis;

import static java.util.Map.entry;
import static roost.faults.nemesis.Cluster.each;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import roost.faults.history.History;
import roost.faults.history.Op;
import roost.faults.history.Op.Outcome;
import roost.faults.history.Result;
import roost.faults.workload.Workload;

/**
 * Inflicts one fault after another, and has the cluster heal in between. The seed fixes the faults,
 * their order and their victims, but for who is leader. It can't fix the timing of real processes.
 */
public final class Nemesis {
  private interface Fault {
    void strike(Stage stage) throws IOException, InterruptedException;
  }

  private static final SortedMap<String, Fault> FAULTS =
      new TreeMap<>(
          Map.<String, Fault>ofEntries(
              entry("kill", ProcessFaults::kill),
              entry("kill-leader", ProcessFaults::killLeader),
              entry("kill-rack", ProcessFaults::killRack),
              entry("kill-in-shuffle", ProcessFaults::killInShuffle),
              entry("kill-in-spill", ProcessFaults::killInSpill),
              entry("kill-all", ProcessFaults::killAll),
              entry("flap", ProcessFaults::flap),
              entry("pause", ProcessFaults::pause),
              entry("pause-leader", ProcessFaults::pauseLeader),
              entry("pause-long", ProcessFaults::pauseLong),
              entry("pause-tasks", ProcessFaults::pauseTasks),
              entry("limp", ProcessFaults::limp),
              entry("jump-clocks", ProcessFaults::jumpClocks),
              entry("recover", ProcessFaults::recover),
              entry("drain-and-refill", OperatorFaults::drainAndRefill),
              entry("drain-in-storm", OperatorFaults::drainInStorm),
              entry("rolling-restart", OperatorFaults::rollingRestart),
              entry("maintenance", OperatorFaults::maintenance),
              entry("partition", NetworkFaults::partition),
              entry("partition-leader", NetworkFaults::partitionLeader),
              entry("partition-rack", NetworkFaults::partitionRack),
              entry("flap-rack", NetworkFaults::flapRack),
              entry("one-way", NetworkFaults::oneWay),
              entry("partial", NetworkFaults::partial),
              entry("leader-without-workers", NetworkFaults::leaderWithoutWorkers),
              entry("leader-without-clients", NetworkFaults::leaderWithoutClients),
              entry("worker-without-workers", NetworkFaults::workerWithoutWorkers),
              entry("rack-without-racks", NetworkFaults::rackWithoutRacks),
              entry("long-stall", NetworkFaults::longStall),
              entry("full-uplinks", LoadFaults::fullUplinks),
              entry("long-queues", LoadFaults::longQueues),
              entry("job-too-big", LoadFaults::jobTooBig),
              entry("jobs-take-turns", LoadFaults::jobsTakeTurns),
              entry("map-without-holders", LoadFaults::mapWithoutHolders),
              entry("lossy", NetworkFaults::lossy),
              entry("storm", NetworkFaults::storm),
              entry("worker-mtu", SickLinks::workerLosesLargePackets),
              entry("uplink-mtu", SickLinks::leadersUplinkLosesLargePackets),
              entry("replies-lost", SickLinks::leadersRepliesLost),
              entry("clients-vanish", SickLinks::clientsVanish),
              entry("destroy", DiskFaults::destroy),
              entry("destroy-pair", DiskFaults::destroyPair),
              entry("empty-folder", DiskFaults::emptyFolder),
              entry("empty-worker", EmptiedWorker::strike),
              entry("old-folder", DiskFaults::oldFolder),
              entry("stale-majority", DiskFaults::staleMajority),
              entry("power-cut", PowerFaults::cut),
              entry("power-cut-after-commit", PowerFaults::cutAfterCommit),
              entry("power-cut-losing-two", PowerFaults::cutLosingTwo),
              entry("power-cut-in-repair", PowerFaults::cutInRepair),
              entry("power-cut-after-repair", PowerFaults::cutAfterRepair),
              entry("cold-start", PowerFaults::cutKillingTheLeader),
              entry("cold-start-from-one-log", PowerFaults::cutLeavingOneDead),
              entry("cold-start-without-proof", PowerFaults::cutWithoutProof),
              entry("lose-disk", LostDisks::loseOne),
              entry("two-disks", LostDisks::twoEach),
              entry("stall-disk", DiskFaults::stall),
              entry("fill-disk", DiskFaults::fill),
              entry("fill-all", DiskFaults::fillAll),
              entry("flip-blocks", DiskFaults::flipBlocks),
              entry("later-nights", NightFaults::laterNights),
              entry("spoil-kept", KeptFaults::spoil),
              entry("slow-home", KeptFaults::slowHome),
              entry("flip-shuffle", DiskFaults::flipShuffle)));

  /** These end each round and have draws of their own, so a seed means the same with or without. */
  private static final SortedMap<String, Fault> OVERLOADS =
      new TreeMap<>(
          Map.<String, Fault>of(
              "burst", Overloads::burst,
              "crowd", Overloads::crowd,
              "starved-home", Overloads::starvedHome));

  private final Cluster cluster;
  private final History history;
  private final Random random;
  private final Random forOverloads;

  public Nemesis(Cluster cluster, History history, long seed) {
    this.cluster = cluster;
    this.history = history;
    SplittableRandom seeds = new SplittableRandom(seed);
    random = new Random(seeds.nextLong());
    forOverloads = new Random(seeds.nextLong());
  }

  public static List<String> faults() {
    return Stream.concat(FAULTS.keySet().stream(), OVERLOADS.keySet().stream()).toList();
  }

  /** Inflicts each of the faults in every round, and stops early if the cluster does not heal. */
  public void run(Workload workload, List<String> faults, int rounds)
      throws IOException, InterruptedException {
    for (int round = 0; round < rounds; round++) {
      if (!deal(workload, faults, FAULTS, random)
          || !deal(workload, faults, OVERLOADS, forOverloads)) {
        return;
      }
    }
  }

  /** Inflicts those of the chosen that are among these. False if the cluster did not heal. */
  private boolean deal(
      Workload workload, List<String> chosen, Map<String, Fault> among, Random draws)
      throws IOException, InterruptedException {
    List<String> deck = new ArrayList<>(chosen);
    deck.retainAll(among.keySet());
    Collections.shuffle(deck, draws);
    for (String name : deck) {
      Stage stage = new Stage(name, cluster, workload, history, new Random(draws.nextLong()));
      Objects.requireNonNull(among.get(name), name).strike(stage);
      if (!heal(name)) {
        stage.say("the cluster did not heal");
        return false;
      }
      awaitEarlierJobs(name);
    }
    return true;
  }

  /** Undoes every fault, starts what is down, and waits until the cluster is whole. */
  public boolean heal(String after) throws InterruptedException {
    each(cluster.all, Machine::hearAll);
    each(cluster.all, machine -> machine.signal("CONT"));
    requireNoExits(after);
    each(cluster.all, Machine::start);
    boolean whole = history.require("whole after " + after, Stage.HEALING, cluster::whole);
    requireNoExits(after);
    return whole;
  }

  /** With the clients stopped and their files removed, no write helps a member to catch up. */
  public void finishIdle() throws InterruptedException {
    DiskFaults.wipe(List.of(cluster.metas().get(random.nextInt(cluster.metas().size()))));
    heal("emptying a member of an idle cluster");
    List<String> subfolders = List.of(DiskFaults.BLOCKS, DiskFaults.KEPT, DiskFaults.SHUFFLE);
    history.require("all space is returned", Stage.HEALING, () -> cluster.freeOf(subfolders));
  }

  /** What one fault costs a job must not be charged to the next. */
  private void awaitEarlierJobs(String fault) {
    long healed = history.now();
    Predicate<Op> runs =
        op -> op.kind() == Op.Kind.JOB && op.start() < healed && op.outcome() == Outcome.HUNG;
    history.require(
        "the jobs that met " + fault + " end",
        Stage.HEALING,
        () -> Result.unless(history.ops().stream().anyMatch(runs), "one still runs"));
  }

  private void requireNoExits(String after) {
    List<String> exited =
        cluster.all.stream().filter(Machine::exited).map(Machine::describeExit).toList();
    if (!exited.isEmpty()) {
      Result result = Result.of(Outcome.FAILED, String.join(", ", exited));
      history.require("nodes keep running after " + after, Duration.ZERO, () -> result);
    }
  }
}
