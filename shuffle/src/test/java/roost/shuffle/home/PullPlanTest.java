package roost.shuffle.home;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import roost.api.FileId;
import roost.shuffle.records.BitSets;
import roost.shuffle.records.Origin;
import roost.testing.KnownBug;
import roost.wire.MapDigests;
import roost.wire.proto.Bookmark;
import roost.wire.proto.Claim;
import roost.wire.proto.MapOutputs;
import roost.wire.proto.OutputEnd;
import roost.wire.proto.Pulled;
import roost.wire.proto.WantedOutput;
import roost.wire.proto.WorkerInfo;

class PullPlanTest {
  private static final long SECOND = 1_000_000_000;
  private static final long DIGEST = 9;

  private final Map<Long, Bookmark> bookmarks = new HashMap<>();
  private final PullPlan plan =
      new PullPlan(
          output -> bookmarks.getOrDefault(output, Bookmark.getDefaultInstance()), true, 0);

  /** One map, whose output 10 is on worker a. */
  private void name() {
    plan.name(
        MapOutputs.newBuilder()
            .setDigest(DIGEST)
            .addMapDigests(5)
            .addOutputs(10)
            .addSources(0)
            .addWorkers(WorkerInfo.newBuilder().setName("a"))
            .build(),
        0);
  }

  private void deliver(PullPlan.Order order, long output, OutputEnd.Builder end) {
    bookmarks.put(output, Bookmark.newBuilder().setWhole(true).build());
    plan.received(order, Pulled.newBuilder().setOutput(output).setEnd(end).build(), 0);
    plan.ended(order, true, 0, 0);
  }

  @Test
  void sixHundredSourcesGetAFewStreamsAndEachItsTurn() {
    plan.mappers(IntStream.range(0, 600).mapToObj(i -> "w" + i).collect(Collectors.toSet()), 0);
    Deque<PullPlan.Order> open = new ArrayDeque<>();
    Set<String> asked = new HashSet<>();
    for (long now = 1; asked.size() < 600; now++) {
      for (PullPlan.Order order = plan.next(now); order != null; order = plan.next(now)) {
        open.add(order);
        assertThat(asked.size() == 600 || asked.add(order.source())).isTrue();
      }
      assertThat(open).hasSize(PullPlan.LANES);
      plan.ended(open.poll(), true, 1 << 20, now);
    }
  }

  @Test
  void aRefillGoesRoundManySourcesOnMoreAndNarrowerLanes() {
    MapOutputs.Builder outputs = MapOutputs.newBuilder().setDigest(DIGEST);
    for (int map = 0; map < 600; map++) {
      outputs
          .addMapDigests(5)
          .addOutputs(map)
          .addSources(map)
          .addWorkersBuilder()
          .setName("w" + map);
    }
    plan.mappers(
        outputs.getWorkersList().stream().map(WorkerInfo::getName).collect(Collectors.toSet()), 0);
    plan.name(outputs.build(), 0);
    Set<String> asked = new HashSet<>();
    for (long round = 1; round <= 12; round++) {
      long now = round;
      List<PullPlan.Order> open =
          Stream.generate(() -> plan.next(now)).takeWhile(Objects::nonNull).toList();
      assertThat(open).hasSize(48).allMatch(PullPlan.Order::narrow);
      open.forEach(order -> asked.add(order.source()));
      open.forEach(order -> plan.ended(order, true, 1 << 20, now));
    }
    assertThat(asked).hasSize(12 * 48);
  }

  @Test
  void aSourceInAHurryIsAskedSoonerUntilItNoLongerSaysSo() {
    plan.mappers(Set.of("a"), 0);
    List<Long> pauseMillis = new ArrayList<>();
    long now = 0;
    for (boolean hurry : List.of(false, true, false, false, false, false)) {
      PullPlan.Order order = plan.next(now);
      plan.received(order, Pulled.newBuilder().setLast(false).setHurry(hurry).build(), now);
      plan.ended(order, true, 0, now);
      pauseMillis.add(plan.idleNanos(now) * 1000 / SECOND);
      now += plan.idleNanos(now);
    }
    assertThat(pauseMillis).containsExactly(40L, 5L, 10L, 20L, 40L, 40L);
  }

