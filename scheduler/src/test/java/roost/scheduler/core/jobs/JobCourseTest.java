package roost.scheduler.core.jobs;

import static org.assertj.core.api.Assertions.assertThat;
import static roost.scheduler.Inputs.extent;
import static roost.scheduler.Inputs.file;
import static roost.scheduler.Inputs.spec;
import static roost.scheduler.core.Script.EPOCH;
import static roost.scheduler.core.Script.JOB;
import static roost.scheduler.core.Script.hello;
import static roost.scheduler.core.Script.resultOf;
import static roost.wire.proto.Phase.FINISH;
import static roost.wire.proto.Phase.MAP;
import static roost.wire.proto.Phase.REDUCE;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import roost.scheduler.Inputs;
import roost.scheduler.core.Script;
import roost.scheduler.core.Script.Run;
import roost.scheduler.core.events.Event;
import roost.wire.Frames;
import roost.wire.proto.AttemptEnded;
import roost.wire.proto.AttemptFailure;
import roost.wire.proto.AttemptFailure.Blame;
import roost.wire.proto.Boundaries;
import roost.wire.proto.Command;
import roost.wire.proto.Counter;
import roost.wire.proto.EndJob;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.Failure;
import roost.wire.proto.JobRecord;
import roost.wire.proto.JobReport;
import roost.wire.proto.JobState;
import roost.wire.proto.PartitionHome;
import roost.wire.proto.Reply;
import roost.wire.proto.SchedulerOrder.KindCase;
import roost.wire.proto.TaskResult;

class JobCourseTest {
  private final Script script = new Script("a1", "a2", "b1", "b2");

  @Test
  void aJobSamplesMapsReducesFinishesAndThenEnds() {
    JobRecord job =
        script.submit(
            spec().setMaps(3).setReduces(2).setRangePartitioned(true).setHasFinisher(true));
    ByteString key = ByteString.copyFromUtf8("m");
    script.finishSample(List.of(ByteString.EMPTY, key));
    assertThat(script.runs).isEmpty();

    Boundaries boundaries = script.proposed.element().getSetBoundaries().getBoundaries();
    assertThat(boundaries.getKeysList()).containsExactly(key);
    script.reply(Reply.newBuilder().setJob(job.toBuilder().setBoundaries(boundaries)));
    assertThat(script.running(MAP)).extracting(Run::worker).containsExactly("a1", "a2", "b1");
    assertThat(script.lastOrder("a1", KindCase.SETUP).getSetup().getJob().getBoundaries())
        .isEqualTo(boundaries);

    script.finishAll(MAP);
    script.finishAll(REDUCE);
    assertThat(script.running(FINISH)).as("before its notes are logged").isEmpty();
    List<TaskResult> logged = script.commitResults();
    assertThat(script.only(FINISH).launch().getCountersList())
        .extracting(Counter::getValue)
        .containsExactly(3L, 2L);
    script.finish(script.only(FINISH), resultOf(script.only(FINISH)).setSummary("done"));

    logged.addAll(script.commitResults());
    assertThat(logged)
        .extracting(result -> result.getAttempt().getPhase())
        .containsExactly(REDUCE, REDUCE, FINISH);
    EndJob end = script.proposed.remove().getEndJob();
    assertThat(end.getState()).isEqualTo(JobState.SUCCEEDED);
    assertThat(end.getEpoch()).isEqualTo(EPOCH);
    assertThat(end.getReport().getSummary()).isEqualTo("done");
  }

  @Test
  void reducesRunAtTheirHomesWhichHoldContiguousRanges() {
    script.submit(spec().setMaps(1).setReduces(8));
    List<PartitionHome> homes = script.lastOrder("b2", KindCase.SETUP).getSetup().getHomesList();
    assertThat(homes)
        .extracting(PartitionHome::getPartitionsList)
        .containsExactly(List.of(0, 1), List.of(2, 3), List.of(4, 5), List.of(6, 7));
    assertThat(homes).extracting(home -> home.getWorker().getRack()).isSorted();

    script.finishAll(MAP);

    assertThat(script.running(REDUCE))
        .hasSize(4)
        .allMatch(
            run -> homes.get(run.id().getTask() / 2).getWorker().getName().equals(run.worker()));
  }

  @Test
  void aReduceStartsOnlyOnceItsPartitionIsWhole() {
    script.submit(spec().setMaps(1).setReduces(4));
    script.finish(script.only(MAP));
    script.pass(Duration.ofSeconds(10));
    assertThat(script.runs).isEmpty();
    assertThat(script.core.report(JOB).getWaitingList())
        .containsExactly("Map output is still arriving on a1, a2, b1, b2");

    script.collectAt("b1");

    assertThat(script.only(REDUCE).worker()).isEqualTo("b1");
  }

  @Test
  void fewPartitionsAreSpreadOverTheRacks() {
    script.submit(spec().setMaps(1).setReduces(2));

    assertThat(script.setupOf(script.only(MAP).worker()).getHomesList())
        .extracting(home -> home.getWorker().getRack())
        .containsExactly("a", "b");
  }

