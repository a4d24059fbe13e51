package roost.meta;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import roost.consensus.MemoryStore;
import roost.consensus.Transaction;
import roost.consensus.storage.BufferedTransaction;
import roost.meta.blocks.Topology;
import roost.meta.cluster.Trust;
import roost.meta.leader.Controller;
import roost.meta.liveness.LogFacts;
import roost.meta.stored.GroupRecord;
import roost.meta.stored.WorkerRecord;
import roost.meta.tables.Table;
import roost.wire.RoostException;
import roost.wire.Versions;
import roost.wire.proto.GroupStep;
import roost.wire.proto.Heartbeat;
import roost.wire.proto.OpenBlock;
import roost.wire.proto.Upkeep;

/**
 * The leader's work at 2,000 workers and 64,000 groups. It is counted in bytes allocated, which a
 * busy machine doesn't change: a look at a worker or a group takes some tens of them.
 */
class LargeClusterTest {
  private static final int WORKERS = 2000;
  private static final int GROUPS = 64_000;
  private static final int RACK_SIZE = 40;
  private static final Duration REPAIR_DELAY = Duration.ofSeconds(4);
  private static final int TICKS_PER_SECOND = 4;

  private final Topology topology = topology();
  private final List<Heartbeat> reports = new ArrayList<>();
  private final Controller leader;
  private long nowMillis;

  LargeClusterTest() throws RoostException {
    leader =
        new Controller(
            topology,
            new Controller.Settings(1 << 20, REPAIR_DELAY, Duration.ZERO),
            () -> nowMillis,
            new Random(1));
    topology.workers().forEach(worker -> reports.add(report(worker.getName())));
    run(2);
  }

  @Test
  void aHealthyClusterCostsTheLeaderLittle() throws Throwable {
    assertThat(work(20, this::tick)).as("a tick").isLessThan(1000L * WORKERS);
    assertThat(work(WORKERS, () -> leader.peers(0))).as("a list of peers").isLessThan(WORKERS);
    assertThat(work(WORKERS, () -> leader.witnesses(Set.of()))).as("a save").isLessThan(WORKERS);
    OpenBlock request = OpenBlock.newBuilder().setHead(name(0)).setIncarnation(1).build();
    assertThat(work(WORKERS, () -> leader.place(request))).as("a block").isLessThan(10L * WORKERS);
  }

  @Test
  void theListOfPeersIsSentOnlyWhenItHasChanged() throws RoostException {
    long version = leader.peers(0).getVersion();
    reports.removeFirst();
    run(1);
    assertThat(leader.peers(version).getWorkersCount()).isZero();

    run(2);

    assertThat(leader.peers(version).getWorkers(0).getWorker().getSilent()).isTrue();
  }

  @Test
  void aCutAddsNoLookAtEveryWorkerToAHeartbeat() throws Throwable {
    Executable heartbeat = () -> leader.heartbeat(reports.getLast());
    long usual = work(WORKERS, heartbeat);
    List<String> others = IntStream.range(1, 10).mapToObj(LargeClusterTest::name).toList();
    reports.set(0, reports.getFirst().toBuilder().addAllOutOfReach(others).build());
    run(1);
    assertThat(leader.cutOff()).isNotEmpty();

    assertThat(work(WORKERS, heartbeat)).isLessThan(usual + 2 * WORKERS);
  }

  @Test
  void theRepairsOfManyWorkersStartAFewAtATimeAndEachGetsItsTurn() throws RoostException {
    reports.subList(0, 5).clear();
    run(5);
    Set<Integer> harmed = new HashSet<>();
    for (int worker = 0; worker < 5; worker++) {
      topology.groupsOf(name(worker)).forEach(group -> harmed.add(group.getId()));
    }

    // No step is logged here, so every group goes on waiting.
    for (int ticks = Math.ceilDiv(harmed.size(), 50); ticks > 0; ticks--) {
      List<GroupStep> steps = tick().getStepsList();
      assertThat(steps).hasSize(50);
      steps.forEach(step -> harmed.remove(step.getGroup()));
    }

    assertThat(harmed).isEmpty();
  }

  private static long work(int calls, Executable call) throws Throwable {
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    long before = threads.getCurrentThreadAllocatedBytes();
    for (int i = 0; i < calls; i++) {
      call.execute();
    }
    return (threads.getCurrentThreadAllocatedBytes() - before) / calls;
  }

  private void run(int seconds) throws RoostException {
    for (int second = 0; second < seconds; second++) {
      for (Heartbeat report : reports) {
        leader.heartbeat(report);
      }
      for (int i = 0; i < TICKS_PER_SECOND; i++) {
        nowMillis += Controller.TICK.toMillis();
        tick();
      }
    }
  }

  private Upkeep tick() {
    return leader
        .upkeep(new LogFacts(Trust.NORMAL, Long.MAX_VALUE, Versions.format()))
        .orElse(Upkeep.getDefaultInstance());
  }

  private Heartbeat report(String worker) {
    Heartbeat.Builder beat =
        Heartbeat.newBuilder()
            .setWorker(worker)
            .setIncarnation(1)
            .setFreeBytes(1L << 40)
            .setCapacityBytes(1L << 41);
    for (GroupRecord group : topology.groupsOf(worker)) {
      beat.addCompleteBuilder().setGroup(group.getId()).setEpoch(1).setBytes(1 << 20);
    }
    return beat.build();
  }

  private static Topology topology() {
    Transaction store = new BufferedTransaction(new MemoryStore());
    for (int i = 0; i < WORKERS; i++) {
      WorkerRecord.Builder worker = WorkerRecord.newBuilder().setIncarnation(1);
      worker
          .getInfoBuilder()
          .setName(name(i))
          .setMachine(name(i))
          .setAddress(name(i))
          .setRack("r" + i / RACK_SIZE);
      store.put(Table.WORKERS.key(name(i).getBytes(UTF_8)), worker.build().toByteArray());
    }
    for (int id = 1; id <= GROUPS; id++) {
      int head = id % WORKERS;
      int remote = (head + RACK_SIZE * (1 + id / WORKERS)) % WORKERS;
      GroupRecord.Builder group =
          GroupRecord.newBuilder().setId(id).setEpoch(1).setLiveBlocks(1).setChosenAmong(WORKERS);
      group.addAllHolders(List.of(name(head), name(head ^ 1), name(remote)));
      store.put(Table.GROUPS.key(id), group.build().toByteArray());
    }
    return Topology.load(store);
  }

  private static String name(int worker) {
    return "w" + (10_000 + worker);
  }
}