  @Test
  @KnownBug("Among hundreds of sources, a quiet one's small buffer fills before it is asked again")
  void aQuietSourceAmongSixHundredIsAskedAgainWithinASecond() {
    plan.mappers(IntStream.range(0, 600).mapToObj(i -> "w" + i).collect(Collectors.toSet()), 0);
    for (PullPlan.Order order = plan.next(0); order != null; order = plan.next(0)) {
      plan.ended(order, true, 0, 0);
    }
    assertThat(plan.next(SECOND)).isNotNull();
  }

  @Test
  void aSlowSourceIsNeitherAskedTwiceNorReported() {
    plan.mappers(Set.of("a"), 0);
    name();
    PullPlan.Order order = plan.next(0);
    assertThat(plan.next(3600 * SECOND)).isNull();
    assertThat(plan.missing(3600 * SECOND)).isEmpty();
    bookmarks.put(10L, Bookmark.newBuilder().setNextBatch(4).build());
    plan.ended(order, true, 1, 3600 * SECOND);
    assertThat(plan.next(3600 * SECOND).wanted())
        .containsExactly(WantedOutput.newBuilder().setOutput(10).setFromBatch(4).build());
  }

  @Test
  void theLastSourceIsNamedOnceItHasBeenAloneForAWhile() {
    plan.mappers(Set.of("a", "b"), -9 * SECOND);
    name();
    assertThat(plan.lastSources(0)).isEmpty();
    PullPlan.Order order = plan.next(0);
    assertThat(plan.next(0)).isNull();

    assertThat(plan.lastSources(0)).isEmpty();
    assertThat(plan.lastSources(SECOND)).containsExactly("a");
    deliver(order, 10, OutputEnd.newBuilder().setDigest(5));
    assertThat(plan.next(SECOND)).isNull();
    assertThat(plan.lastSources(9 * SECOND)).isEmpty();
  }

  @Test
  void aSilentSourceIsReportedAfterASecondFailureAndHoldsNoLane() {
    plan.mappers(Set.of("a"), 0);
    name();
    plan.ended(plan.next(0), false, 0, 3 * SECOND);
    PullPlan.Order again = plan.next(3 * SECOND);
    assertThat(again.probe()).isTrue();
    assertThat(plan.missing(5 * SECOND)).isEmpty();
    plan.ended(again, false, 0, 6 * SECOND);
    assertThat(plan.next(6 * SECOND)).isNull();
    assertThat(plan.missing(6 * SECOND))
        .singleElement()
        .matches(report -> report.getUnreachable() && report.getOutputs(0) == 10);
  }

  @Test
  void anotherAttemptWillDoOnlyWithTheSameDigest() {
    plan.mappers(Set.of("b"), 0);
    deliver(plan.next(0), 11, OutputEnd.newBuilder().setDigest(6));
    PullPlan.Order later = plan.next(SECOND);
    name();
    assertThat(plan.next(SECOND)).isNull();
    assertThat(plan.selection(DIGEST)).isNull();
    deliver(later, 12, OutputEnd.newBuilder().setDigest(5));
    assertThat(plan.next(SECOND)).isNull();
    assertThat(plan.selection(DIGEST)).accepts(Origin.ofMap(12, 0)).rejects(Origin.ofMap(11, 0));
  }

  @Test
  void anAdoptedOutputIsFetchedAndNeverTakenForTheMapsOwn() {
    plan.mappers(Set.of("a", "b"), 0);
    name();
    deliver(plan.next(0), 10, claiming());
    PullPlan.Order order = plan.next(0);
    assertThat(order.source()).isEqualTo("b");
    deliver(order, 20, OutputEnd.newBuilder().setDigest(5));
    assertThat(plan.next(0)).isNull();
    FileId file = new FileId(1, 1);
    assertThat(plan.selection(DIGEST))
        .accepts(Origin.ofCell(20, 2, file, 0))
        .rejects(Origin.ofCell(20, 3, file, 0), Origin.ofMap(20, 0));
  }

