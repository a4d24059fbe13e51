package roost.scheduler.core.kept;

import static org.assertj.core.api.Assertions.assertThat;
import static roost.scheduler.Inputs.MIB;
import static roost.scheduler.Inputs.spec;
import static roost.scheduler.core.Script.JOB;
import static roost.scheduler.core.Script.hello;
import static roost.wire.proto.Phase.MAP;
import static roost.wire.proto.Phase.REDUCE;
import static roost.wire.proto.Phase.SAMPLE;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import roost.scheduler.Inputs;
import roost.scheduler.core.Script;
import roost.scheduler.core.Script.Run;
import roost.scheduler.core.events.Event;
import roost.scheduler.space.Outlook;
import roost.testing.KnownBug;
import roost.wire.Layout;
import roost.wire.proto.AttemptFailure;
import roost.wire.proto.AttemptProgress;
import roost.wire.proto.Boundaries;
import roost.wire.proto.JobRecord;
import roost.wire.proto.JobSpec;
import roost.wire.proto.KeptAnswer;
import roost.wire.proto.KeptHolding;
import roost.wire.proto.KeptLayout;
import roost.wire.proto.PartitionHome;
import roost.wire.proto.Reply;
import roost.wire.proto.SchedulerOrder;
import roost.wire.proto.SpaceStatement;
import roost.wire.proto.SpaceUse;
import roost.wire.proto.TaskResult;
import roost.wire.proto.Usage;
import roost.wire.proto.WorkerEvent;
import roost.wire.proto.WorkerInfo;

/** The input is 1 GiB in group 1, and tonight's four parts start at "c", "e" and "g". */
class KeptShuffleTest {
  private static final int PROBES = 1024;
  private static final long GIB = 1024 * MIB;
  private static final List<String> WORKERS = List.of("a1", "a2", "b1", "b2");

  private final Script script = new Script(WORKERS.toArray(String[]::new));
  private final Map<String, KeptAnswer.Builder> answers = new HashMap<>();
  private final Map<Long, Integer> probesFound = new HashMap<>();
  private JobRecord job;

  @Test
  void withNothingKeptAJobBeginsAShuffleWithItsOwnKeys() {
    Boundaries logged = begin(4);

    assertThat(logged.getKept().getId()).isNotZero();
    assertThat(logged.getKept().getKeysList()).isEqualTo(keys("c", "e", "g"));
    assertThat(script.running(MAP)).hasSize(3).allMatch(run -> sourcesOf(run).isEmpty());
  }

  @Test
  void onlyAnAcceptedAttemptsOutputIsKeptAndANewSessionHearsOfItAgain() {
    begin(4);
    Run failed = script.running(MAP).getFirst();
    Run accepted = script.running(MAP).getLast();
    script.fail(failed, AttemptFailure.Blame.TASK, "It failed in close()");
    script.finish(accepted);
    TaskResult.Builder held = Script.resultOf(accepted);
    assertThat(keptOutputs()).containsExactly(held.getOutput());

    script.attach(Script.hello(accepted.worker()).addJobs(JOB).addHeldMaps(held));
    assertThat(keptOutputs()).containsExactly(held.getOutput(), held.getOutput());
  }

  private List<Long> keptOutputs() {
    return WORKERS.stream()
        .flatMap(worker -> script.ordersTo(worker).stream())
        .flatMap(order -> order.getKeep().getOutputsList().stream())
        .toList();
  }

  @Test
  void aJobWithOneReduceLogsOneToo() {
    assertThat(begin(1).getKept().getId()).isNotZero();
  }

  @Test
  void aJobThatMayNotReuseAsksNothingAndKeepsNothing() {
    script.submit(kept(4).setNoReuse(true));
    finishSample();

    assertThat(script.ordersTo("a1")).noneMatch(SchedulerOrder::hasKept);
    assertThat(script.proposed.remove().getSetBoundaries().getBoundaries().getKept().getId())
        .isZero();
  }

  @Test
  void theShuffleThatCoversMostIsChosenAndThePartsStayTheJobsOwn() {
    source("a1", layout(1, "b", "d", "f"), GIB / 4);
    source("a1", layout(2, "b", "d", "f"), GIB / 4);
    source("b1", layout(2, "b", "d", "f"), GIB / 4);

    Boundaries logged = begin(4);

    assertThat(logged.getKept()).isEqualTo(layout(2, "b", "d", "f"));
    assertThat(script.running(MAP)).allMatch(run -> sourcesOf(run).equals(List.of("a1", "b1")));
    assertThat(finishMaps().getKeysList()).isEqualTo(keys("c", "e", "g"));
  }

