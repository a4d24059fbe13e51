package roost.worker.runners;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import roost.wire.proto.AttemptEnded;
import roost.wire.proto.AttemptFailure;
import roost.wire.proto.AttemptFailure.Blame;
import roost.wire.proto.AttemptId;
import roost.wire.proto.Each;
import roost.wire.proto.JobRecord;
import roost.wire.proto.Launch;
import roost.wire.proto.Phase;
import roost.wire.proto.Priority;
import roost.wire.proto.RunnerJob;
import roost.wire.proto.RunnerOrder;
import roost.wire.proto.TaskResult;

class SupervisorTest {
  private static final int TIMEOUT_SECONDS = 10;

  private final List<FakeRunner> runners = new ArrayList<>();
  private final List<AttemptEnded> ends = new ArrayList<>();
  private final Supervisor supervisor = new Supervisor(2, _ -> startRunner(), ends::add);

  @Test
  void launchesWaitForStagingAndThenForSlots() {
    launch(map(0), map(1), map(2));
    assertThat(runners).isEmpty();

    admit(1, "");
    assertThat(runner(0).tasksRun()).containsExactly(0, 1);
    succeed(runner(0), map(1));
    assertThat(runner(0).tasksRun()).containsExactly(0, 1, 2);
    assertThat(runner(0).orders).filteredOn(RunnerOrder::hasJob).hasSize(1);
  }

  @Test
  void aRunTakesTheSlotsThatItsCoresOrItsMemoryNeed() {
    for (Each.Builder reserves :
        List.of(Each.newBuilder().setCpus(3), Each.newBuilder().setMemoryBytes(350))) {
      Supervisor wide = new Supervisor(8, 800, _ -> startRunner(), ends::add);
      RunnerJob.Builder description = RunnerJob.newBuilder();
      description.getJobBuilder().setId(1).getSpecBuilder().setEach(reserves);
      wide.admit(new RunnableJob(description.build(), "programs"));
      for (int task = 0; task < 3; task++) {
        wide.launch(Launch.newBuilder().setAttempt(map(task)).build());
      }
      assertThat(runners.getLast().tasksRun()).containsExactly(0, 1);
    }
  }

  @Test
  void anExpectedAttemptFindsItsRunnerStarted() {
    RunnerJob.Builder description = RunnerJob.newBuilder();
    description.getJobBuilder().setId(1).getBoundariesBuilder();
    RunnableJob job = new RunnableJob(description.build(), "jar");
    supervisor.admit(job);
    supervisor.expect(job);
    supervisor.expect(job);
    assertThat(runners).hasSize(1);
    assertThat(runner(0).orders)
        .map(RunnerOrder::getKindCase)
        .containsExactly(RunnerOrder.KindCase.JOB, RunnerOrder.KindCase.PREPARE_JOB);

    launch(reduce(10));
    assertThat(runner(0).tasksRun()).containsExactly(10);
  }

  @Test
  void onlyTheCheckAndTheReadersOfAKeptPipelineWaitForReferences() {
    RunnerJob job = RunnerJob.newBuilder().setJob(JobRecord.newBuilder().setId(1)).build();
    supervisor.admitWithoutReferences(new RunnableJob(job, ""));
    launch(sample(0), reduce(10), sample(1), map(2));
    assertThat(runner(0).tasksRun()).containsExactly(1, 2);

    succeed(runner(0), sample(1));
    supervisor.admit(new RunnableJob(job, ""));
    assertThat(runner(0).tasksRun()).containsExactly(1, 2, 0);

    supervisor.failUnstaged(1, Blame.CLUSTER, "no copy");
    assertThat(ends).hasSize(1);
  }

  @Test
  void aKeptPipelinesGathererStartsWithoutReferences() {
    RunnerJob job = RunnerJob.newBuilder().setJob(JobRecord.newBuilder().setId(1)).build();
    supervisor.admitWithoutReferences(new RunnableJob(job, ""));
    launch(map(0).toBuilder().setPhase(Phase.GATHER).build());
    assertThat(runner(0).tasksRun()).containsExactly(0);
  }

