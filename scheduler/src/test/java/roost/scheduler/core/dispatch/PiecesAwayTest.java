package roost.scheduler.core.dispatch;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;
import static roost.scheduler.Inputs.spec;
import static roost.wire.proto.Phase.MAP;
import static roost.wire.proto.Phase.REDUCE;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import roost.scheduler.core.Script;
import roost.scheduler.core.Script.Run;
import roost.wire.proto.AttemptProgress;
import roost.wire.proto.Boundaries;
import roost.wire.proto.JobRecord;
import roost.wire.proto.Phase;
import roost.wire.proto.Reply;
import roost.wire.proto.WorkerEvent;

/** One home has all pieces, and every worker has a rack of its own. */
class PiecesAwayTest {
  private static final long PIECE_BYTES = 4 << 20;
  private static final List<String> WORKERS = List.of("a1", "b1", "c1", "d1", "e1");

  private final Script script = new Script(WORKERS.toArray(String[]::new));

  @Test
  void piecesCrossRacksOneAtATime() {
    begin(20, Duration.ofSeconds(10));

    script.pass(Duration.ofSeconds(1));
    assertThat(script.running(REDUCE)).hasSize(2);
    script.pass(Duration.ofSeconds(2));
    assertThat(script.running(REDUCE)).hasSize(3);
    script.pass(Duration.ofSeconds(4));
    assertThat(script.running(REDUCE)).hasSize(5);
  }

  @Test
  void shortPiecesStayWhereTheFirstHasPaidForTheStart() {
    begin(8, Duration.ofMillis(200));
    Run first = script.only(REDUCE);

    script.pass(Duration.ofSeconds(20));
    assertThat(script.running(REDUCE)).containsExactly(first);
    script.finish(first);
    script.pass(Duration.ofMillis(500));
    assertThat(script.only(REDUCE).worker()).isEqualTo(first.worker());
  }

  @Test
  void aPieceIsDividedForItsWorkAndNotForItsSetUp() {
    begin(2, Duration.ofMillis(200));
    Run first = script.only(REDUCE);
    AttemptProgress.Builder progress =
        AttemptProgress.newBuilder().setAttempt(first.id()).setInputWaitMillis(0);

    for (int second = 0; second < 20; second++) {
      script.say(
          first.worker(),
          WorkerEvent.newBuilder().setProgress(progress.setSetUpMillis(1000L * second)));
      script.pass(Duration.ofSeconds(1));
    }
    assertThat(script.running(Phase.FRAGMENT)).isEmpty();

    script.pass(Duration.ofSeconds(2));
    assertThat(script.only(Phase.FRAGMENT).worker()).isEqualTo(first.worker());
  }

  @Test
  void aPieceThatWaitsItsTurnAtTheCoresIsNotDivided() {
    WORKERS.forEach(name -> script.attach(Script.hello(name).setSlots(8)));
    begin(2, Duration.ofSeconds(20));

    for (int second = 1; second <= 30; second++) {
      reduce(script.running(REDUCE).getFirst(), second / 31f, 2);
      reduce(script.running(REDUCE).getLast(), 0.05f, 2);
      script.pass(Duration.ofSeconds(1));
    }

    assertThat(script.running(Phase.FRAGMENT)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"1, 1", "7.8, 0"})
  void slotsAreIdleOnlyIfTheirCoresAre(float busyCores, int surveys) {
    script.attach(Script.hello("a1").setSlots(8));
    WORKERS.stream().skip(1).forEach(script::kill);
    begin(1, Duration.ofSeconds(1));

    for (int second = 1; second <= 10; second++) {
      reduce(script.only(REDUCE), second / 100f, busyCores);
      script.pass(Duration.ofSeconds(1));
    }

    assertThat(script.running(Phase.FRAGMENT)).hasSize(surveys);
  }

  private void reduce(Run run, float fraction, float busyCores) {
    AttemptProgress.Builder progress =
        AttemptProgress.newBuilder()
            .setAttempt(run.id())
            .setInputWaitMillis(0)
            .setFraction(fraction)
            .setBusyCores(busyCores);
    script.say(run.worker(), WorkerEvent.newBuilder().setProgress(progress));
  }

  @Test
  void aPieceThatWaitsForItsRecordsAwayRunsAgainAtItsIdleHome() {
    begin(3, Duration.ofSeconds(10));
    script.pass(Duration.ofSeconds(1));
    Run atHome = script.running(REDUCE).getFirst();
    Run away = script.running(REDUCE).getLast();
    script.finish(atHome);
    script.pass(Duration.ofSeconds(1));
    script.finish(script.running(REDUCE).getLast());

    for (int second = 0; second < 3; second++) {
      AttemptProgress.Builder progress =
          AttemptProgress.newBuilder()
              .setAttempt(away.id())
              .setFraction(second / 40f)
              .setInputWaitMillis(1000L * second);
      script.say(away.worker(), WorkerEvent.newBuilder().setProgress(progress));
      script.pass(Duration.ofSeconds(1));
    }

    assertThat(script.running(REDUCE))
        .extracting(Run::worker)
        .containsExactly(away.worker(), atHome.worker());
  }

  @ParameterizedTest
  @CsvSource({"false, 2", "true, 1"})
  void theLongestPieceGoesFirstUnlessTheJobAsksForTheOrderOfKeys(boolean inKeyOrder, int second) {
    begin(3, Duration.ofMillis(200), inKeyOrder, piece -> (piece + 1) * PIECE_BYTES);
    script.finish(script.only(REDUCE)); // It began before any length was known.

    assertThat(script.only(REDUCE).id().getTask()).isEqualTo(second);
  }

  private void begin(int pieces, Duration each) {
    begin(pieces, each, false, _ -> PIECE_BYTES);
  }

  private void begin(int pieces, Duration each, boolean inKeyOrder, Function<Integer, Long> bytes) {
    JobRecord job =
        script.submit(
            spec()
                .setRangePartitioned(true)
                .setKeptForm("form")
                .setNoReuse(true)
                .setInPieces(true)
                .setReduces(1));
    script.finishSample(List.of());
    Boundaries.Builder cut =
        script.proposed.element().getSetBoundaries().getBoundaries().toBuilder();
    script.reply(Reply.newBuilder().setJob(job.toBuilder().setBoundaries(cut)));
    script.finishAll(MAP);
    cut.clearUncut()
        .addPartEnds(pieces)
        .getPieceCostBuilder()
        .setDivisible(true)
        .setInKeyOrder(inKeyOrder)
        .setNanosPerByte((float) each.toNanos() / PIECE_BYTES);
    IntStream.range(1, pieces)
        .forEach(i -> cut.addKeys(ByteString.copyFrom(new byte[] {(byte) i})));
    script.reply(Reply.newBuilder().setJob(job.toBuilder().setBoundaries(cut)));
    script.collectAt(
        script.setupOf("a1").getHomes(0).getWorker().getName(),
        IntStream.range(0, pieces).boxed().collect(toMap(piece -> piece, bytes)));
  }
}