  @Test
  void aMapGetsABackupOnANightWhenNoneHasReadItsInput() {
    source("a1", layout(1, "b", "d", "f"), GIB);
    begin(4);
    script.pass(Duration.ofSeconds(1));
    script.running(MAP).subList(0, 2).forEach(script::finish);

    script.pass(Duration.ofSeconds(91));

    assertThat(script.running(MAP)).hasSize(2);
  }

  @Test
  void aLargerShuffleOfOtherFilesInTheSameGroupsIsNotChosen() {
    holding("a1", layout(1, "b", "d", "f")).putInputBytesByGroup(1, 2 * GIB);
    source("a1", layout(2, "b", "d", "f"), GIB / 2);

    assertThat(begin(4).getKept().getId()).isEqualTo(2);
    assertThat(script.lastOrder("a1", SchedulerOrder.KindCase.KEPT).getKept().getProbesList())
        .hasSize(PROBES);
  }

  @ParameterizedTest
  @ValueSource(ints = {7, 8})
  void noPartitionLeavesItsHomeWhileASourceIsGone(int held) {
    KeptLayout layout = layout(1, "b", "c", "d", "e", "f", "g", "h");
    source("a1", layout, GIB / 2);
    if (held == 8) {
      holding("a1", layout).setMirroredProbes(probes(PROBES / 2, PROBES));
    }
    for (int partition = 0; partition < held; partition++) {
      holding(partition < 4 ? "a1" : "a2", layout).putOutputsByPartition(partition, 9);
    }

    begin(4);

    assertThat(script.setupOf("a1").getHomesList())
        .filteredOn(home -> home.getWorker().getName().startsWith("a"))
        .extracting(PartitionHome::getPartitionsCount)
        .containsExactly(4, held - 4);
  }

  @Test
  void aLaterNightsMapsWaitForTheCheckButNotForMostOfTheSample() {
    KeptLayout layout = layout(1, "b", "d", "f");
    source("a1", layout, GIB / 100 * 98);
    Run check = glanceAtTheSample();
    assertThat(script.runs).containsExactly(check);
    assertThat(script.proposed).isEmpty();

    script.finish(check);
    assertThat(log().getKept()).isEqualTo(layout);
    script.finishAll(MAP);
    assertThat(script.runs).isEmpty();

    assertThat(log().getUncut()).isFalse();
    assertThat(script.running(REDUCE)).isNotEmpty();
  }

  @Test
  void aFollowUpOnInputThatIsKeptSamplesNothing() {
    KeptLayout layout = layout(1, "b", "d", "f");
    source("a1", layout, GIB);
    for (int partition = 0; partition < 4; partition++) {
      holding(WORKERS.get(partition), layout).putOutputsByPartition(partition, 9);
    }
    job = script.submit(kept(4).addAllKeyRanges(keys("c", "d", "x", "y")));
    Run check = script.only(SAMPLE);
    WORKERS.forEach(this::answer);
    assertThat(script.runs).containsExactly(check);
    script.finish(check);

    assertThat(log().getKept()).isEqualTo(layout);
    assertThat(script.running(MAP)).isNotEmpty();
  }

  @Test
  void aFollowUpThatMapsNewFilesGivesAllTheirRecordsAHome() {
    KeptLayout layout = layout(1, "b", "d", "f");
    source("a1", layout, GIB / 6 * 5);
    IntStream.range(0, 4).forEach(i -> holding(WORKERS.get(i), layout).putOutputsByPartition(i, 9));
    job = script.submit(kept(4).addAllKeyRanges(keys("c", "d")));
    WORKERS.forEach(this::answer);
    finishSample();

    assertThat(log().getKept()).isEqualTo(layout);
    finishMaps();

    assertThat(script.setupOf("a1").getHomesList())
        .flatExtracting(PartitionHome::getPartitionsList)
        .contains(0, 1, 2, 3);
  }