  @Test
  void adoptedCellsThatWerePurgedHereAreMissing() {
    plan.mappers(Set.of("a", "b"), 0);
    name();
    bookmarks.put(
        20L,
        Bookmark.newBuilder()
            .setWhole(true)
            .setPurged(BitSets.bytes(BitSets.ofRanges(List.of(2, 3))))
            .build());
    deliver(plan.next(0), 10, claiming());
    assertThat(plan.next(0)).isNull();
    assertThat(plan.selection(DIGEST)).isNull();
    assertThat(plan.missing(0))
        .singleElement()
        .matches(report -> report.getSource().equals("b") && !report.getUnreachable());
  }

  /** Two maps, with the digests 5 and 6, which ran on a or b. */
  private void outline() {
    plan.mappers(Set.of("a", "b"), 0);
    MapOutputs.Builder outputs = MapOutputs.newBuilder().setDigest(DIGEST);
    outputs.getOutlineBuilder().setMaps(2).setCheck(MapDigests.inOrder(List.of(5L, 6L)));
    plan.name(outputs.build(), 0);
  }

  /** The next source's whole log is one output. */
  private void followLog(long output, int map, long digest) {
    PullPlan.Order order = plan.next(0);
    assertThat(order.wanted()).isEmpty();
    bookmarks.put(output, Bookmark.newBuilder().setWhole(true).build());
    OutputEnd.Builder end = OutputEnd.newBuilder().setMap(map).setDigest(digest);
    plan.received(order, Pulled.newBuilder().setOutput(output).setEnd(end).build(), 0);
    plan.received(order, Pulled.newBuilder().setLast(false).build(), 0);
    plan.ended(order, true, 0, 0);
  }

  @Test
  void theOutlineIsEnoughForAHomeThatFindsEachMapInTheLogs() {
    outline();
    followLog(10, 0, 5);
    assertThat(plan.wantsList()).isFalse();
    followLog(11, 1, 6);

    assertThat(plan.next(0)).isNull();
    assertThat(plan.wantsList()).isFalse();
    assertThat(plan.selection(DIGEST)).accepts(Origin.ofMap(10, 0), Origin.ofMap(11, 1));
  }

  /** The second log has an attempt with other bytes, or the first map again. */
  @ParameterizedTest
  @CsvSource({"1, 7", "0, 5"})
  void anyOtherHomeWantsTheList(int map, long digest) {
    outline();
    followLog(10, 0, 5);
    followLog(11, map, digest);

    assertThat(plan.next(0)).isNull();
    assertThat(plan.wantsList()).isTrue();
    assertThat(plan.selection(DIGEST)).isNull();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soDoesOneWhoseSourceFailsOrIsGivenUp(boolean givenUp) {
    outline();
    PullPlan.Order order = plan.next(0);
    if (givenUp) {
      plan.mappers(Set.of("a"), 0);
    } else {
      plan.ended(order, false, 0, 0);
    }
    assertThat(plan.wantsList()).isTrue();
  }

  @Test
  void aHomeThatWentByTheListAsksANewSchedulerForItAgain() {
    plan.mappers(Set.of("a", "b"), 0);
    name();
    PullPlan.Order order = plan.next(0);
    assertThat(plan.next(0)).isNull();

    MapOutputs.Builder outline = MapOutputs.newBuilder().setDigest(DIGEST);
    outline.getOutlineBuilder().setMaps(1);
    plan.name(outline.build(), 0);
    plan.ended(order, true, 0, 0);

    assertThat(plan.wantsList()).isTrue();
  }

  private static OutputEnd.Builder claiming() {
    return OutputEnd.newBuilder()
        .setDigest(5)
        .addClaims(Claim.newBuilder().setOutput(20).setSource("b").addCells(1).addCells(3));
  }
}
