package roost.shuffle;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import roost.shuffle.FetchPlan.Fetch;
import roost.shuffle.held.OutputId;
import roost.wire.proto.WorkerInfo;

class FetchPlanTest {
  private static final long SECOND = 1_000_000_000L;

  private final Set<OutputId> held = new HashSet<>();
  private final FetchPlan plan =
      new FetchPlan(
          (output, wanted) -> held.contains(output) ? new BitSet() : (BitSet) wanted.clone(),
          new Random(1));

  @Test
  void theFullShapeCostsOneRequestForEachSource() {
    name(15_000, 600);
    plan.want(BitSet.valueOf(new long[] {0b1111}));

    List<Fetch> fetches = new ArrayList<>();
    for (Fetch fetch; (fetch = plan.next(0)) != null; ) {
      fetches.add(fetch);
      held.addAll(fetch.slices().outputs());
      plan.ended(fetch, List.of(), 0);
    }

    assertThat(fetches).hasSize(600).allMatch(f -> f.slices().partitions().cardinality() == 4);
    assertThat(held).hasSize(15_000);
  }

  @Test
  void aFailedSourceRestsAndIsThenTriedAgain() {
    name(2, 1);
    plan.want(BitSet.valueOf(new long[] {1}));
    Fetch fetch = plan.next(0);

    assertThat(plan.ended(fetch, fetch.slices().outputs(), 0)).containsExactly(0, 1);

    assertThat(plan.next(SECOND)).isNull();
    plan.reexamine();
    assertThat(plan.next(3 * SECOND)).isEqualTo(fetch);
  }

  @Test
  void aFailureIsNotReportedForMapsThatHaveMoved() {
    name(2, 1);
    plan.want(BitSet.valueOf(new long[] {1}));
    Fetch fetch = plan.next(0);
    name(2, 2);

    assertThat(plan.ended(fetch, fetch.slices().outputs(), 0)).containsExactly(0);
  }

  private void name(int maps, int workers) {
    plan.sources(
        ShuffleFixture.outputs(
            LongStream.range(0, maps).toArray(),
            IntStream.range(0, maps)
                .mapToObj(map -> WorkerInfo.newBuilder().setName("w" + map % workers).build())
                .toArray(WorkerInfo[]::new)));
  }
}