  @Test
  void aJobWithKeyRangesThatBeginsAShuffleCollectsAllOfIt() {
    job = script.submit(kept(4).addAllKeyRanges(keys("c", "d")));
    WORKERS.forEach(this::answer);
    finishSample();
    log();

    assertThat(script.setupOf("a1").getHomesList()).hasSize(4);
  }

  @Test
  void aShuffleWithHalfOfTheInputIsJudgedByTheWholeSample() {
    source("a1", layout(1, "b", "d", "f"), GIB / 2);
    script.finish(glanceAtTheSample());

    assertThat(script.proposed).isEmpty();
    assertThat(script.running(SAMPLE)).isNotEmpty();
  }

  /** Finishes twelve of fifty sample tasks, and returns the first, which still runs. */
  private Run glanceAtTheSample() {
    job = script.submit(kept(40));
    WORKERS.forEach(this::answer);
    Run check =
        script.running(SAMPLE).stream()
            .filter(run -> run.id().getTask() == 0)
            .findAny()
            .orElseThrow();
    for (int i = 0; i < 12; i++) {
      assertThat(script.proposed).isEmpty();
      script.finish(
          script.running(SAMPLE).stream()
              .filter(run -> !run.equals(check))
              .findFirst()
              .orElseThrow());
    }
    return check;
  }

  @Test
  void oneThatCoversOverTenTimesTheInputIsLeftAlone() {
    source("a1", layout(1, "b", "d", "f"), 11 * GIB);

    assertThat(begin(4).getKept().getId()).isNotEqualTo(1);
  }

  @Test
  void soIsOneWithTooFewPartitions() {
    source("a1", layout(1), GIB);

    assertThat(begin(4).getKept().getId()).isNotEqualTo(1);
  }

  @Test
  void soIsOneWhereThePartsCrowdIntoAPartition() {
    List<ByteString> parts =
        IntStream.range(10, 30).mapToObj(i -> ByteString.copyFromUtf8("m" + i)).toList();

    KeptLayout wide = layout(1, "b", "d", "f", "h", "j", "l", "n", "p", "r", "t", "v");
    KeptLayout close = layout(2, "m12", "m15", "m18", "m21", "m24", "m27");
    var candidates =
        List.of(new KeptChoice.Candidate(wide, 9, 9), new KeptChoice.Candidate(close, 5, 5));

    assertThat(new KeptChoice(candidates, 10, 12, 3).choose(parts, 1)).isEqualTo(close);
  }

  @Test
  void aNewShuffleGivesEachWorkerAsManyPartitions() {
    KeptChoice choice = new KeptChoice(List.of(), 0, 600, 1);
    assertThat(IntStream.of(1, 700, 1200, 2000).map(choice::evenlyShared))
        .containsExactly(1, 700, 1200, 2400);
  }

  /** Half of the output lies in one partition, as after an unlucky first sample. */
  @ParameterizedTest
  @CsvSource({"0.05, true", "1, false"})
  void aCrowdedShuffleIsTakenIfThatIsQuickerThanMappingAgain(float outputPerByte, boolean taken) {
    List<String> more = IntStream.rangeClosed(1, 8).mapToObj(i -> "c" + i).toList();
    more.forEach(name -> script.attach(hello(name)));
    KeptLayout layout = layout(1, "b", "c", "d", "e", "f", "g", "h");
    source("a1", layout, GIB / 100 * 98);
    job = script.submit(kept(12));
    Stream.concat(WORKERS.stream(), more.stream()).forEach(this::answer);

    List<ByteString> keys = keys("a b c d e f m1 m2 m3 m4 m5 m6".split(" "));
    while (!script.running(SAMPLE).isEmpty()) {
      Run run = script.running(SAMPLE).getFirst();
      TaskResult.Builder found = Script.resultOf(run).addAllSampledKeys(keys);
      script.finish(run, found.addKeysPerSplit(keys.size()).addOutputPerByte(outputPerByte));
    }

    assertThat(log().getKept().equals(layout)).isEqualTo(taken);
  }