  @Test
  void aKilledAttemptThatIsSlowToStopDoesNotCostItsNeighboursTheirWorkAtOnce() {
    admit(1, "");
    launch(map(0), map(1));
    supervisor.kill(map(0));
    for (int second = 0; second < 60; second++) {
      supervisor.progressed(runner(0), map(1));
      tick(1);
    }
    assertThat(runner(0).killed).isFalse();

    tick(1);
    assertThat(runner(0).killed).isTrue();
  }

  @Test
  void anAtOnceLaunchTakesNoSlot() {
    admit(1, "");
    supervisor.launch(Launch.newBuilder().setAttempt(map(0)).setAtOnce(true).build());
    launch(map(1), map(2), map(3));
    supervisor.launch(Launch.newBuilder().setAttempt(map(4)).setAtOnce(true).build());

    assertThat(runner(0).tasksRun()).containsExactly(0, 1, 2, 4);
  }

  @Test
  void aCrashIsBlamedOnlyOnATaskThatWasAlone() {
    admit(1, "");
    launch(map(0), map(1));

    supervisor.exited(runner(0), "exited with code 3", "boom");
    assertThat(ends).isEmpty();
    assertThat(runner(1).tasksRun()).containsExactly(0);
    assertThat(runner(2).tasksRun()).containsExactly(1);

    succeed(runner(0), map(1));
    succeed(runner(1), map(0));
    supervisor.exited(runner(2), "exited with code 3", "starting\nboom\n");
    assertThat(ends).extracting(AttemptEnded::hasResult).containsExactly(true, false);
    assertThat(ends.getLast().getFailure().getBlame()).isEqualTo(Blame.TASK);
    assertThat(ends.getLast().getFailure().getMessage()).contains("code 3", "boom");
    assertThat(ends.getLast().getLog()).contains("starting");
  }

  @Test
  void aKillIsPutDownToTheMachineUnlessTheTaskTookTooMuch() {
    admit(1, "");
    for (int i = 0; i < 2; i++) {
      launch(map(i));
      runner(i).memoryShare = 0.5 + i;
      supervisor.tick();
      runner(i).memoryShare = 0;
      runner(i).wasSignalled = true;
      supervisor.exited(runner(i), "exited with code 137", "");
    }

    assertThat(ends)
        .extracting(end -> end.getFailure().getSignalled())
        .containsExactly(true, false);
  }

  @Test
  void norOnOneThatIsLeftInARunnerWhichAnotherSpoiled() {
    admit(1, "");
    launch(map(0), map(1));
    runner(0).spoiledBy = map(0);
    succeed(runner(0), map(0));

    supervisor.exited(runner(0), "exited with code 0", "");
    assertThat(ends).hasSize(1);
    assertThat(runner(1).tasksRun()).containsExactly(1);

    runner(1).spoiledBy = map(1);
    supervisor.exited(runner(1), "exited with code 0", "");
    assertThat(ends.getLast().getFailure().getBlame()).isEqualTo(Blame.TASK);
    assertThat(ends.getLast().getAttempt()).isEqualTo(map(1));
  }

  @Test
  void aRunnerThatNeverCameUpIsNotTheTasksFault() {
    admit(1, "");
    launch(map(0));
    runner(0).attached = false;

    supervisor.exited(runner(0), "exited with code 1", "no memory");

    assertThat(onlyFailure().getBlame()).isEqualTo(Blame.RUNNER);
  }

  @Test
  void aHungTaskCostsItsOwnTryAndNotItsNeighbours() {
    admit(1, "");
    launch(map(0), map(1));

    for (int second = 0; !runner(0).killed; second++) {
      assertThat(second).isLessThan(2 * TIMEOUT_SECONDS);
      supervisor.progressed(runner(0), map(1));
      supervisor.tick();
    }

    assertThat(onlyFailure().getBlame()).isEqualTo(Blame.TASK);
    assertThat(ends.getFirst().getAttempt()).isEqualTo(map(0));
    assertThat(runner(1).tasksRun()).containsExactly(1);
  }

