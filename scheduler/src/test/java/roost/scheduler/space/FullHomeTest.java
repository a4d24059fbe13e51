package roost.scheduler.space;

import static org.assertj.core.api.Assertions.assertThat;
import static roost.scheduler.Inputs.spec;
import static roost.scheduler.core.Script.DISK_BYTES;
import static roost.wire.proto.Phase.MAP;
import static roost.wire.proto.Phase.REDUCE;

import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import roost.scheduler.core.Script;
import roost.scheduler.core.Script.Run;
import roost.scheduler.space.Outlook.Trash;
import roost.wire.proto.JobState;
import roost.wire.proto.PartitionSizes;
import roost.wire.proto.SchedulerOrder;
import roost.wire.proto.Usage;

/** What becomes of the partitions of a home that has no room. */
class FullHomeTest extends SpaceScenario {
  private final Map<String, Integer> fits = new TreeMap<>();
  private int partitions = 1;
  private long partitionBytes;

  @Override
  PartitionSizes.Builder sizesOn(String worker) {
    PartitionSizes.Builder sizes =
        PartitionSizes.newBuilder()
            .addAllMappedBytes(
                Collections.nCopies(partitions, worker.equals("a1") ? partitionBytes : 0));
    partitionsOn(worker).stream()
        .limit(fits.getOrDefault(worker, 0))
        .forEach(each -> sizes.putRunBytes(each, partitionBytes));
    return sizes;
  }

  private List<Integer> partitionsOn(String worker) {
    return partitionsOn(worker, partitions);
  }

  @Test
  void aShuffleThatFillsEveryHomeFailsItsJob() {
    script.submit(spec().setMaps(6).setReduces(3));

    eachSecond(15, () -> List.of("a1", "a2", "b1").forEach(this::isFull));

    assertThat(script.proposed.remove().getEndJob().getReport().getError())
        .contains("no room for the job's shuffle");
  }

  @Test
  void oneFullHomeOnlyLosesItsPartitions() {
    script.submit(spec().setMaps(3).setReduces(3));

    eachSecond(15, () -> isFull("a2"));
    script.finishAll(MAP);

    assertThat(script.proposed).isEmpty();
    assertThat(script.running(REDUCE)).extracting(Run::worker).containsOnly("a1", "b1");
  }

  @Test
  void aPartitionThatFitsNowhereIsNotPassedOn() {
    script.submit(spec().setMaps(3).setReduces(1));
    partitionBytes = 2 * DISK_BYTES;
    String first = home();

    eachSecond(20, () -> isFull(home()));

    assertThat(home()).isEqualTo(first);

    assertThat(proposedEnd()).isEqualTo(JobState.FAILED);
  }

  @Test
  void aPartitionThatFillsASecondHomeIsNotPassedOnAgain() {
    script.submit(spec().setMaps(3).setReduces(1));
    Set<String> filled = new HashSet<>();

    eachSecond(
        20,
        () -> {
          filled.add(home());
          // Its size shows only as it grows.
          partitionBytes = filled.size() * DISK_BYTES * 3 / 5;
          isFull(home());
        });

    assertThat(filled).hasSize(2);
    assertThat(proposedEnd()).isEqualTo(JobState.FAILED);
  }

  @Test
  void aPartitionPassesAnyNumberOfHomesThatOthersHaveFilled() {
    script.submit(spec().setMaps(3).setReduces(1));
    Set<String> full = new HashSet<>();

    eachSecond(
        40,
        () -> {
          if (full.size() < 2) {
            full.add(home());
          }
          if (full.contains(home())) {
            isFull(home(), 0);
          }
        });

    assertThat(full).hasSize(2).doesNotContain(home());
    assertThat(script.proposed).isEmpty();
  }

  @Test
  void aPartitionThatOutgrowsTwoNearlyFullHomesGoesToOneWithRoom() {
    partitionBytes = DISK_BYTES / 4;
    script.submit(spec().setMaps(3).setReduces(1));
    Set<String> full = new HashSet<>();

    eachSecond(
        40,
        () -> {
          if (full.size() < 2) {
            full.add(home());
          }
          measure(
              Trash.NOTHING,
              Stream.of("a1", "a2", "b1")
                  .mapToLong(name -> full.contains(name) ? 0 : DISK_BYTES / 2)
                  .toArray());
          if (full.contains(home())) {
            isFull(home(), DISK_BYTES / 10);
          }
        });

    assertThat(full).hasSize(2).doesNotContain(home());
    assertThat(script.proposed).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"6, 6, true", "6, 6, false", "5, 12, true"})
  void aShuffleThatFitsOnlyOnAllWorkersIsSpreadAgainAfterARestart(
      int fitBesideLogs, int fitOnB2, boolean measured) {
    script.attach(Script.hello("b2"));
    script.submit(spec().setMaps(3).setReduces(24));
    partitions = 24;
    partitionBytes = DISK_BYTES / 16;
    fits.putAll(Map.of("a1", fitBesideLogs, "a2", fitBesideLogs, "b1", fitBesideLogs));
    Runnable overfilledHomesSaySo =
        () ->
            fits.forEach(
                (home, fit) -> {
                  int spare = fit - partitionsOn(home).size();
                  if (spare < 0) {
                    isFull(home);
                  } else if (measured || !home.equals("b2")) {
                    hasRoom(home, spare * partitionBytes);
                  }
                });

    script.kill("b2");
    expect(Trash.NOTHING, "b2");
    eachSecond(30, overfilledHomesSaySo);
    script.attach(Script.hello("b2"));
    fits.put("b2", fitOnB2);
    eachSecond(120, overfilledHomesSaySo);

    assertThat(script.proposed).isEmpty();
    script.finishAll(MAP);
    assertThat(script.running(REDUCE)).extracting(Run::worker).contains("a1", "a2", "b1", "b2");
  }

  @Test
  void homesDropWhatRefusedMapsSentThemOnceRoomHasComeButNotForEver() {
    script.submit(spec().setMaps(1).setReduces(3));
    script.usage = Usage.newBuilder().setShuffleBytes(SMALL_BYTES).build();
    measure(Trash.GIVING, SMALL_BYTES, SMALL_BYTES, SMALL_BYTES);
    eachSecond(30, () -> failOnHolders(0, SMALL_BYTES));
    long before = changesOfHomes();

    HOLDERS.forEach(home -> holds(home, Script.JOB, DISK_BYTES / 2));
    expect(Trash.NOTHING);
    eachSecond(10, () -> failOnHolders(0, SMALL_BYTES));
    assertThat(script.proposed).isEmpty();

    eachSecond(30, () -> failOnHolders(0, SMALL_BYTES));
    assertThat(changesOfHomes()).as("away and back").isEqualTo(before + 2);
    assertThat(proposedEnd()).isEqualTo(JobState.FAILED);
  }

  private long changesOfHomes() {
    return script.ordersTo("a1").stream().filter(SchedulerOrder::hasHomesChanged).count();
  }

  private String home() {
    return script.setupOf("a1").getHomes(0).getWorker().getName();
  }
}
