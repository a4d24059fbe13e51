package roost.scheduler.core.kept;

import static org.assertj.core.api.Assertions.assertThat;
import static roost.scheduler.core.Script.hello;
import static roost.wire.proto.Phase.MAP;
import static roost.wire.proto.Phase.REDUCE;
import static roost.wire.proto.Phase.SAMPLE;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import roost.scheduler.core.Script;
import roost.scheduler.core.Script.Run;
import roost.wire.proto.Boundaries;
import roost.wire.proto.KeptLayout;
import roost.wire.proto.SchedulerOrder;
import roost.wire.proto.TaskResult;

/** Which kept shuffle a job takes, and how much it samples to tell. */
class KeptShuffleTest extends KeptScenario {
  @Test
  void withNothingKeptAJobBeginsAShuffleWithItsOwnKeys() {
    Boundaries logged = begin(4);

    assertThat(logged.getKept().getId()).isNotZero();
    assertThat(logged.getKept().getKeysList()).isEqualTo(keys("c", "e", "g"));
    assertThat(script.running(MAP)).hasSize(3).allMatch(run -> sourcesOf(run).isEmpty());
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
  void onlyOneWorkerSendsALayoutsKeys() {
    KeptLayout layout = keptByAllAndNamedWithoutKeys();
    assertThat(askedForKeys()).containsExactly("a1");
    assertThat(script.proposed).isEmpty();

    answer("a1");

    assertThat(log().getKept()).isEqualTo(layout);
    assertThat(askedForKeys()).containsExactly("a1");
  }

  @Test
  void anotherSendsTheKeysIfTheFirstDies() {
    KeptLayout layout = keptByAllAndNamedWithoutKeys();

    script.silence("a1");
    script.pass(Duration.ofSeconds(5));
    assertThat(askedForKeys()).containsExactly("a1", "a2");
    answer("a2");

    assertThat(log().getKept()).isEqualTo(layout);
  }

  private KeptLayout keptByAllAndNamedWithoutKeys() {
    KeptLayout layout = layout(1, "b", "d", "f");
    WORKERS.forEach(worker -> source(worker, layout, GIB / 5));
    job = script.submit(kept(4));
    WORKERS.forEach(this::answerWithoutKeys);
    finishSample();
    return layout;
  }

  private List<String> askedForKeys() {
    return WORKERS.stream()
        .filter(
            worker ->
                script.ordersTo(worker).stream()
                    .anyMatch(order -> order.hasKept() && !order.getKept().getWithoutKeys()))
        .toList();
  }

  @Test
  void aLargerShuffleOfOtherFilesInTheSameGroupsIsNotChosen() {
    holding("a1", layout(1, "b", "d", "f")).putInputBytesByGroup(1, 2 * GIB);
    source("a1", layout(2, "b", "d", "f"), GIB / 2);

    assertThat(begin(4).getKept().getId()).isEqualTo(2);
    assertThat(script.lastOrder("a1", SchedulerOrder.KindCase.KEPT).getKept().getProbesList())
        .hasSize(PROBES);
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
        List.of(
            new KeptChoice.Candidate(wide, 9, 9, false),
            new KeptChoice.Candidate(close, 5, 5, false));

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
}
