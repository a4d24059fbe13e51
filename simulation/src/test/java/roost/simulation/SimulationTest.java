package roost.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import roost.simulation.scale.RepairRun;
import roost.simulation.scale.ScaleRun;
import roost.simulation.world.Totals;
import roost.wire.proto.JobRecord;
import roost.wire.proto.JobState;

/** The quick set. bin/simulate runs more seeds. */
class SimulationTest {
  @Test
  void theClusterKeepsItsPromisesAndMeetsEveryRarePath() {
    assertClean(Scenario.CLUSTER, 150);
  }

  @Test
  void returningMembersLoseNoCommittedEntry() {
    assertClean(Scenario.ADMISSION, 500);
  }

  @Test
  void lostMetadataCostsNoBytesUntilAnAdminResumes() {
    assertClean(Scenario.LOSS, 60);
  }

  @Test
  void norDoesItBesideRemovalsAndJobs() {
    assertThat(Scenario.BUSY_LOSS.run(0, 6).failures()).isEmpty();
  }

  @Test
  void jobsInStagesKeepTheClustersPromises() {
    assertThat(Scenario.STAGES.run(0, 8).failures()).isEmpty();
  }

  @Test
  void aSeedReplaysExactly() {
    for (Scenario scenario : List.of(Scenario.CLUSTER, Scenario.ADMISSION, Scenario.LOSS)) {
      Totals first = scenario.run(0, 8).totals();
      assertThat(scenario.run(0, 8).totals()).isEqualTo(first);
      assertThat(scenario.run(8, 8).totals().fingerprint()).isNotEqualTo(first.fingerprint());
    }
  }

  @Test
  void theScaleRunWorksAtASmallShape(@TempDir Path folder) throws IOException {
    JobRecord night = ScaleRun.run(2, 50_000, folder, _ -> {});
    assertThat(night.getState()).isEqualTo(JobState.SUCCEEDED);
    assertThat(night.getReport().getMapsDone()).isEqualTo(750);
  }

  @Test
  void anEmptiedWorkerIsRebuiltFarWiderThanItsGroups() throws IOException {
    RepairRun.Shape shape =
        new RepairRun.Shape(6, 20, 400_000_000_000L, 1, RepairRun.SIZES.partBytes());

    RepairRun.Outcome outcome = RepairRun.run(RepairRun.Case.EMPTIED, shape, _ -> {});

    assertThat(outcome.receivers()).isGreaterThan(48);
    assertThat(outcome.secondsToThreeCopies()).as("alone it needs 2,000").isLessThan(150);
  }

  private static void assertClean(Scenario scenario, int seeds) {
    Scenario.Outcome outcome = scenario.run(0, seeds);
    assertThat(outcome.failures()).isEmpty();
    assertThat(outcome.totals().reached().keySet()).containsAll(scenario.rarePaths());
  }
}