  @Test
  void partitionsGoToTheirHoldersAndAReduceToTheHomeOfMostOfItsRange() {
    KeptLayout layout = layout(1, "bz", "ea", "fz");
    source("a1", layout, GIB);
    for (int partition = 0; partition < 4; partition++) {
      holding(WORKERS.get(3 - partition), layout).putOutputsByPartition(partition, 9);
    }
    holding("a1", layout).putOutputsByPartition(0, 8);

    begin(4);
    finishMaps();
    for (int partition = 3; partition >= 0; partition--) {
      script.collectAt(
          WORKERS.get(3 - partition),
          Map.of(partition, 9L, (partition + 3) % 4, 1L, (partition + 1) % 4, 1L));
    }

    assertThat(script.running(REDUCE))
        .hasSize(4)
        .allMatch(run -> run.worker().equals(WORKERS.get(3 - run.id().getTask())));
  }

  @Test
  void ofEvenPartsOneThatStraddlesTwoRacksStartsFirst() {
    KeptLayout layout = layout(1, "f");
    source("a1", layout, GIB);
    holding("a1", layout).putOutputsByPartition(0, 9);
    holding("b1", layout).putOutputsByPartition(1, 9);
    begin(4);
    finishMaps();

    script.collectAt("b1", Map.of(2, 30 * MIB, 3, 100 * MIB));
    script.collectAt("a1", Map.of(0, 105 * MIB, 1, 105 * MIB, 2, 70 * MIB));

    assertThat(script.running(REDUCE)).extracting(run -> run.id().getTask()).containsExactly(3, 2);
  }

  @Test
  void aReduceWaitsForEveryPartitionThatItOverlaps() {
    KeptLayout layout = layout(1, "b", "d", "f");
    source("a1", layout, GIB);
    for (int partition = 0; partition < 4; partition++) {
      holding(WORKERS.get(partition), layout).putOutputsByPartition(partition, 9);
    }
    begin(4);
    finishMaps();
    script.collectAt("a1");
    assertThat(script.runs).isEmpty();
    script.collectAt("a2");
    assertThat(script.only(REDUCE).id().getTask()).isZero();
  }

  @Test
  void workersThatHaveJoinedGetOnlyAFewPartitionsANight() {
    KeptLayout layout = layout(1, "b", "c", "d", "e", "f", "g", "h");
    source("a1", layout, GIB);
    for (int partition = 0; partition < 8; partition++) {
      holding(partition < 4 ? "a1" : "a2", layout).putOutputsByPartition(partition, 9);
    }

    begin(4);

    assertThat(script.setupOf("a1").getHomesList())
        .extracting(PartitionHome::getPartitionsCount)
        .containsExactlyInAnyOrder(4, 3, 1);
  }

  @ParameterizedTest
  @CsvSource({"1, 39", "2, 40"})
  void oneEmptyWorkerAmongFortyIsNotWorthARefillButTwoAre(int empty, int homes) {
    List<String> all = new ArrayList<>(WORKERS);
    IntStream.range(0, 36).forEach(i -> all.add("c" + i));
    all.stream().skip(WORKERS.size()).forEach(name -> script.attach(hello(name)));
    KeptLayout layout =
        layout(1, IntStream.range(101, 260).mapToObj(Integer::toString).toArray(String[]::new));
    source("a1", layout, GIB);
    for (int partition = 0; partition < 160; partition++) {
      holding(all.get(partition % (all.size() - empty)), layout)
          .putOutputsByPartition(partition, 9);
    }
    job = script.submit(kept(4));
    all.forEach(this::answer);
    finishSample();

    assertThat(log().getKept()).isEqualTo(layout);
    assertThat(script.setupOf("a1").getHomesList()).hasSize(homes);
  }

  @Test
  @KnownBug("A kept partition that grows crowded is not split")
  void severalHomesShareTheKeysOfACrowdedPartition() {
    KeptLayout layout = layout(1, "x", "y", "z");
    source("a1", layout, GIB);
    IntStream.range(0, 4).forEach(i -> holding(WORKERS.get(i), layout).putOutputsByPartition(i, 9));
    begin(4);
    Layout cut = new Layout(job.toBuilder().setBoundaries(finishMaps()).build(), 4);

    assertThat(cut.partitionsOf(0)).doesNotContainAnyElementsOf(cut.partitionsOf(2));
  }

