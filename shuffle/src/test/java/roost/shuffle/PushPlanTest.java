package roost.shuffle;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import roost.shuffle.PushPlan.Push;
import roost.shuffle.held.OutputId;
import roost.wire.proto.PartitionHome;
import roost.wire.proto.WorkerInfo;

class PushPlanTest {
  private static final long SECOND = 1_000_000_000L;
  private static final long LARGE = 4 << 20;
  private static final OutputId OUTPUT = new OutputId(0, 1);

  private PushPlan plan = new PushPlan(worker(0), new Random(1), 0, 0);

  @Test
  void smallOutputsShareOnePushForEachDestination() {
    house(600);
    List<Push> pushes = new ArrayList<>();
    for (int map = 0; map < 25; map++) {
      plan.made(new OutputId(map, map), 600 * 300, 600);
      pushes.addAll(deliverAll(map * SECOND));
    }
    pushes.addAll(deliverAll(200 * SECOND));

    assertThat(pushes).hasSize(599).allMatch(push -> push.slices().outputs().size() == 25);
    assertThat(plan.takeSafe()).hasSize(25);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aWideJobsTinyOutputIsSafeAtTheMateWhetherOrNotThisWorkerIsAHome(int firstHome) {
    plan = new PushPlan(worker(0), new Random(1), 20 * LARGE, 0);
    house(firstHome, 1000);
    List<Push> pushes = new ArrayList<>();
    for (int map = 0; map < 25; map++) {
      plan.made(new OutputId(map, map), 1000 * 300, 1000);
      pushes.addAll(deliverAll(20 * SECOND * (map + 1)));
      assertThat(plan.takeSafe()).containsExactly(new OutputId(map, map));
    }

    assertThat(pushes.stream().map(push -> push.route().destination().getName()).distinct())
        .containsExactlyInAnyOrder(plan.mateName(), plan.secondMateName());
    assertThat(
            pushes.stream()
                .filter(push -> push.route().destination().getName().equals(plan.mateName()))
                .filter(push -> push.slices().outputs().contains(new OutputId(0, 0)))
                .flatMap(push -> push.slices().partitions().stream().boxed()))
        .hasSize(1000 - firstHome)
        .doesNotHaveDuplicates();
  }

  @Test
  void aWideJobsOutputIsNotSafeIfTheMateGotItDamaged() {
    plan = new PushPlan(worker(0), new Random(1), 20 * LARGE, 0);
    house(600);
    plan.made(OUTPUT, 600 * 300, 600);
    deliverAll(5 * SECOND);
    assertThat(plan.takeSafe()).isEmpty();

    plan.ended(plan.next(10 * SECOND), List.of(OUTPUT), 10 * SECOND);
    deliverAll(10 * SECOND);

    assertThat(plan.takeSafe()).isEmpty();
  }

  @Test
  void aWideJobStillPushesBatchesThatAreWorthAConnection() {
    plan = new PushPlan(worker(0), new Random(1), 20 * LARGE, 0);
    house(600);
    plan.made(OUTPUT, 600 * RelayPlan.SMALL_PAIR_BYTES, 600);

    assertThat(deliverAll(200 * SECOND)).filteredOn(push -> !push.route().spare()).hasSize(599);
  }

  @Test
  void aWideJobWithBriefMapsMakesNoCopyOfAllItsOutput() {
    plan = new PushPlan(worker(0), new Random(1), 20 * LARGE, 0);
    house(600);
    plan.made(OUTPUT, 600 * 300, 600);
    plan.mapsDone(9 * SECOND);

    assertThat(deliverAll(200 * SECOND)).singleElement().matches(Push::toMate);
    assertThat(plan.takeSafe()).isEmpty();
  }

  @Test
  void largeOutputsGoAtOnceAndTheMateGetsTheOwnPartitionToo() {
    house(3);
    plan.made(OUTPUT, 3 * LARGE, 3);

    assertThat(deliverAll(0))
        .extracting(push -> push.route().partitions() + " " + push.toMate())
        .containsExactlyInAnyOrder("{0, 1} true", "{2} false");
  }

  @Test
  void anOutputIsSafeOnlyOnceEveryDestinationHasIt() {
    house(3);
    plan.made(OUTPUT, 3 * LARGE, 3);
    plan.failed(plan.next(0), 0);

    assertThat(deliverAll(0)).hasSize(1);
    assertThat(plan.takeSafe()).isEmpty();
    assertThat(deliverAll(SECOND)).hasSize(1);
    assertThat(plan.takeSafe()).containsExactly(OUTPUT);
    assertThat(plan.takeSafe()).isEmpty();
  }

  @Test
  void anOutputThatArrivedDamagedIsNotSafe() {
    house(2);
    plan.made(OUTPUT, 3 * LARGE, 3);

    plan.ended(plan.next(0), List.of(OUTPUT), 0);

    assertThat(plan.takeSafe()).isEmpty();
  }

  @Test
  void aLongJobsSmallOutputGetsAThirdCopyOfEachSliceWithNoWaitForIt() {
    plan = new PushPlan(worker(0), new Random(1), 5 * LARGE, 0);
    house(5);
    plan.made(OUTPUT, 5 * LARGE, 5);

    assertThat(deliverAll(9 * SECOND)).hasSize(4).noneMatch(push -> push.route().spare());
    assertThat(plan.takeSafe()).containsExactly(OUTPUT);
    assertThat(plan.secondMateName()).isEqualTo("w2");
    assertThat(deliverAll(10 * SECOND))
        .noneMatch(Push::toMate)
        .extracting(push -> push.route().destination().getName() + " " + push.route().partitions())
        .containsExactlyInAnyOrder("w1 {2, 3, 4}", "w2 {0, 1}");

    plan.made(new OutputId(1, 1), 5, 5);

    assertThat(deliverAll(20 * SECOND)).hasSize(4).noneMatch(push -> push.route().spare());
    assertThat(plan.secondMateName()).isEmpty();
  }

  private List<Push> deliverAll(long nowNanos) {
    List<Push> pushes = new ArrayList<>();
    for (Push push = plan.next(nowNanos); push != null; push = plan.next(nowNanos)) {
      pushes.add(push);
      plan.ended(push, List.of(), nowNanos);
    }
    return pushes;
  }

  /** Worker {@code i} is home to partition {@code i}, and the next one is its mate. */
  private void house(int workers) {
    house(0, workers);
  }

  private void house(int first, int workers) {
    List<PartitionHome> homes =
        IntStream.range(first, workers)
            .mapToObj(
                i ->
                    PartitionHome.newBuilder()
                        .setWorker(worker(i))
                        .addPartitions(i)
                        .setMate(worker((i + 1) % workers))
                        .build())
            .toList();
    plan.homes(Homes.of(homes, worker(0)), 0);
  }

  private static WorkerInfo worker(int index) {
    return WorkerInfo.newBuilder().setName("w" + index).setMachine("m" + index).build();
  }
}
