package roost.scheduler.core.jobs;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import roost.scheduler.Inputs;
import roost.scheduler.core.Script;
import roost.scheduler.core.events.Event;
import roost.scheduler.plan.Base;
import roost.scheduler.plan.ChangePlanner;
import roost.scheduler.plan.Plan;
import roost.scheduler.plan.PlannedTask;
import roost.scheduler.plan.Planner;
import roost.testing.KnownBug;
import roost.wire.proto.AttemptFailure;
import roost.wire.proto.Counter;
import roost.wire.proto.Generation;
import roost.wire.proto.GenerationSummary;
import roost.wire.proto.InputSplit;
import roost.wire.proto.JobRecord;
import roost.wire.proto.JobSpec;
import roost.wire.proto.JobState;
import roost.wire.proto.KeptAnswer;
import roost.wire.proto.KeptInput;
import roost.wire.proto.KeptLayout;
import roost.wire.proto.LogGeneration;
import roost.wire.proto.MapInput;
import roost.wire.proto.NamedFile;
import roost.wire.proto.PartitionHome;
import roost.wire.proto.PartitionsReady;
import roost.wire.proto.Phase;
import roost.wire.proto.Reply;
import roost.wire.proto.SchedulerOrder;
import roost.wire.proto.TaskResult;
import roost.wire.proto.WorkerEvent;

/** The base has one map in each of groups 1 and 2, and four partitions, one on each worker. */
class SuccessionTest {
  private static final List<String> WORKERS = List.of("a1", "a2", "b1", "b2");
  private static final long DIGEST = 77;
  private static final MapInput HALF =
      MapInput.newBuilder().setFiles(1000).setBytes(1L << 30).build();
  private static final KeptLayout LAYOUT =
      KeptLayout.newBuilder().setId(1).addAllKeys(keys("b", "d", "f")).build();

  @TempDir Path scratch;
  private final Script script = new Script(WORKERS.toArray(String[]::new));
  private final List<Base.Gone> gone = new ArrayList<>();
  private final List<NamedFile> staged = new ArrayList<>();
  private List<String> answering = WORKERS;
  private KeptLayout layout = LAYOUT;
  private String checker = "";
  private long id = Script.JOB;
  private JobRecord job = JobRecord.getDefaultInstance();

  @Test
  void aFollowUpOnTheSameInputRunsNoMapOrGathererAndBriefsOnlyTheHomesOfItsKeys()
      throws IOException {
    begin(spec().setReduces(1).addAllKeyRanges(keys("c", "d")), true);
    log();
    script.collect();

    assertThat(script.runs).isNotEmpty().allMatch(run -> run.id().getPhase() == Phase.REDUCE);
    assertThat(script.runs).allMatch(run -> run.launch().getDigest() == DIGEST);
    assertThat(script.setupOf("a2").getHomesList())
        .flatExtracting(PartitionHome::getPartitionsList)
        .containsExactly(1);
    assertThat(script.setupOf("a2").getMappersList()).isEmpty();
    for (String other : List.of("a1", "b1", "b2")) {
      assertThat(script.ordersTo(other))
          .as("all that %s hears", other)
          .singleElement()
          .matches(SchedulerOrder::hasKept);
    }
    assertThat(requireNonNull(script.core.report(Script.JOB)).getCountersList())
        .contains(counter());
    assertThat(requireNonNull(script.core.report(Script.JOB)).getWaitingList()).isEmpty();
  }

  @Test
  void aFollowUpWaitsOnlyForTheAnswersOfItsHomes() throws IOException {
    answering = List.of("a1", "a2", "b1");
    staged.add(Inputs.file("table", Inputs.extent(1, 1, 0, 1 << 20)));
    submitAndCheck(
        spec().setReduces(1).addReferences("table").addAllKeyRanges(keys("c", "d")), true);
    script.pass(Event.Tick.INTERVAL);
    log();
    log();
    script.collect();

    assertThat(script.running(Phase.REDUCE)).hasSize(1);
  }