  @Test
  void aWorkerThatDoesNotAnswerIsWaitedForUntilItIsGivenUpOrForHalfAMinute() {
    script.submit(kept(4));
    finishSample();
    List.of("a1", "a2", "b1").forEach(this::answer);
    script.pass(Duration.ofSeconds(29));
    assertThat(script.proposed).isEmpty();
    script.pass(Duration.ofSeconds(1));
    assertThat(script.proposed).hasSize(1);

    Script other = new Script("a1", "a2", "b1");
    other.submit(kept(1));
    other.finishAll(SAMPLE);
    List.copyOf(WORKERS.subList(0, 3)).forEach(other::silence);
    other.pass(Duration.ofSeconds(3));
    assertThat(other.proposed).hasSize(1);
  }

  @Test
  void aSourceThatAttachesLaterIsListedAndUsed() {
    KeptLayout layout = layout(1, "b", "d", "f");
    source("a1", layout, GIB / 2);
    source("c1", layout, GIB / 2);
    begin(4);

    script.attach(hello("c1"));
    assertThat(script.ordersTo("c1")).anyMatch(SchedulerOrder::hasKept);
    answer("c1");
    script.fail(script.runs.getFirst(), AttemptFailure.Blame.CLUSTER, "again");
    script.finish(script.runs.getFirst());

    assertThat(sourcesOf(script.runs.getLast())).containsExactly("a1", "c1");
    assertThat(script.setupOf("b2").getMappersList()).contains(Script.info("c1"));
  }