  @Test
  void aTimedOutTaskThatStopsKeepsItsBlameAndSparesTheRunner() {
    admit(1, "");
    launch(map(0));
    tick(TIMEOUT_SECONDS + 1);
    assertThat(runner(0).orders.getLast().getKill()).isEqualTo(map(0));

    var interrupted = AttemptFailure.newBuilder().setBlame(Blame.CLUSTER);
    supervisor.ended(
        runner(0), AttemptEnded.newBuilder().setAttempt(map(0)).setFailure(interrupted).build());
    tick(TIMEOUT_SECONDS);

    assertThat(onlyFailure().getBlame()).isEqualTo(Blame.TASK);
    assertThat(runner(0).killed).isFalse();
  }

  @Test
  void aQueuedAttemptIsKilledAtOnce() {
    launch(map(0));

    supervisor.kill(map(0));

    assertThat(onlyFailure().getBlame()).isEqualTo(Blame.CLUSTER);
    assertThat(supervisor.attempts()).isEmpty();
  }

  @Test
  void changedStagedFilesRestartTheJobsOtherAttempts() {
    admit(1, "");
    launch(map(0), map(1));

    supervisor.spoil(map(0), Blame.CLUSTER, "changed");
    succeed(runner(0), map(1));
    assertThat(onlyFailure().getMessage()).isEqualTo("changed");
    assertThat(onlyFailure().getBlame()).isEqualTo(Blame.CLUSTER);
    assertThat(runners).hasSize(1).allMatch(runner -> runner.killed);

    admit(1, "");
    assertThat(runner(1).tasksRun()).containsExactly(1);
  }

  @Test
  void runnersAreReusedByCodeAndIdleOnesAreBounded() {
    supervisor.tick();
    for (int job = 1; job <= 12; job++) {
      admit(job, "jar" + (job + 1) / 2);
      AttemptId attempt = map(0).toBuilder().setJob(job).build();
      launch(attempt);
      succeed(runners.getLast(), attempt);
      supervisor.forget(job);
      supervisor.tick();
    }
    assertThat(runners).hasSize(7);
    assertThat(runners.stream().filter(r -> r.killed)).containsExactly(runner(1), runner(2));

    tick(1000);
    assertThat(runners.stream().filter(r -> !r.killed)).containsExactly(runner(0));
  }

  @Test
  void tasksThatTakeTooMuchMemoryTogetherGiveWayToTheOldestWithoutBlame() {
    admit(1, "jar1");
    admit(2, "jar2");
    AttemptId other = map(0).toBuilder().setJob(2).build();
    launch(map(0), other);
    runner(0).memoryShare = 0.6;
    runner(1).memoryShare = 0.4;
    tick(2);
    assertThat(ends).isEmpty();

    runner(1).memoryShare = 0.6;
    tick(1);
    succeed(runner(1), other);
    assertThat(onlyFailure().getBlame()).isEqualTo(Blame.CLUSTER);
    assertThat(onlyFailure().getMessage()).contains("--memory");
    launch(map(1));
    assertThat(runner(0).tasksRun()).containsExactly(0);

    tick(2);
    assertThat(runner(1).killed).isTrue();
    assertThat(runner(0).tasksRun()).containsExactly(0, 1);
  }