  @Test
  void idleWorkersTakeOverTheReducesThatWaitAtABusyHome() {
    script.submit(spec().setMaps(1).setReduces(12));
    script.finishAll(MAP);
    Run first = script.runs.getFirst();
    for (int round = 0; round < 3; round++) {
      script.pass(Duration.ofSeconds(1));
      script.runs.stream().filter(run -> !run.equals(first)).toList().forEach(script::finish);
    }

    script.pass(Event.Tick.INTERVAL);

    assertThat(script.running(REDUCE).stream().map(run -> run.id().getTask()).distinct())
        .hasSize(3);
  }

  @Test
  void theShareDoneAndTheTimeLeftComeFromBytesBeforeAnyTaskHasEnded() {
    script.submit(spec().setMaps(1).setReduces(2));
    script.finishAll(MAP);
    for (int second = 1; second <= 25; second++) {
      float fraction = second / 100f;
      script.running(REDUCE).forEach(run -> script.progress(run, fraction));
      script.pass(Duration.ofSeconds(1));
    }

    JobReport report = script.core.report(JOB);
    assertThat(report.getReducing()).isTrue();
    assertThat(report.getReducesDone()).isZero();
    assertThat(report.getReduceShare()).isBetween(0.249, 0.251);
    assertThat(report.getSecondsLeft()).isBetween(74.0, 77.0);

    script.pass(Duration.ofMinutes(1));
    assertThat(script.core.report(JOB).hasSecondsLeft()).isFalse();
  }

  @Test
  void aSlowStartDoesNotCountForTheTimeLeft() {
    script.submit(spec().setMaps(1).setReduces(2));
    script.finishAll(MAP);
    for (int second = 1; second <= 70; second++) {
      float fraction = second <= 60 ? second / 2000f : 0.03f + (second - 60) / 40f;
      script.running(REDUCE).forEach(run -> script.progress(run, fraction));
      script.pass(Duration.ofSeconds(1));
      assertThat(script.core.report(JOB).getSecondsLeft()).isLessThan(40);
    }

    assertThat(script.core.report(JOB).getSecondsLeft()).isBetween(27.0, 31.0);
  }

  @Test
  void resultsThatArriveDuringACommandShareTheNext() {
    script.submit(spec().setMaps(3).setReduces(0));
    script.finishAll(MAP);

    assertThat(script.reply(Reply.newBuilder()).getRecordResults().getResultsCount()).isEqualTo(1);
    assertThat(script.reply(Reply.newBuilder()).getRecordResults().getResultsCount()).isEqualTo(2);
  }

  @Test
  void onlyTheTasksInASealedBlockRunAgain() {
    script.submit(spec().setMaps(3).setReduces(0));
    for (Run run : script.running(MAP)) {
      script.finish(run, resultOf(run).addFiles(file("part", extent(1, run.id().getTask(), 0, 1))));
    }
    int sealed =
        script.reply(Reply.newBuilder()).getRecordResults().getResults(0).getAttempt().getTask()
                == 1
            ? 2
            : 1;

    script.reply(
        Reply.newBuilder()
            .setFailure(
                Failure.newBuilder()
                    .setCode(ErrorCode.BLOCK_SEALED)
                    .addBlocks(Frames.blockId(1, sealed))));

    assertThat(script.only(MAP).id().getTask()).isEqualTo(sealed);
    assertThat(script.commitResults()).hasSize(1);
    assertThat(script.proposed).isEmpty();
  }

  @Test
  void aFailingTaskTriesEachHolderAndFailsTheJobTheFourthTime() {
    script.submit(spec().setMaps(1));
    List<String> tried = new ArrayList<>();
    while (!script.runs.isEmpty()) {
      tried.add(script.only(MAP).worker());
      script.fail(script.only(MAP), Blame.TASK, "exit code 3");
    }

    assertThat(tried).hasSize(4).containsOnly("a1", "a2", "b1");
    JobReport report = script.proposed.remove().getEndJob().getReport();
    assertThat(report.getError())
        .contains("map 0 failed 4 times", "exit code 3", "/in/big", "last words");
    assertThat(report.getUsage().getMetadataCalls()).isEqualTo(4);
    assertThat(report.getLogsList()).hasSize(4);
  }

  @Test
  void aTaskWhoseRunnersAreKilledLeavesItsHoldersAndFailsOnlyIfThatNeverEnds() {
    script.submit(spec().setMaps(1));
    List<String> tried = new ArrayList<>();
    for (int seconds = 0; seconds < 600 && script.proposed.isEmpty(); seconds++) {
      if (!script.runs.isEmpty()) {
        tried.add(script.only(MAP).worker());
        script.end(
            script.only(MAP),
            AttemptEnded.newBuilder().setFailure(AttemptFailure.newBuilder().setSignalled(true)));
      }
      script.pass(Duration.ofSeconds(1));
    }

    assertThat(tried).hasSize(16).contains("b2");
    assertThat(script.proposed.remove().getEndJob().getState()).isEqualTo(JobState.FAILED);
  }

