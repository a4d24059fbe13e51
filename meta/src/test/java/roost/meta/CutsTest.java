package roost.meta;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import roost.wire.RoostException;
import roost.wire.proto.WorkerInfo;
import roost.wire.proto.WorkerState;

class CutsTest {
  @Test
  void oneLostCallLeadsToTheWholeRackThatIsCutOffAndToNoOther() throws RoostException {
    for (int seed = 0; seed < 10; seed++) {
      TestCluster cluster = new TestCluster(5, 6, seed);
      cluster.cut = (from, to) -> from.startsWith("r3") != to.startsWith("r3");
      cluster.workers.get("r3w1").lost.add("r1w1");
      cluster.run(6);
      assertThat(cluster.leader.cutOff())
          .containsExactlyInAnyOrder("r3w1", "r3w2", "r3w3", "r3w4", "r3w5", "r3w6");
      for (int i = 0; i < 30; i++) {
        assertThat(cluster.write("r1w1").getHoldersList()).noneMatch(name -> name.startsWith("r3"));
      }
      List<String> blamed =
          cluster.workers.keySet().stream().filter(name -> !name.startsWith("r3")).toList();
      assertThat(cluster.write(cluster.request("r1w1").addAllAvoid(blamed)).getHoldersList())
          .noneMatch(name -> name.startsWith("r3"));

      cluster.cut = (_, _) -> false;
      cluster.run(2);
      assertThat(cluster.leader.cutOff()).isEmpty();
    }
  }

  @Test
  void aClosedPortIsFoundThoughNobodyHasAReasonToCallIt() throws RoostException {
    TestCluster cluster = new TestCluster(5, 6, 1);
    cluster.write("r2w2");
    cluster.run(20);
    cluster.cut = (_, to) -> to.equals("r2w2");
    cluster.run(8);

    assertThat(cluster.leader.cutOff()).containsExactly("r2w2");
    assertThat(cluster.isHealthy()).isFalse();
  }

  @Test
  void jobsDoWithoutAHungWorkerUnlessMostAreHung() throws RoostException {
    TestCluster cluster = new TestCluster(3, 3, 1);
    cluster.workers.get("r2w2").hung = true;
    cluster.run(2);
    assertThat(cluster.leader.healthView().unfitForJobs()).containsExactly("r2w2");

    cluster.workers.values().forEach(worker -> worker.hung = true);
    cluster.run(2);
    assertThat(cluster.leader.healthView().unfitForJobs()).isEmpty();
  }

  @Test
  void aWorkerThatAccusesManyIsTheOneThatIsCutOff() throws RoostException {
    TestCluster cluster = new TestCluster(3, 3, 1);
    cluster.cut = (from, _) -> from.equals("r2w2");
    cluster.workers.get("r2w2").lost.addAll(List.of("r2w1", "r1w3"));
    cluster.run(2);

    assertThat(workers(cluster))
        .filteredOn(WorkerInfo::getCutOff)
        .extracting(WorkerInfo::getName)
        .containsExactly("r2w2");
  }

  @Test
  void copiesThatAreCutOffDoNotCountAndAreNotRepaired() throws RoostException {
    TestCluster cluster = new TestCluster(3, 3, 1);
    cluster.write("r2w2");
    cluster.cut = (from, to) -> from.equals("r2w2") || to.equals("r2w2");
    cluster.workers.get("r2w2").lost.addAll(List.of("r2w1", "r1w3"));
    cluster.run(2 * TestCluster.REPAIR_SECONDS);

    assertThat(cluster.health().getUnderReplicated()).isEqualTo(1);
    assertThat(cluster.steps).isEmpty();
  }

  @Test
  void aWorkerThatIsDeadOrHasJustReturnedIsNotCutOff() throws RoostException {
    TestCluster cluster = new TestCluster(3, 3, 1);
    cluster.cut = (_, to) -> to.equals("r1w1");
    cluster.workers.get("r2w2").lost.add("r1w1");
    cluster.stop("r1w1");
    cluster.run(5);
    assertThat(cluster.leader.cutOff()).isEmpty();

    cluster.start("r1w1");
    cluster.run(3);
    assertThat(cluster.leader.cutOff()).isEmpty();
    cluster.run(3);
    assertThat(cluster.leader.cutOff()).containsExactly("r1w1");
  }

  @Test
  void aWriteThatNeedsAWorkerTriesItThoughItSeemsCutOff() throws RoostException {
    TestCluster cluster = new TestCluster(1, 3, 1);
    cluster.cut = (from, to) -> from.equals("r1w1") && to.equals("r1w2");
    cluster.workers.get("r1w1").lost.add("r1w2");
    cluster.run(2);

    assertThat(cluster.leader.cutOff()).containsExactly("r1w2");
    assertThat(cluster.write("r1w3").getHoldersList()).hasSize(3);
  }

  @Test
  void aWorkerThatHasLostOnlyTheOneThatFailedAWriterTakesItsPlace() throws RoostException {
    TestCluster cluster = new TestCluster(2, 2, 1);
    cluster.start("r1w3");
    cluster.cut = (from, to) -> from.equals("r2w2") && to.equals("r2w1");
    cluster.workers.get("r2w2").lost.add("r2w1");
    cluster.run(2);
    assertThat(cluster.leader.cutOff()).containsExactly("r2w1");

    assertThat(cluster.write("r1w1").getHoldersList()).doesNotContain("r2w1");
    assertThat(cluster.write(cluster.request("r1w1").addAvoid("r2w2")).getHoldersList())
        .contains("r2w1")
        .doesNotContain("r2w2");
  }

  @Test
  void theLargestRackIsTheOneThatIsCutOffIfTheOthersReachEachOther() throws RoostException {
    TestCluster cluster = new TestCluster(3, 2, 1);
    for (String worker : List.of("r1w3", "r1w4", "r1w5")) {
      cluster.start(worker);
    }
    cluster.cut = (from, to) -> from.startsWith("r1") != to.startsWith("r1");
    cluster.workers.get("r1w1").lost.add("r2w1");
    cluster.run(30);

    assertThat(cluster.leader.cutOff())
        .containsExactlyInAnyOrder("r1w1", "r1w2", "r1w3", "r1w4", "r1w5");
    assertThat(cluster.write("r2w1").getHoldersList()).noneMatch(name -> name.startsWith("r1"));
  }

  @Test
  void aWorkerWhoseReportsAreLateIsLiveWhileItAnswersPingsButNotForEver() throws RoostException {
    TestCluster cluster = new TestCluster(1, 3, 1);
    cluster.stop("r1w1");
    for (int second = 1; second <= 35; second++) {
      cluster.run(1);
      cluster.leader.pingOverdue((_, _) -> Duration.ZERO);
      assertThat(workers(cluster).stream().anyMatch(WorkerInfo::getSilent)).isEqualTo(second >= 30);
    }
  }

  private static List<WorkerInfo> workers(TestCluster cluster) {
    return cluster.leader.peers(0).getWorkersList().stream().map(WorkerState::getWorker).toList();
  }
}
