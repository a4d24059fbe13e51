package roost.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WorkerMemoryTest {
  private static final long GIB = 1L << 30;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 6, 24, 1000})
  void theHeapsFitInTheTotalAndTheShuffleInTheWorkers(int gib) {
    WorkerMemory memory = WorkerMemory.of(gib * GIB, null);
    long worker = heapBytes(memory.workerOptions());

    assertThat(worker + memory.runnersBytes()).isLessThan(gib * GIB);
    assertThat(memory.runnerHeapBytes()).isPositive().isLessThan(memory.runnersBytes());
    assertThat(worker * 5 / 6)
        .as("the old generation")
        .isGreaterThan(memory.shuffleBytes() * 5 / 4);
  }

  @Test
  void aSmallerShuffleChangesNothingElse() {
    WorkerMemory usual = WorkerMemory.of(6 * GIB, null);
    WorkerMemory small = WorkerMemory.of(6 * GIB, 8L << 20);

    assertThat(small.shuffleBytes()).isEqualTo(8 << 20);
    assertThat(small.workerOptions()).isEqualTo(usual.workerOptions());
    assertThat(small.runnerHeapBytes()).isEqualTo(usual.runnerHeapBytes());
  }

  @Test
  void aLargerShuffleTakesFromTheRunners() {
    assertThat(WorkerMemory.of(6 * GIB, 3 * GIB).runnersBytes()).isLessThan(2 * GIB);
  }

  @Test
  void sizesThatCannotWorkNameTheFlag() {
    assertThatThrownBy(() -> WorkerMemory.of(GIB / 2, null)).hasMessageContaining("--memory");
    assertThatThrownBy(() -> WorkerMemory.of(GIB, GIB)).hasMessageContaining("--shuffle-memory");
    assertThatThrownBy(() -> WorkerMemory.of(GIB, 0L)).hasMessageContaining("--shuffle-memory");
  }

  private static long heapBytes(List<String> options) {
    return Long.parseLong(options.getFirst().replaceAll("\\D", "")) << 20;
  }
}
