package roost.worker.runners;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import roost.testing.KnownBug;
import roost.wire.proto.RunnerJob;

class RunnerPoolTest {
  private final List<FakeRunner> runners = new ArrayList<>();
  private final RunnerPool pool =
      new RunnerPool(
          _ -> {
            runners.add(new FakeRunner(runners.size()));
            return runners.getLast();
          });

  @Test
  void anIdleRunnerGivesItsMemoryUpOnlyWhenAnotherNeedsIt() {
    pool.prepare(new RunnableJob(RunnerJob.getDefaultInstance(), RunnableJob.BUILT_IN));
    FakeRunner warm = runners.getFirst();
    warm.memoryShare = 0.8;
    tickAWhile();
    assertThat(warm.killed).isFalse();

    pool.take(new RunnableJob(RunnerJob.getDefaultInstance(), "jar"), false);
    FakeRunner busy = runners.getLast();
    busy.memoryShare = 0.9;
    tickAWhile();

    assertThat(warm.killed).isTrue();
    assertThat(busy.killed).isFalse();
    assertThat(runners.getLast())
        .as("the next warm runner")
        .isNotIn(warm, busy)
        .matches(runner -> !runner.killed);
  }

  @Test
  void aNewJobGetsARunnerThatSeesNewMounts() {
    pool.tick();
    FakeRunner warm = runners.getFirst();
    warm.missesMounts = true;

    Runner taken =
        pool.take(new RunnableJob(RunnerJob.getDefaultInstance(), RunnableJob.BUILT_IN), false);
    tickAWhile();

    assertThat(taken).isNotSameAs(warm);
    assertThat(runners).extracting(runner -> runner.killed).containsExactly(true, false);
  }

  @Test
  void aJobLeavesARunnerThatStartedOnAFullDiskOnceThereIsRoom() {
    RunnableJob job = new RunnableJob(RunnerJob.getDefaultInstance(), "jar");
    pool.giveBack(pool.take(job, false));
    FakeRunner cramped = runners.getFirst();
    cramped.missesADisk = true;

    assertThat(pool.take(job, false)).isNotSameAs(cramped);
    tickAWhile();
    assertThat(cramped.killed).isTrue();
  }

  @Test
  @KnownBug("a runner's /tmp is emptied only once no job of its analyst has a task in it")
  void anEndedJobsTemporaryFilesGoWhileAnotherJobRuns() {
    RunnerJob.Builder other = RunnerJob.newBuilder();
    other.getJobBuilder().setId(1);
    pool.giveBack(pool.take(new RunnableJob(RunnerJob.getDefaultInstance(), "jar"), false));
    pool.take(new RunnableJob(other.build(), "jar"), false);
    FakeRunner untidy = runners.getFirst();
    untidy.holdsTemporaryFiles = true;

    pool.forget(0);
    tickAWhile();

    assertThat(untidy.killed).isTrue();
  }

  @Test
  void aFootprintCountsAProcessAndForgetsOneThatIsGone() {
    assertThat(Footprint.of(ProcessHandle.current()).bytes()).isGreaterThan(8 << 20);
    assertThat(new Footprint(List.of(Long.MAX_VALUE)).bytes()).isZero();
  }

  private void tickAWhile() {
    for (int second = 0; second < 20; second++) {
      pool.tick();
    }
  }
}
