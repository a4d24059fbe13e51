package roost.shuffle;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import roost.wire.proto.JobSetup;
import roost.wire.proto.MapOutputs;
import roost.wire.proto.PartitionHome;
import roost.wire.proto.WorkerEvent;
import roost.wire.proto.WorkerInfo;
import roost.wire.rpc.RpcServer;

/** Partitions 0 and 1 live in rack a. The sources are in rack b, and 2 and 3 live on its relay. */
class RelayTest extends ShuffleFixture {
  private static final int SOURCES = RelayPlan.FEWEST_SOURCES;

  private MapOutputs outputs;
  private TestWorker first;
  private TestWorker second;
  private TestWorker relay;

  @BeforeEach
  void runMaps() throws IOException {
    long[] digests = LongStream.range(100, 100 + 2 * SOURCES).toArray();
    WorkerInfo[] sources = new WorkerInfo[digests.length];
    for (int map = 0; map < digests.length; map++) {
      TestWorker source = map < SOURCES ? worker("b", PLENTY) : workers.get(map - SOURCES);
      put(source, map, digests[map]);
      sources[map] = source.info;
    }
    outputs = outputs(digests, sources).toBuilder().setBytes(1).build();
    first = worker("a", PLENTY);
    second = worker("a", PLENTY);
    relay = worker("b", PLENTY);
    // The sources don't hear of the homes, and so push nothing.
    JobSetup setup =
        JobSetup.newBuilder()
            .setReduces(PARTITIONS)
            .addHomes(home(first.info, 0))
            .addHomes(home(second.info, 1))
            .addHomes(home(relay.info, 2, 3))
            .build();
    List.of(first, second, relay).forEach(worker -> worker.job.setUp(setup));
  }

  @Test
  void aRelayFetchesOnceForAllItsHomes() throws Exception {
    assertReads(first, 0);
    for (TestWorker source : workers.subList(0, SOURCES)) {
      source.close();
    }

    assertReads(second, 1);
    assertThat(second.job.takeCrossRackBytes()).isEqualTo(expected(outputs, 1).length);
  }

  @Test
  void aReducerAwayFromItsHomeUsesTheHomesRelay() throws Exception {
    assertReads(first, 0);
    for (TestWorker source : workers.subList(0, SOURCES)) {
      source.close();
    }
    second.close();

    assertReads(first, 1);
  }

  @Test
  void aMapThatRanAgainIsRelayedTooAndItsSourceIsAskedOnce() throws Exception {
    MapOutputs lost = outputs.toBuilder().setSources(0, -1).build();
    for (TestWorker home : List.of(first, second)) {
      home.job.sources(lost);
      home.job.expect(home.job.homePartitions().getFirst());
    }
    TestWorker again = worker("b", PLENTY);
    put(again, 0, outputs.getMapDigests(0));
    outputs = lost.toBuilder().addWorkers(again.info).setSources(0, SOURCES).build();

    assertReads(first, 0);
    again.close();

    assertReads(second, 1);
  }

  @Test
  void aHomeKeepsItsRelayWhenTheListOfHomesShifts() {
    List<PartitionHome> homes = new ArrayList<>(List.of(home(second.info, 1), home(first.info, 0)));
    IntStream.range(0, SOURCES).forEach(i -> homes.add(home(workers.get(i).info, 2 + i)));
    var before = new RelayPlan(first.info, homes).toAsk(outputs).keySet();
    homes.removeFirst();

    assertThat(new RelayPlan(first.info, homes).toAsk(outputs).keySet()).isEqualTo(before);
  }

  @Test
  void aWideJobWaitsOutARelayThatIsSlowToShakeHands() throws Exception {
    assertReads(first, 0);
    for (TestWorker source : workers.subList(0, SOURCES)) {
      source.close();
    }
    try (RpcServer busy = new RpcServer("127.0.0.1:0", TestWorker.SECRET)) {
      relay.shuffle.serveOn(busy);
      second.job.setUp(wideSetup(relay.info.toBuilder().setAddress(busy.address()).build()));
      second.job.sources(outputs);
      second.job.expect(1);

      assertThat(second.events.poll(SliceStreams.SOURCE_TIMEOUT.toSeconds() + 1, TimeUnit.SECONDS))
          .isNull();
      busy.start();

      assertReads(second, 1);
    }
  }

  @Test
  void aSilentRelayIsLeftAsSoonAsTheSchedulerDropsIt() throws Exception {
    try (RpcServer silent = new RpcServer("127.0.0.1:0", TestWorker.SECRET)) {
      JobSetup setup = wideSetup(relay.info.toBuilder().setAddress(silent.address()).build());
      second.job.setUp(setup);
      second.job.sources(outputs);
      second.job.expect(1);

      second.job.setUp(setup.toBuilder().removeHomes(0).build());

      assertReads(second, 1);
    }
  }

  /** So many homes that a peer gets longer than any test may take. */
  private JobSetup wideSetup(WorkerInfo inRackB) {
    JobSetup.Builder setup = JobSetup.newBuilder().setReduces(PARTITIONS);
    setup.addHomes(home(inRackB, 2, 3)).addHomes(home(second.info, 1));
    for (int i = 0; i < 3000; i++) {
      setup.addHomes(home(WorkerInfo.newBuilder().setName("idle" + i).setRack("c").build()));
    }
    return setup.build();
  }

  @Test
  void aDeadRelayIsPassedByAndNoSourceIsBlamed() throws Exception {
    relay.close();

    assertReads(first, 0);
    assertThat(first.events).noneMatch(WorkerEvent::hasOutputsMissing);
  }

  @Test
  void whatTheRelayCannotGetIsReportedAgainstItsSource() throws Exception {
    workers.get(3).close();
    first.job.sources(outputs);
    first.job.expect(0);

    var missing = first.awaitEvent(WorkerEvent::hasOutputsMissing).getOutputsMissing();
    assertThat(missing.getSource()).isEqualTo(workers.get(3).info.getName());
    assertThat(missing.getMapsList()).containsExactly(3, 3 + SOURCES);
  }

  @Test
  void aLargeShuffleIsNotRelayed() {
    RelayPlan plan = new RelayPlan(first.info, List.of(home(first.info, 0), home(relay.info, 1)));

    assertThat(plan.toAsk(outputs)).containsOnlyKeys(relay.info);
    assertThat(plan.toAsk(outputs.toBuilder().setBytes(1 << 30).build())).isEmpty();
  }

  @Test
  void eachRelayGathersForExactlyTheHomesThatAskIt() {
    List<WorkerInfo> all = workers.stream().map(worker -> worker.info).toList().reversed();
    List<PartitionHome> homes = IntStream.range(0, 6).mapToObj(i -> home(all.get(i), i)).toList();

    for (WorkerInfo each : all.stream().filter(w -> w.getRack().equals("b")).toList()) {
      BitSet asking = new BitSet();
      IntStream.range(0, homes.size())
          .filter(i -> new RelayPlan(all.get(i), homes).toAsk(outputs).containsKey(each))
          .forEach(asking::set);
      assertThat(new RelayPlan(each, homes).relayed()).isEqualTo(asking);
    }
  }

  private void assertReads(TestWorker home, int partition) throws IOException {
    home.job.sources(outputs);
    assertThat(home.read(partition, outputs.getDigest())).isEqualTo(expected(outputs, partition));
  }

  private static PartitionHome home(WorkerInfo worker, Integer... partitions) {
    return PartitionHome.newBuilder()
        .setWorker(worker)
        .addAllPartitions(List.of(partitions))
        .build();
  }
}
