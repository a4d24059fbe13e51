package roost.worker.runners;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import roost.wire.proto.RunnerJob;

class RunnerPoolTest {
  private final List<FakeRunner> runners = new ArrayList<>();
  private final RunnerPool pool =
      new RunnerPool(
          code -> {
            runners.add(new FakeRunner(runners.size()));
            runners.getLast().hasOwnTemporaryFolders = code.analyst() != null;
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
  void anEndedJobsTemporaryFilesGoWhileAnotherJobRuns() {
    pool.giveBack(pool.take(jarJob(0), false));
    Runner other = pool.take(jarJob(1), false);
    FakeRunner untidy = runners.getFirst();
    untidy.holdsLeftovers = true;

    pool.forget(0);
    tickAWhile();

    assertThat(runners).filteredOn(runner -> runner.killed).containsExactly(untidy);
    assertThat(other).isNotSameAs(untidy);
  }

  @Test
  void onlyATidyRunnerPassesToTheNextJob() {
    pool.giveBack(pool.take(jarJob(0), false));
    pool.forget(0);
    FakeRunner first = runners.getFirst();
    assertThat(pool.take(jarJob(1), false)).isSameAs(first);

    pool.giveBack(first);
    first.holdsLeftovers = true;
    pool.forget(1);
    assertThat(pool.take(jarJob(2), false)).isNotSameAs(first);
  }

  @Test
  void manyJobsThatTakeTurnsPassAFewTidyRunnersAround() {
    pool.giveBack(pool.take(jarJob(0), false));
    FakeRunner untidy = runners.getFirst();
    untidy.holdsLeftovers = true;

    for (int task = 0; task < 160; task++) {
      int job = 1 + task % 40;
      Runner runner = pool.take(jarJob(job), false);
      assertThat(runner).isNotSameAs(untidy);
      assertThat(LongStream.range(0, 41).filter(each -> pool.knowing(each).contains(runner)))
          .containsExactly((long) job);
      pool.giveBack(runner);
    }

    assertThat(runners).hasSize(5);
  }

  @Test
  void anExpectedJobStartsNoRunnerBesideOneForItsCode() {
    pool.take(jarJob(0), false);

    pool.prepare(jarJob(1));

    assertThat(runners).hasSize(1);
  }

  @Test
  void aRunnerIsPassedOnIfMemoryWouldNotKeepAnother() {
    Runner first = pool.take(jarJob(0), false);
    pool.giveBack(first);
    runners.getFirst().memoryShare = 0.4;

    assertThat(pool.take(jarJob(1), false)).isSameAs(first);
  }

  @Test
  void twoJobsThatTakeTurnsKeepARunnerEach() {
    Runner first = pool.take(jarJob(0), false);
    pool.giveBack(first);
    pool.giveBack(pool.take(jarJob(1), false));

    assertThat(pool.knowing(0)).containsExactly(first);
  }

  @Test
  void hundredsOfExpectedJobsStartOnlyAFewRunners() {
    for (int jar = 0; jar < 300; jar++) {
      pool.prepare(new RunnableJob(RunnerJob.getDefaultInstance(), "jar" + jar));
    }
    assertThat(runners).hasSizeBetween(1, 5);
  }

  private static RunnableJob jarJob(long id) {
    RunnerJob.Builder job = RunnerJob.newBuilder();
    job.getJobBuilder().setId(id);
    return new RunnableJob(job.build(), "jar");
  }

  @Test
  void aFootprintCountsAProcessAndForgetsOneThatIsGone() {
    assertThat(ProcessMemory.of(ProcessHandle.current()).bytes()).isGreaterThan(8 << 20);
    assertThat(new ProcessMemory(List.of(Long.MAX_VALUE)).bytes()).isZero();
  }

  private void tickAWhile() {
    for (int second = 0; second < 20; second++) {
      pool.tick();
    }
  }
}