  @Test
  void aSecondFollowUpAsksOnlyItsHome() throws IOException {
    beginSecondFollowUp();
    log();
    script.collect();

    assertThat(asked()).containsExactly("a2");
    assertThat(script.only(Phase.REDUCE).worker()).isEqualTo("a2");
  }

  @Test
  void aFollowUpFindsAPartitionThatHasMovedSinceTheLastOne() throws IOException {
    submitFirstFollowUp();
    submit(followUp(), true);
    answer("a2", 3);
    script.pass(Event.Tick.INTERVAL);
    assertThat(asked()).isEqualTo(WORKERS);

    List.of("a1", "a2", "b1").forEach(worker -> answer(worker, 3));
    answer("b2", 1);
    script.pass(Event.Tick.INTERVAL);
    assertThat(script.only(Phase.SAMPLE).worker()).isEqualTo("b2");
  }

  @Test
  void aFollowUpWhoseKnownHomeDiesGoesToAnotherHomeAndRunsNoMap() throws IOException {
    beginSecondFollowUp();
    log();
    script.kill("a2");
    script.pass(Event.Tick.INTERVAL);
    assertThat(asked()).isEqualTo(WORKERS);

    script.say("a1", WorkerEvent.newBuilder().setKept(KeptAnswer.newBuilder().setJob(id)));
    script.say("b1", WorkerEvent.newBuilder().setKept(KeptAnswer.newBuilder().setJob(id)));
    answer("b2", 3);
    script.pass(Event.Tick.INTERVAL);
    script.collect();
    assertThat(script.only(Phase.REDUCE).worker()).isEqualTo("b2");
    assertThat(script.running(Phase.MAP)).isEmpty();
  }