  @Test
  void aTaskThatKillsItselfFailsItsJobAlsoWhileOnlyTwoMachinesTakeWork() {
    script.on(new Event.Draining(Set.of("b1", "b2")));
    script.submit(spec().setMaps(1));
    AttemptFailure.Builder killed = AttemptFailure.newBuilder().setSignalled(true);
    for (int seconds = 0; seconds < 3600 && script.proposed.isEmpty(); seconds++) {
      script
          .running(MAP)
          .forEach(run -> script.end(run, AttemptEnded.newBuilder().setFailure(killed)));
      script.pass(Duration.ofSeconds(1));
    }

    assertThat(script.proposed).singleElement().matches(Command::hasEndJob);
  }

  @Test
  void killsOnTwoMachinesNeverFailAJob() {
    script.submit(spec().setMaps(1));
    int kills = 0;
    for (int seconds = 0; seconds < 3600 && kills < 40; seconds++) {
      for (Run run : script.running(MAP)) {
        if (run.worker().startsWith("a")) {
          kills++;
          script.end(
              run,
              AttemptEnded.newBuilder().setFailure(AttemptFailure.newBuilder().setSignalled(true)));
        } else {
          script.fail(run, Blame.CLUSTER, "A link failed");
        }
      }
      script.pass(Duration.ofSeconds(1));
    }

    assertThat(script.proposed).isEmpty();
    assertThat(kills).isEqualTo(40);
  }

  @Test
  void aFailingReduceLeavesItsHome() {
    script.submit(spec().setMaps(1).setReduces(1));
    script.finishAll(MAP);
    List<String> tried = new ArrayList<>();
    while (!script.runs.isEmpty()) {
      tried.add(script.only(REDUCE).worker());
      script.fail(script.only(REDUCE), Blame.TASK, "oops");
    }

    assertThat(tried).containsExactlyInAnyOrder("a1", "a2", "b1", "b2");
  }

  @Test
  void badInputFailsTheJobAtOnce() {
    script.submit(spec().setMaps(3));

    script.fail(script.runs.getFirst(), Blame.INPUT, "/in/big line 7: no tab");

    assertThat(script.runs).isEmpty();
    EndJob end = script.proposed.remove().getEndJob();
    assertThat(end.getState()).isEqualTo(JobState.FAILED);
    assertThat(end.getReport().getError()).isEqualTo("/in/big line 7: no tab");
  }

  @Test
  void failuresOfTheClusterBackOffAndSayWhyButNeverFailTheJob() {
    script.submit(spec().setMaps(1));
    for (int i = 0; i < 10; i++) {
      script.pass(Duration.ofSeconds(7));
      script.fail(script.only(MAP), Blame.CLUSTER, "too few machines");
    }

    assertThat(script.runs).isEmpty();
    assertThat(script.proposed).isEmpty();
    assertThat(script.core.report(JOB).getWaitingList())
        .containsExactly("map 0 will try again: too few machines");
  }

  @Test
  void runnersThatDoNotStartFailTheJobOnlyOnceNothingOfItRuns() {
    script.submit(spec().setMaps(3));
    Run sound = script.runs.getFirst();
    for (int second = 0; second < 90; second++) {
      assertThat(script.proposed.isEmpty() || second > 60).isTrue();
      for (Run run : script.running(MAP)) {
        if (run.equals(sound) && second < 60) {
          script.progress(run, second / 100f);
        } else {
          script.fail(run, Blame.RUNNER, "Error occurred during initialization of VM");
        }
      }
      script.pass(Duration.ofSeconds(1));
    }

    assertThat(script.proposed.remove().getEndJob().getReport().getError())
        .contains("can't start runners", "initialization of VM");
  }

  @Test
  void aJobThatCannotBePlannedFailsAlone() {
    script.submit(spec().setMaps(1));
    script.on(new Event.JobChanged(Inputs.job(2, spec())));

    script.on(new Event.PlanFailed(2, Failure.newBuilder().setMessage("too many").build()));

    EndJob end = script.proposed.remove().getEndJob();
    assertThat(end.getJob()).isEqualTo(2);
    assertThat(end.getReport().getError()).isEqualTo("too many");
    assertThat(script.running(MAP)).hasSize(1);
  }

  @Test
  void anEndedJobIsForgottenEvenByWorkersThatComeLater() {
    JobRecord job = script.submit(spec().setMaps(3));
    script.disconnect("a2");

    script.on(new Event.JobChanged(job.toBuilder().setState(JobState.CANCELLED).build()));
    script.attach(hello("a2").addJobs(JOB));

    assertThat(script.ordersTo("a1").getLast().getForgetJob()).isEqualTo(JOB);
    assertThat(script.ordersTo("a2").getLast().getForgetJob()).isEqualTo(JOB);
    assertThat(script.core.report(JOB)).isNull();
  }
}
