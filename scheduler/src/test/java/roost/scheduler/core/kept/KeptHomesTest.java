package roost.scheduler.core.kept;

import static org.assertj.core.api.Assertions.assertThat;
import static roost.scheduler.Inputs.MIB;
import static roost.scheduler.core.Script.JOB;
import static roost.scheduler.core.Script.hello;
import static roost.wire.proto.Phase.MAP;
import static roost.wire.proto.Phase.REDUCE;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import roost.scheduler.core.events.Event;
import roost.scheduler.space.Outlook;
import roost.testing.KnownBug;
import roost.wire.Layout;
import roost.wire.proto.KeptLayout;
import roost.wire.proto.PartitionHome;
import roost.wire.proto.SpaceStatement;
import roost.wire.proto.SpaceUse;
import roost.wire.proto.Usage;
import roost.wire.proto.WorkerEvent;

/** Where a kept shuffle's partitions and reduces go. */
class KeptHomesTest extends KeptScenario {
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
}
