package roost.scheduler.space;

import static org.assertj.core.api.Assertions.assertThat;
import static roost.scheduler.Inputs.spec;
import static roost.scheduler.core.Script.DISK_BYTES;
import static roost.scheduler.core.Script.JOB;
import static roost.scheduler.core.Script.hello;
import static roost.wire.proto.Phase.MAP;
import static roost.wire.proto.Phase.REDUCE;

import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import roost.scheduler.core.Script;
import roost.scheduler.core.Script.Run;
import roost.scheduler.space.Outlook.Trash;
import roost.wire.Amendments;
import roost.wire.proto.HomePartitions;
import roost.wire.proto.JobSpec;
import roost.wire.proto.JobState;
import roost.wire.proto.PartitionSizes;
import roost.wire.proto.PartitionsReady;
import roost.wire.proto.SchedulerOrder;
import roost.wire.proto.Usage;
import roost.wire.proto.WorkerEvent;

/** A shuffle fits on four equal workers and not on three, and the fourth comes late. */
class JoiningWorkerTest extends SpaceScenario {

  private static final String LATE = "b2";
  private static final int PARTITIONS = 24;

  /** In all, the logs and the homes' runs take seven eighths of four disks. */
  private static final long LOG_BYTES = DISK_BYTES * 7 / 12;

  private final JobSpec.Builder job = spec().setMaps(3).setReduces(PARTITIONS);
  private final Map<String, Long> logs = new HashMap<>();
  private final int[] weights = IntStream.range(0, PARTITIONS).map(_ -> 1).toArray();

  @Test
  void itWasAwayWhenTheJobWasSubmitted() {
    script.submit(job);

    fillThreeAndAddTheFourth(LOG_BYTES);

    assertAllFourReduce();
  }

  @Test
  void itLeftInMidJob() {
    script.attach(hello(LATE));
    script.submit(job);
    script.kill(LATE);

    fillThreeAndAddTheFourth(LOG_BYTES);

    assertAllFourReduce();
  }

  @Test
  void itCameBackWhileThereWasNoLeader() {
    script = new Script();
    script.submit(job);
    for (int i = 0; i < HOLDERS.size(); i++) {
      HomePartitions.Builder kept = HomePartitions.newBuilder().setJob(JOB);
      IntStream.range(8 * i, 8 * i + 8).forEach(kept::addPartitions);
      script.attach(hello(HOLDERS.get(i)).addHomes(kept));
    }
    script.attach(hello(LATE));
    script.pass(Duration.ofSeconds(3));

    finishMaps(LOG_BYTES);
    fillDisks(120);

    assertAllFourReduce();
  }