  @Test
  void aMapWhoseKeptSourceFailsRunsAgainWithoutAnyThatCouldFailToo() {
    source("a1", layout(1, "b", "d", "f"), GIB / 2);
    source("b2", layout(1, "b", "d", "f"), GIB / 2);
    begin(4);
    script.running(MAP).forEach(script::finish);

    script.reportMissing("a2", "b2", 1, false);

    assertThat(script.only(MAP).id().getTask()).isEqualTo(1);
    assertThat(sourcesOf(script.only(MAP))).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aMirrorThatLacksASliceIsTakenForDamageUnlessAWorkerHasDied(boolean death) {
    source("a1", layout(1, "b", "d", "f"), GIB / 2);
    source("b2", layout(1, "b", "d", "f"), GIB / 2);
    if (death) {
      script.attach(hello("c1"));
      script.silence("c1");
      script.pass(Duration.ofSeconds(4));
    }
    begin(4);
    script.running(MAP).forEach(script::finish);

    script.say(
        "a2",
        WorkerEvent.newBuilder()
            .setOutputsMissing(script.missing("a2", "b2", 1).setOnlyMirrors(true)));

    assertThat(sourcesOf(script.only(MAP))).hasSize(death ? 2 : 0);
    assertThat(script.only(MAP).launch().getNoMirrors()).isEqualTo(death);
  }

  @Test
  void aNewSchedulerAsksAgainBeforeItStartsAMap() {
    KeptLayout layout = layout(1, "b", "d", "f");
    source("b2", layout, GIB);
    Boundaries logged = Boundaries.newBuilder().setKept(layout).build();
    script.resume(Inputs.job(JOB, kept(4)).toBuilder().setBoundaries(logged).build());
    assertThat(script.runs).isEmpty();

    WORKERS.forEach(this::answer);

    assertThat(script.running(MAP)).hasSize(3).allMatch(run -> sourcesOf(run).contains("b2"));
  }

  @ParameterizedTest
  @CsvSource({"0, 2", "0.02, 2", "1, 1"})
  void aSlowMapIsHeldAgainstWhatItHasToRead(float readShare, int attempts) {
    source("a1", layout(1, "b", "d", "f"), GIB);
    begin(4);
    script.pass(Duration.ofSeconds(2));
    Usage.Builder usage = Usage.newBuilder().setReusedInput(98 * MIB);
    usage.getInputBuilder().setLocal(2 * MIB);
    script.usage = usage.build();
    script.running(MAP).stream().skip(1).forEach(script::finish);

    Run slow = script.only(MAP);
    var progress = AttemptProgress.newBuilder().setAttempt(slow.id()).setReadShare(readShare);
    script.say(slow.worker(), WorkerEvent.newBuilder().setProgress(progress));
    script.pass(Duration.ofSeconds(2));
    assertThat(script.runs).hasSize(1);
    script.pass(Duration.ofSeconds(8));
    assertThat(script.runs).hasSize(attempts);
  }

  @Test
  void aLaterNightsHomesDropWhatRefusedMapsSentThem() {
    source("a1", layout(1, "b", "d", "f"), GIB);
    begin(4);
    script.usage = Usage.newBuilder().setShuffleBytes(GIB / 8).build();
    script.on(new Event.Measured(Outlook.unknown(Outlook.Trash.GIVING)));

    for (long held : List.of(0L, GIB / 2)) {
      script.ordersTo("a1").clear();
      SpaceStatement.Builder ledger = SpaceStatement.newBuilder().setRoomBytes(GIB / 8);
      ledger.putJobs(JOB, SpaceUse.newBuilder().setShuffleBytes(held).build());
      WORKERS.forEach(worker -> script.say(worker, WorkerEvent.newBuilder().setSpace(ledger)));
      for (int second = 0; second < 10; second++) {
        script.running(MAP).forEach(run -> script.outgrow(run, GIB / 8));
        script.pass(Duration.ofSeconds(1));
      }
      assertThat(script.ordersTo("a1"))
          .as("once for its progress, and once for more room")
          .filteredOn(order -> order.getHomesChanged().getGoneCount() > 0)
          .hasSize(1);
    }
  }

  @Test
  void aMapThatDecodesIsNoStragglerBesideThoseThatAdopt() {
    source("a1", layout(1, "b", "d", "f"), GIB);
    begin(4);
    script.pass(Duration.ofMillis(100));
    script.usage = Usage.newBuilder().setReusedInput(GIB / 3).build();
    script.running(MAP).stream().skip(1).forEach(script::finish);

    script.pass(Duration.ofSeconds(60));

    assertThat(script.runs).hasSize(1);
  }

  private static JobSpec.Builder kept(int reduces) {
    return spec().setMaps(3).setReduces(reduces).setRangePartitioned(true).setKeptForm("form");
  }

  /** Runs a job up to its maps, and returns the boundaries that it logged. */
  private Boundaries begin(int reduces) {
    job = script.submit(kept(reduces));
    WORKERS.forEach(this::answer);
    finishSample();
    return log();
  }

  /** Returns the parts. */
  private Boundaries finishMaps() {
    for (Run map : script.running(MAP)) {
      script.finish(
          map,
          script
              .resultOf(map)
              .addAllSampledKeys(keys("a", "c", "e", "g"))
              .addAllKeyWeights(List.of(1L, 1L, 1L, 1L)));
    }
    return log();
  }

  private Boundaries log() {
    Boundaries logged = script.proposed.element().getSetBoundaries().getBoundaries();
    script.reply(Reply.newBuilder().setJob(job.toBuilder().setBoundaries(logged)));
    return logged;
  }

  private void finishSample() {
    script.finishSample(keys("a", "c", "e", "g"));
  }

  private void answer(String worker) {
    KeptAnswer.Builder answer = answers.getOrDefault(worker, KeptAnswer.newBuilder());
    script.say(worker, WorkerEvent.newBuilder().setKept(answer.setJob(JOB)));
  }

  private void source(String worker, KeptLayout layout, long bytes) {
    int before = probesFound.getOrDefault(layout.getId(), 0);
    int after = (int) Math.min(PROBES, before + bytes * PROBES / GIB);
    probesFound.put(layout.getId(), after);
    holding(worker, layout).putInputBytesByGroup(1, bytes).setProbes(probes(before, after));
  }

  private static ByteString probes(int from, int to) {
    BitSet found = new BitSet();
    found.set(from, to);
    return ByteString.copyFrom(found.toByteArray());
  }

  private KeptHolding.Builder holding(String worker, KeptLayout layout) {
    KeptAnswer.Builder answer = answers.computeIfAbsent(worker, _ -> KeptAnswer.newBuilder());
    return answer.getShufflesBuilderList().stream()
        .filter(holding -> holding.getLayout().equals(layout))
        .findAny()
        .orElseGet(() -> answer.addShufflesBuilder().setLayout(layout));
  }

  private static KeptLayout layout(long id, String... keys) {
    return KeptLayout.newBuilder().setId(id).addAllKeys(keys(keys)).build();
  }

  private static List<ByteString> keys(String... keys) {
    return Stream.of(keys).map(ByteString::copyFromUtf8).toList();
  }

  private static List<String> sourcesOf(Run run) {
    return run.launch().getKeptSourcesList().stream().map(WorkerInfo::getName).toList();
  }
}
