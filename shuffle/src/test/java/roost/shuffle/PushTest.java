package roost.shuffle;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import roost.wire.proto.JobSetup;
import roost.wire.proto.MapOutputs;
import roost.wire.proto.OutputsPushed;
import roost.wire.proto.PartitionHome;
import roost.wire.proto.WorkerEvent;
import roost.wire.proto.WorkerInfo;
import roost.wire.rpc.RpcServer;

class PushTest extends ShuffleFixture {
  private static final long[] DIGESTS = {1, 2};

  private TestWorker mapper;
  private TestWorker mate;
  private TestWorker far;

  @BeforeEach
  void startWorkers() throws IOException {
    mapper = worker("a", SCARCE);
    mate = worker("a", SCARCE);
    far = worker("b", SCARCE);
  }

  @Test
  void aDeathAfterThePushLosesNoOutput() throws Exception {
    pushAndDie();
    setUp(home(mate.info, far, 1), home(far.info, mate, 0, 2, 3));
    MapOutputs outputs = nameOn(mate);

    assertThat(mate.read(1, outputs.getDigest())).isEqualTo(expected(outputs, 1));
    for (int partition : new int[] {0, 2, 3}) {
      assertThat(far.read(partition, outputs.getDigest())).isEqualTo(expected(outputs, partition));
    }
    assertThat(far.events).noneMatch(WorkerEvent::hasOutputsMissing);
  }

  @Test
  void aReducerAwayFromHomeCombinesTheMateAndTheHome() throws Exception {
    pushAndDie();
    TestWorker stranger = worker("b", PLENTY);
    setUp(home(stranger.info, far, 0), home(mate.info, far, 1), home(far.info, mate, 2, 3));
    MapOutputs outputs = nameOn(mate);

    assertThat(stranger.read(3, outputs.getDigest())).isEqualTo(expected(outputs, 3));
    assertThat(stranger.read(0, outputs.getDigest())).isEqualTo(expected(outputs, 0));
    assertThat(stranger.events).noneMatch(WorkerEvent::hasOutputsMissing);
  }

  @Test
  void theMatePassesADeadWorkersSlicesToTheirNewHome() throws Exception {
    pushAndDie();
    setUp(home(mate.info, far, 1), home(far.info, mate, 0, 2, 3));

    assertReadsWithNoSource(far, 0);
  }

  @Test
  void aStalledHomeHoldsUpNoOtherAndItsPartitionsArePushedAgain() throws Exception {
    try (RpcServer stalled = new RpcServer("127.0.0.1:0", TestWorker.SECRET)) {
      WorkerInfo silent = WorkerInfo.newBuilder().setAddress(stalled.address()).build();
      setUp(home(silent, mate, 0, 1), home(far.info, mate, 2, 3));
      put(mapper, 0, DIGESTS[0]);
      put(mapper, 1, DIGESTS[1]);

      assertReadsWithNoSource(far, 3);
      assertThat(mapper.events).isEmpty();
      setUp(home(far.info, mate, 0, 1, 2, 3));
      awaitPushed(1L, 2L);
      assertReadsWithNoSource(far, 0);
    }
  }

  @Test
  void aLosingAttemptsPushIsHarmless() throws Exception {
    setUp(home(far.info, mate, 0, 1, 2, 3));
    put(mapper, 0, 9);
    awaitPushed(9L);
    put(mate, 0, DIGESTS[0]);
    put(mate, 1, DIGESTS[1]);

    MapOutputs outputs = nameOn(mate);

    assertThat(far.read(3, outputs.getDigest())).isEqualTo(expected(outputs, 3));
  }

  @Test
  void eachByteCrossesRacksOnceThoughAFetchRacesThePush() throws Exception {
    setUp(home(far.info, mate, 0, 1, 2, 3));
    put(mapper, 0, DIGESTS[0]);
    put(mapper, 1, DIGESTS[1]);
    MapOutputs outputs = nameOn(mapper);

    long bytes = 0;
    for (int partition = 0; partition < PARTITIONS; partition++) {
      bytes += far.read(partition, outputs.getDigest()).length;
    }
    awaitPushed(1L, 2L);

    assertThat(far.job.takeCrossRackBytes()).isEqualTo(bytes);
  }

  @Test
  void aNewSchedulerHearsOfEarlierPushes() throws Exception {
    setUp(home(mapper.info, mate, 0, 1, 2, 3));
    put(mapper, 0, 1);
    awaitPushed(1L);

    mapper.job.reportAgain();

    assertThat(awaitPushed(1L).getMate()).isEqualTo(mate.info.getName());
  }

  private void pushAndDie() throws Exception {
    setUp(home(mapper.info, mate, 0), home(mate.info, mapper, 1), home(far.info, mate, 2, 3));
    put(mapper, 0, DIGESTS[0]);
    put(mapper, 1, DIGESTS[1]);
    awaitPushed(1L, 2L);
    mapper.close();
  }

  /** With no source named, only pushes can bring the input. */
  private static void assertReadsWithNoSource(TestWorker reducer, int partition) throws Exception {
    MapOutputs outputs =
        outputs(DIGESTS, reducer.info, reducer.info).toBuilder()
            .setSources(0, -1)
            .setSources(1, -1)
            .build();
    reducer.job.sources(outputs);
    assertThat(reducer.read(partition, outputs.getDigest()))
        .isEqualTo(expected(outputs, partition));
  }

  private OutputsPushed awaitPushed(Long... digests) throws InterruptedException {
    Set<Long> awaited = new HashSet<>(Set.of(digests));
    OutputsPushed report;
    do {
      report = mapper.awaitEvent(WorkerEvent::hasOutputsPushed).getOutputsPushed();
      report.getDigestsList().forEach(awaited::remove);
    } while (!awaited.isEmpty());
    return report;
  }

  private MapOutputs nameOn(TestWorker source) {
    MapOutputs outputs = outputs(DIGESTS, source.info, source.info);
    workers.forEach(worker -> worker.job.sources(outputs));
    return outputs;
  }

  private void setUp(PartitionHome... homes) {
    JobSetup.Builder setup = JobSetup.newBuilder().setReduces(PARTITIONS);
    for (PartitionHome home : homes) {
      setup.addHomes(home);
    }
    workers.forEach(worker -> worker.job.setUp(setup.build()));
  }

  private static PartitionHome home(WorkerInfo worker, TestWorker mate, int... partitions) {
    PartitionHome.Builder home = PartitionHome.newBuilder().setWorker(worker).setMate(mate.info);
    for (int partition : partitions) {
      home.addPartitions(partition);
    }
    return home.build();
  }
}
