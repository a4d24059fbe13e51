package roost.client.tree;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import roost.wire.proto.WorkerInfo;

class ShareHeadsTest {
  private static final int SHARES = 12;
  private static final int RUNS = 200;

  private static List<WorkerInfo> workers(int count) {
    return IntStream.range(0, count)
        .mapToObj(i -> WorkerInfo.newBuilder().setName("w" + i).setRack("r" + i / 3).build())
        .toList();
  }

  @Test
  void withNobodyAwayAShareStaysOnItsHome() {
    for (int share = 0; share < SHARES; share++) {
      ShareHeads heads = new ShareHeads(share, SHARES);
      for (int run = 0; run < RUNS; run++) {
        assertThat(heads.next(workers(SHARES / 2).reversed()).getName()).isEqualTo("w" + share / 2);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 7, 9})
  void workersThatComeOrGoAfterTheStartLeaveTheSpreadEven(int live) {
    Map<String, Integer> runs = new HashMap<>();
    for (int share = 0; share < SHARES; share++) {
      ShareHeads heads = new ShareHeads(share, SHARES);
      for (int run = 0; run < RUNS; run++) {
        runs.merge(heads.next(workers(live)).getName(), 1, Integer::sum);
      }
    }
    int even = SHARES * RUNS / live;
    assertThat(runs.values()).hasSize(live).allMatch(count -> Math.abs(count - even) < even / 20);
  }
}