  @Test
  void oneHomeHadTakenAllPartitionsMeanwhile() {
    script = new Script();
    script.submit(job);
    HomePartitions.Builder all = HomePartitions.newBuilder().setJob(JOB);
    IntStream.range(0, PARTITIONS).forEach(all::addPartitions);
    script.attach(hello("a1").addHomes(all));
    script.attach(hello("a2"));
    script.attach(hello("b1"));
    finishMaps(LOG_BYTES);
    script.attach(hello(LATE));

    fillDisks(60);

    assertAllFourReduce();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusalsFromBeforeItCameDoNotFailTheJob(boolean expected) {
    script.submit(spec().setMaps(1).setReduces(PARTITIONS));
    measure(Trash.NOTHING, 0, 0, 0);
    expect(Trash.NOTHING, expected ? LATE : "a1");
    for (int tries = 0; tries < (expected ? 2 : 1); tries++) {
      script.failForSpace(script.only(MAP), DISK_BYTES / 2);
      script.pass(Duration.ofSeconds(8));
    }
    script.attach(hello(LATE));

    script.failForSpace(script.only(MAP), DISK_BYTES / 2);
    script.pass(Duration.ofSeconds(3));

    assertThat(script.proposed).isEmpty();
  }

  @Test
  void aShuffleThatIsTooLargeForFourStillFails() {
    script.submit(job);

    fillThreeAndAddTheFourth(DISK_BYTES * 9 / 12);

    assertThat(script.proposed.remove().getEndJob().getState()).isEqualTo(JobState.FAILED);
  }

  @Test
  void thePartitionsAreUneven() {
    IntStream.range(0, PARTITIONS).forEach(each -> weights[each] = each % 4 == 0 ? 5 : 1);
    script.submit(job);

    fillThreeAndAddTheFourth(LOG_BYTES);

    assertAllFourReduce();
  }

  @Test
  void itWasThereAllAlongButRanNoMap() {
    script.attach(hello(LATE));
    script.submit(job);

    finishMaps(LOG_BYTES);
    fillDisks(60);

    assertAllFourReduce();
  }

  @Test
  void aHomeThatKeepsSomePartitionsFirstLosesAllSoThatItFreesItsRuns() {
    script.submit(job);

    fillThreeAndAddTheFourth(LOG_BYTES);

    int stayed = partitionsOn("a1", PARTITIONS).getFirst();
    List<Boolean> wasHome =
        script.ordersTo("a1").stream()
            .map(new Amendments()::expand)
            .filter(SchedulerOrder::hasSetup)
            .map(
                order ->
                    order.getSetup().getHomesList().stream()
                        .filter(home -> home.getWorker().getName().equals("a1"))
                        .anyMatch(home -> home.getPartitionsList().contains(stayed)))
            .toList();
    assertThat(wasHome).containsSequence(true, false, true).endsWith(true);
  }

  @Test
  void unevenPartitionsLeaveAlmostNoRoom() {
    IntStream.range(0, PARTITIONS).forEach(each -> weights[each] = each >= 18 ? 5 : 1);
    script.submit(job);

    fillThreeAndAddTheFourth(DISK_BYTES * 65 / 100);
    fillDisks(120);

    assertAllFourReduce();
  }

  @RepeatedTest(30)
  void aFifthOfThePartitionsAreEightTimesAsLargeAndAllTake93Percent(RepetitionInfo repetition) {
    Random random = new Random(repetition.getCurrentRepetition());
    Arrays.setAll(weights, _ -> random.nextInt(5) == 0 ? 8 : 1);
    script.submit(job);

    fillThreeAndAddTheFourth(DISK_BYTES * 62 / 100);

    assertAllFourReduce();
  }

  @Test
  void aPartitionThatFitsNowhereFailsTheJobWithinAMinute() {
    weights[0] = 1000;
    script.attach(hello(LATE));
    script.submit(job);

    finishMaps(DISK_BYTES * 2 / 5);
    for (int second = 0; second < 60; second++) {
      finishAllPartitionsBut(0);
      fillDisks(1);
    }

    assertThat(script.proposed.remove().getEndJob().getState()).isEqualTo(JobState.FAILED);
  }

  private void finishAllPartitionsBut(int hot) {
    for (var home : script.setupOf("a1").getHomesList()) {
      String name = home.getWorker().getName();
      PartitionsReady.Builder ready =
          PartitionsReady.newBuilder().setJob(JOB).setDigest(script.outputsOf(name).getDigest());
      home.getPartitionsList().stream().filter(each -> each != hot).forEach(ready::addPartitions);
      script.say(name, WorkerEvent.newBuilder().setReady(ready));
    }
  }

  private void fillThreeAndAddTheFourth(long logBytes) {
    finishMaps(logBytes);
    fillDisks(30);
    script.attach(hello(LATE));
    fillDisks(60);
  }

  private void finishMaps(long logBytes) {
    script.pass(Duration.ofSeconds(8));
    script.usage = Usage.newBuilder().setShuffleBytes(logBytes).build();
    for (Run map : script.running(MAP)) {
      logs.merge(map.worker(), logBytes, Long::sum);
      script.finish(map);
    }
    assertThat(logs).hasSize(3);
  }

  /** Each home pulls what fits beside its logs, and says so if that is not all. */
  private void fillDisks(int seconds) {
    for (int second = 0; second < seconds && script.proposed.isEmpty(); second++) {
      expect(Trash.NOTHING, LATE);
      eachSecond(
          1,
          () ->
              new TreeMap<>(bytesWanted())
                  .forEach(
                      (worker, bytes) -> {
                        if (bytes > DISK_BYTES) {
                          isFull(worker, DISK_BYTES);
                        } else {
                          hasRoom(worker, DISK_BYTES - bytes);
                        }
                      }));
    }
  }

  @Override
  PartitionSizes.Builder sizesOn(String worker) {
    PartitionSizes.Builder sizes = PartitionSizes.newBuilder();
    long log = logs.getOrDefault(worker, 0L);
    IntStream.of(weights)
        .forEach(each -> sizes.addMappedBytes(log * each / IntStream.of(weights).sum()));
    long runs = Math.min(DISK_BYTES, bytesWanted().getOrDefault(worker, 0L)) - log;
    List<Integer> own = partitionsOn(worker, PARTITIONS);
    int weight = own.stream().mapToInt(each -> weights[each]).sum();
    own.forEach(each -> sizes.putRunBytes(each, runs * weights[each] / weight));
    return sizes;
  }

  private Map<String, Long> bytesWanted() {
    long shuffled = logs.values().stream().mapToLong(Long::longValue).sum();
    long unit = shuffled / IntStream.of(weights).sum();
    Map<String, Long> wanted = new HashMap<>(logs);
    for (var home : script.setupOf("a1").getHomesList()) {
      home.getPartitionsList().stream()
          .filter(each -> each < PARTITIONS)
          .forEach(
              each -> wanted.merge(home.getWorker().getName(), weights[each] * unit, Long::sum));
    }
    return wanted;
  }

  private void assertAllFourReduce() {
    assertThat(script.proposed).isEmpty();
    assertThat(bytesWanted().values()).allMatch(bytes -> bytes <= DISK_BYTES);
    script.collect();
    assertThat(script.running(REDUCE)).extracting(Run::worker).contains("a1", "a2", "b1", LATE);
  }
}