  @Test
  void aTaskThatFillsTheMemoryAloneGivesWayToHigherPriority() {
    admit(1, "jar1");
    launch(map(0));
    runner(0).memoryShare = 1.5;
    tick(2);
    RunnerJob.Builder high = RunnerJob.newBuilder();
    high.getJobBuilder().setId(2).getSpecBuilder().setPriority(Priority.HIGH);
    supervisor.admit(new RunnableJob(high.build(), "jar2"));

    launch(map(1), map(7).toBuilder().setJob(2).build());
    assertThat(runners.getLast().tasksRun()).containsExactly(7);
    assertThat(runner(0).tasksRun()).containsExactly(0);
    tick(1);
    succeed(runner(0), map(0));
    assertThat(onlyFailure().getMessage()).contains("gave way");
  }

  @Test
  void anotherJarGetsItsTurnBetweenTheTasksOfARunnerThatFillsTheMemory() {
    admit(1, "jar1");
    admit(2, "jar2");
    launch(map(0));
    runner(0).memoryShare = 1;
    for (int round = 1; round <= 20; round++) {
      AttemptId other = map(round).toBuilder().setJob(2).build();
      launch(other);
      FakeRunner second = runner(1);
      second.memoryShare = 0.2;
      tick(2);
      succeed(second, other);
      second.memoryShare = 0;
      launch(map(round));
      tick(1);
      succeed(runner(0), map(round - 1));
    }

    assertThat(ends).anyMatch(end -> end.hasResult() && end.getAttempt().getJob() == 2);
  }

  @Test
  void aTaskWhoseProgramsTakeTooMuchByThemselvesRunsAlone() {
    admit(1, "");
    launch(map(0));
    runner(0).memoryShare = 2;
    tick(1);
    launch(map(1));
    tick(1);
    assertThat(runner(0).tasksRun()).containsExactly(0);

    succeed(runner(0), map(0));
    tick(1);
    assertThat(ends).singleElement().matches(AttemptEnded::hasResult);
    assertThat(runner(0).tasksRun()).containsExactly(0, 1);
  }

  @Test
  void aHigherJobDoesNotWaitForAttemptsThatAreSlowToStop() {
    admit(1, "");
    launch(map(0), map(1));
    supervisor.kill(map(1));
    RunnerJob.Builder high = RunnerJob.newBuilder();
    high.getJobBuilder().setId(2).getSpecBuilder().setPriority(Priority.HIGH);
    supervisor.admit(new RunnableJob(high.build(), ""));

    launch(map(2), map(7).toBuilder().setJob(2).build());

    assertThat(runner(0).tasksRun()).containsExactly(0, 1, 7);
  }

  private Runner startRunner() {
    runners.add(new FakeRunner(runners.size()));
    return runners.getLast();
  }

  private FakeRunner runner(int index) {
    return runners.get(index);
  }

  private void admit(long job, String code) {
    RunnerJob.Builder description = RunnerJob.newBuilder();
    description.getJobBuilder().setId(job).getSpecBuilder().setTaskTimeoutSeconds(TIMEOUT_SECONDS);
    supervisor.admit(new RunnableJob(description.build(), code));
  }

  private void launch(AttemptId... attempts) {
    for (AttemptId attempt : attempts) {
      supervisor.launch(Launch.newBuilder().setAttempt(attempt).build());
    }
  }

  private void succeed(Runner runner, AttemptId attempt) {
    var result = TaskResult.newBuilder().setAttempt(attempt);
    supervisor.ended(
        runner, AttemptEnded.newBuilder().setAttempt(attempt).setResult(result).build());
  }

  private void tick(int seconds) {
    for (int i = 0; i < seconds; i++) {
      supervisor.tick();
    }
  }

  private AttemptFailure onlyFailure() {
    assertThat(ends).singleElement().matches(AttemptEnded::hasFailure);
    return ends.getFirst().getFailure();
  }

  private static AttemptId map(int task) {
    return AttemptId.newBuilder().setJob(1).setPhase(Phase.MAP).setTask(task).build();
  }

  private static AttemptId sample(int task) {
    return map(task).toBuilder().setPhase(Phase.SAMPLE).build();
  }

  private static AttemptId reduce(int task) {
    return map(task).toBuilder().setPhase(Phase.REDUCE).build();
  }
}