  @Test
  void aFollowUpWhoseKnownHomeHasForgottenAsksAllSourcesBeforeItMaps() throws IOException {
    beginSecondFollowUp();
    log();
    PartitionsReady.Builder none = PartitionsReady.newBuilder().setJob(id).setDigest(DIGEST);
    script.say("a2", WorkerEvent.newBuilder().setReady(none.setForgotten(true)));
    script.pass(Event.Tick.INTERVAL);
    assertThat(asked()).isEqualTo(WORKERS);
    assertThat(script.running(Phase.MAP)).isEmpty();

    WORKERS.forEach(worker -> answer(worker, WORKERS.indexOf(worker)));
    script.pass(Event.Tick.INTERVAL);
    assertThat(script.running(Phase.MAP)).isNotEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void followUpsThatMustMapAfterAllDoSoInTurns(boolean firstEnds) throws IOException {
    id = 9;
    fallBack();
    JobRecord first = job;
    id = Script.JOB;
    fallBack();
    assertThat(script.running(Phase.MAP)).isNotEmpty().allMatch(run -> run.id().getJob() == 9);
    assertThat(script.ordersTo("b2")).noneMatch(order -> order.getSetup().getJob().getId() == id);
    assertThat(requireNonNull(script.core.report(id)).getWaitingList())
        .anyMatch(line -> line.contains("Another follow-up"));

    if (firstEnds) {
      script.on(new Event.JobChanged(first.toBuilder().setState(JobState.CANCELLED).build()));
    }
    script.pass(firstEnds ? Event.Tick.INTERVAL : Duration.ofMinutes(2));
    assertThat(script.ordersTo("b2")).anyMatch(order -> order.getSetup().getJob().getId() == id);
  }

  @Test
  void aFollowUpThatMustGatherAgainStartsNoReduceWhileItWaitsForItsTurn() throws IOException {
    id = 9;
    fallBack();
    script.running(Phase.MAP).forEach(run -> script.fail(run, AttemptFailure.Blame.CLUSTER, "Cut"));
    id = Script.JOB;
    begin(followUp(), true);
    log();
    script.collectAt("a2");

    for (int seconds = 0; seconds < 60; seconds++) {
      List.copyOf(script.runs)
          .forEach(run -> script.fail(run, AttemptFailure.Blame.CLUSTER, "Cut"));
      WORKERS.forEach(worker -> answer(worker, WORKERS.indexOf(worker)));
      script.pass(Duration.ofSeconds(1));
    }

    assertThat(script.runs).noneMatch(run -> run.id().getJob() == id);
    assertThat(requireNonNull(script.core.report(id)).getWaitingList())
        .anyMatch(line -> line.contains("Another follow-up"));
  }

  @Test
  void aFollowUpWithALargerTableThanItsKeysRunsWhollyOnAHolderOfTheTable() throws IOException {
    script.groups.put(3, List.of("b2"));
    staged.add(Inputs.file("table", Inputs.extent(3, 1, 0, 1 << 20)));
    begin(
        spec()
            .setReduces(1)
            .addReferences("table")
            .setHasFinisher(true)
            .addAllKeyRanges(keys("c", "d")),
        true);
    log();
    script.collect();

    assertThat(checker).isEqualTo("b2");
    assertThat(script.only(Phase.REDUCE).worker()).isEqualTo("b2");
    script.finishAll(Phase.REDUCE);
    script.commitResults();
    assertThat(script.only(Phase.FINISH).worker()).isEqualTo("b2");

    script.kill("b2");
    assertThat(script.running(Phase.FINISH)).anyMatch(run -> !run.worker().equals("b2"));
  }

  @Test
  void followUpsOfOneTableTakeAWorkerEachAndTheNextOneGoesWhereTheTableHasBeen()
      throws IOException {
    script.groups.put(3, List.of("a1", "b1", "b2"));
    staged.add(Inputs.file("table", Inputs.extent(3, 1, 0, 1 << 20)));
    JobSpec.Builder followUp =
        spec().setReduces(1).addReferences("table").addAllKeyRanges(keys("c", "d"));
    List<String> seats = new ArrayList<>();
    for (id = 1; id <= 2; id++) {
      submitAndCheck(followUp, true);
      seats.add(checker);
    }
    assertThat(seats).doesNotHaveDuplicates();

    script.groups.put(4, List.of(seats.getFirst()));
    JobRecord first = job.toBuilder().setId(1).setState(JobState.SUCCEEDED).build();
    script.on(new Event.JobChanged(first));
    script.submit(
        9, spec().setMaps(1).setReduces(0), Inputs.file("/busy", Inputs.extent(4, 1, 0, 1L << 30)));
    submitAndCheck(followUp, true);
    assertThat(checker).isEqualTo(seats.getFirst());
  }

  @Test
  void followUpsTakeAMachineEachIfWorkersShareOne() throws IOException {
    for (String name : List.of("a1", "a2")) {
      script.attach(Script.hello(name).setWorker(Script.info(name).toBuilder().setMachine("a")));
    }
    script.groups.put(3, List.of("a1", "a2", "b1"));
    staged.add(Inputs.file("table", Inputs.extent(3, 1, 0, 1 << 20)));
    List<String> seats = new ArrayList<>();
    for (id = 1; id <= 3; id++) {
      submitAndCheck(followUp().addReferences("table"), true);
      seats.add(checker);
    }

    assertThat(seats).contains("b1", "b2");
  }

  @Test
  void aFollowUpsFinisherThatStallsOnItsSeatIsBackedUpElsewhere() throws IOException {
    begin(spec().setReduces(1).setHasFinisher(true).addAllKeyRanges(keys("c", "d")), true);
    log();
    script.collect();
    script.finishAll(Phase.REDUCE);
    script.commitResults();
    String seat = script.only(Phase.FINISH).worker();

    script.pass(Duration.ofMinutes(2));
    assertThat(script.running(Phase.FINISH)).anyMatch(run -> !run.worker().equals(seat));
  }

  @Test
  void aHomeThatHasForgottenMakesTheMapsRunWhileOtherReducesGoOn() throws IOException {
    begin(spec(), true);
    log();
    script.collectAt("a1");
    Script.Run reduce = script.only(Phase.REDUCE);

    PartitionsReady.Builder none =
        PartitionsReady.newBuilder().setJob(Script.JOB).setDigest(DIGEST);
    script.say("b2", WorkerEvent.newBuilder().setReady(none.setForgotten(true)));
    finishMaps(HALF);

    assertThat(script.runs).contains(reduce);
    assertThat(script.outputsOf("b2").getMapDigestsCount()).isEqualTo(2);
    assertThat(script.outputsOf("b2").getDigest()).isEqualTo(DIGEST);
    assertThat(script.proposed.element().getLogGeneration().getGeneration().getMapsCount())
        .isEqualTo(2);
  }

  @Test
  @KnownBug("A follow-up waits for its home while that is in a wave of maintenance")
  void aFollowUpGetsAnotherHomeInPlaceOfOneThatReboots() throws IOException {
    answering = List.of("a1", "b1");
    script.health.setInMaintenance(Set.of("a2", "b2"));
    script.pass(Duration.ofSeconds(1));
    List.of("a2", "b2").forEach(script::kill);
    begin(spec().setReduces(1).addAllKeyRanges(keys("c", "d")), true);
    log();
    script.pass(Duration.ofSeconds(5));

    assertThat(script.setupOf("a1").getHomesList())
        .flatExtracting(PartitionHome::getPartitionsList)
        .contains(1);
  }

  @Test
  void afterADeathTheWorkersAreAskedAgainForMirrorsThatAreNewer() throws IOException {
    begin(spec(), true);
    log();

    script.kill("b2");

    assertThat(script.ordersTo("a1")).filteredOn(SchedulerOrder::hasKept).hasSize(2);
  }

  @Test
  void eachMapHearsOnlyOfWhatMayHaveLeftIt() throws IOException {
    gone.add(new Base.Gone("/in/folder", List.of()));
    gone.add(new Base.Gone("/in/file", List.of(2)));
    begin(spec(), false);

    assertThat(script.running(Phase.MAP))
        .extracting(
            run ->
                run.launch().getCarry().getOutputsList()
                    + " "
                    + run.launch().getCarry().getGoneList())
        .containsExactlyInAnyOrder("[1] [/in/folder]", "[2] [/in/folder, /in/file]");
  }

  @Test
  void aLaterNightRunsOneMapForEachGroupHoweverManyTheFirstAskedFor() throws IOException {
    int groups = 300;
    Generation.Builder generation =
        Generation.newBuilder().setLayout(layout).setPartitionsWanted(4);
    for (int map = 0; map < 3 * groups; map++) {
      generation.addMapsBuilder().setOutput(map).setGroup(1 + map % groups).setInput(HALF);
    }
    long newBytes = 3 * HALF.getBytes() / 50;
    List<NamedFile> added =
        IntStream.rangeClosed(1, groups)
            .mapToObj(group -> Inputs.file("/in/new" + group, Inputs.extent(group, 1, 0, newBytes)))
            .toList();
    JobRecord.Builder later = Inputs.job(Script.JOB, spec().setMaps(3 * groups)).toBuilder();
    later
        .getKeptInputBuilder()
        .setFiles(groups * (3 * HALF.getFiles() + 1))
        .setBytes(groups * (3 * HALF.getBytes() + newBytes));
    Base base = new Base(generation.build(), null, gone, added::forEach);

    try (Plan plan =
        ChangePlanner.plan(new Planner(scratch, 1 << 20), later.build(), base, _ -> {})) {
      assertThat(plan.maps()).hasSize(groups);
      for (PlannedTask map : plan.maps()) {
        assertThat(map.carry().orElseThrow().getOutputsList())
            .hasSize(3)
            .allMatch(output -> 1 + output % groups == map.group());
        assertThat(map.splits())
            .extracting(InputSplit::getFile)
            .containsExactly(added.get(map.group() - 1));
      }
    }
  }

  @Test
  void mapsThatDoNotAddUpToTheInputEndTheBase() throws IOException {
    begin(spec(), false);

    finishMaps(HALF.toBuilder().setFiles(999).build());

    assertThat(script.proposed)
        .singleElement()
        .matches(command -> command.getLogGeneration().getAbandonBase());
    assertThat(script.runs).isEmpty();
  }

  @Test
  void aLostInventoryEndsTheBaseAndTheJobIsPlannedAgain() throws IOException {
    begin(spec(), false);
    loseTheRunningMapsInventories();
    JobRecord.Builder abandoned = job.toBuilder();
    abandoned.getKeptInputBuilder().setAbandoned(true);

    script.reply(Reply.newBuilder().setJob(abandoned));

    assertThat(script.runs).isEmpty();
    assertThat(requireNonNull(script.core.report(Script.JOB)).getWaitingList())
        .containsExactly("Planning");
  }

  @ParameterizedTest
  @CsvSource({"1000, false", "3000, true"})
  void aPartitionThatTakesLongerToReadThanAllInputToMapEndsTheBase(long bytes, boolean ends)
      throws IOException {
    layout = LAYOUT.toBuilder().addAllKeys(keys("h", "j")).build();
    List<String> all = List.of("a1", "a2", "b1", "b2", "c1", "c2");
    all.stream().skip(WORKERS.size()).forEach(name -> script.attach(Script.hello(name)));
    answering = List.of();
    submitAndCheck(spec(), false);

    for (String worker : all) {
      KeptAnswer.Builder answer = KeptAnswer.newBuilder().setJob(Script.JOB);
      answer
          .addShufflesBuilder()
          .setLayout(layout)
          .putBytesByPartition(all.indexOf(worker), worker.equals("a1") ? bytes : 100)
          .putInputBytesByGroup(1, 2000);
      script.say(worker, WorkerEvent.newBuilder().setKept(answer));
    }

    assertThat(script.proposed.element().getLogGeneration().getAbandonBase()).isEqualTo(ends);
  }

  @Test
  @KnownBug("An inventory that is lost with its mirror costs a plan of the whole input")
  void oneLostInventoryLeavesTheRestOfTheBase() throws IOException {
    begin(spec(), false);
    script.finish(script.running(Phase.MAP).getFirst());
    loseTheRunningMapsInventories();

    assertThat(script.proposed).noneMatch(each -> each.getLogGeneration().getAbandonBase());
  }

  private void loseTheRunningMapsInventories() {
    for (int tick = 0; tick < 30 && script.proposed.isEmpty(); tick++) {
      script
          .running(Phase.MAP)
          .forEach(map -> script.fail(map, AttemptFailure.Blame.INVENTORY, "gone"));
      script.pass(Event.Tick.INTERVAL);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aJobLogsASummaryUnlessItsGathererHasOpenedFiles(boolean opened) throws IOException {
    begin(spec(), false);
    finishMaps(HALF);
    log();
    script.collect();
    Script.Run gatherer = script.only(Phase.GATHER);

    script.finish(gatherer, Script.resultOf(gatherer).setOpenedFiles(opened));
    script.reply(Reply.newBuilder());

    assertThat(script.proposed.element().getLogGeneration())
        .matches(LogGeneration::hasGeneration)
        .returns(!opened, LogGeneration::hasSummary);
  }

  private static JobSpec.Builder spec() {
    return Inputs.spec()
        .setMaps(2)
        .setReduces(4)
        .setRangePartitioned(true)
        .setKeptForm("form")
        .setHasGatherer(true);
  }

  /** Up to the logging of its partitions. */
  private void begin(JobSpec.Builder spec, boolean unchanged) throws IOException {
    submitAndCheck(spec, unchanged);
    log();
  }

  private JobSpec.Builder followUp() {
    return spec().setReduces(1).addAllKeyRanges(keys("c", "d"));
  }

  private void submitFirstFollowUp() throws IOException {
    id = 9;
    submitAndCheck(followUp(), true);
    script.pass(Event.Tick.INTERVAL);
    script.on(new Event.JobChanged(job.toBuilder().setState(JobState.CANCELLED).build()));
    script.proposed.clear();
    id = Script.JOB;
  }

  private void beginSecondFollowUp() throws IOException {
    submitFirstFollowUp();
    answering = List.of("a2");
    begin(followUp(), true);
  }

  private void fallBack() throws IOException {
    submitAndCheck(followUp(), true);
    while (!script.proposed.isEmpty()) {
      job =
          job.toBuilder()
              .setBoundaries(script.proposed.remove().getSetBoundaries().getBoundaries())
              .build();
      script.on(new Event.Replied(id, Reply.newBuilder().setJob(job).build()));
    }
    PartitionsReady.Builder none = PartitionsReady.newBuilder().setJob(id).setDigest(DIGEST);
    script.say("a2", WorkerEvent.newBuilder().setReady(none.setForgotten(true)));
    WORKERS.forEach(worker -> answer(worker, WORKERS.indexOf(worker)));
    script.pass(Event.Tick.INTERVAL);
  }

  private List<String> asked() {
    return WORKERS.stream()
        .filter(
            worker ->
                script.ordersTo(worker).stream().anyMatch(order -> order.getKept().getJob() == id))
        .toList();
  }

  private void submitAndCheck(JobSpec.Builder spec, boolean unchanged) throws IOException {
    submit(spec, unchanged);
    answering.forEach(worker -> answer(worker, WORKERS.indexOf(worker)));
    checker = script.only(Phase.SAMPLE).worker();
    script.finish(script.only(Phase.SAMPLE));
  }

  private void submit(JobSpec.Builder spec, boolean unchanged) throws IOException {
    script.groups.put(2, List.of("a2", "b1", "b2"));
    KeptInput.Builder input =
        KeptInput.newBuilder().setFiles(2 * HALF.getFiles()).setBytes(2 * HALF.getBytes());
    job = Inputs.job(id, spec).toBuilder().setKeptInput(input).addAllStaged(staged).build();
    GenerationSummary.Builder summary =
        GenerationSummary.newBuilder()
            .setDigest(DIGEST)
            .addCounters(counter())
            .addAllSampledKeys(keys("a", "b", "c", "d", "f"))
            .addAllKeyWeights(List.of(2L, 1L, 1L, 2L, 2L))
            .setKeyShare(plan(null).keyShare());
    TaskResult.Builder gathered = TaskResult.newBuilder().setDigest(DIGEST).setKept(true);
    gathered.getAttemptBuilder().setPhase(Phase.GATHER);
    script.on(new Event.JobChanged(job));
    script.on(
        new Event.Planned(
            id,
            plan(unchanged ? summary.build() : null),
            unchanged ? List.of(gathered.build()) : List.of()));
  }

  private void answer(String worker, int partition) {
    KeptAnswer.Builder answer = KeptAnswer.newBuilder().setJob(id);
    answer
        .addShufflesBuilder()
        .setLayout(LAYOUT)
        .putOutputsByPartition(partition, 2)
        .putInputBytesByGroup(1, 1);
    script.say(worker, WorkerEvent.newBuilder().setKept(answer));
  }

  private Plan plan(@Nullable GenerationSummary summary) throws IOException {
    Generation.Builder generation =
        Generation.newBuilder().setLayout(layout).setPartitionsWanted(4);
    for (int group = 1; group <= 2; group++) {
      generation.addMapsBuilder().setOutput(group).setGroup(group).setInput(HALF);
    }
    return ChangePlanner.plan(
        new Planner(scratch, 1 << 20),
        job,
        new Base(generation.build(), summary, gone, _ -> {}),
        _ -> {
          throw new AssertionError("The whole input was walked");
        });
  }

  private void finishMaps(MapInput input) {
    while (!script.running(Phase.MAP).isEmpty()) {
      Script.Run map = script.running(Phase.MAP).getFirst();
      script.finish(
          map,
          Script.resultOf(map).setInput(input).setDigest(map.id().getTask() == 0 ? 7 : DIGEST - 7));
    }
  }

  private void log() {
    job =
        job.toBuilder()
            .setBoundaries(script.proposed.element().getSetBoundaries().getBoundaries())
            .build();
    script.reply(Reply.newBuilder().setJob(job));
  }

  private static Counter counter() {
    return Counter.newBuilder().setName("records").setValue(5).build();
  }

  private static List<ByteString> keys(String... keys) {
    return Stream.of(keys).map(ByteString::copyFromUtf8).toList();
  }
}
