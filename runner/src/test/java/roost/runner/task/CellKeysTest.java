package roost.runner.task;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.ObjLongConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import roost.api.Bytes;
import roost.wire.proto.TaskResult;

class CellKeysTest {
  @Test
  void aSampleSpreadsEvenlyOverAllKeysSeenWhateverItsPhase() {
    for (long phase : new long[] {0, 1, 511, 12_345, -1}) {
      List<Integer> keys = numbers(sample(0, 10_240, phase).keys(KeySample.KEYS));

      assertThat(keys)
          .isEqualTo(IntStream.range(0, 20).mapToObj(i -> (int) (phase & 511) + 512 * i).toList());
    }
  }

  @Test
  void cellsThatHaveTheSameKeysGiveEvenWeightToEachStretchOfThem() {
    SplittableRandom random = new SplittableRandom(1);
    List<CellKeys> cells =
        IntStream.range(0, 1000)
            .mapToObj(_ -> CellKeys.of(sample(0, 500, random.nextLong())))
            .toList();

    double[] weights = weights(cells, 0.8, 25, 20);

    for (double weight : weights) {
      assertThat(weight).isCloseTo(1000 * cells.getFirst().weight() / 20.0, withinPercentage(15));
    }
  }

  @Test
  void aCellWeighsWhatItEmitsHoweverManyKeysItHas() {
    List<CellKeys> cells =
        List.of(
            CellKeys.of(sample(0, 9000, 3)),
            CellKeys.of(sample(0, 0, 4)),
            CellKeys.of(sample(9000, 1000, 5)));

    double[] weights = weights(cells, 1, 9000, 2);

    assertThat(weights[0] / weights[1]).isCloseTo(9, withinPercentage(1));
  }

  @Test
  void aHugeCellGivesAllItsKeysWhereOthersGiveFew() {
    List<ByteString> keys = sample(0, 32, 0).keys(32);

    assertThat(weights(List.of(new CellKeys(keys, 32L << 30)), 0.01, 1, 32)).containsOnly(1 << 30);
  }

  @Test
  void aHeavyCellHasManyKeysButGivesThemOnlyWhereCellsAreFew() {
    CellKeys cell = CellKeys.of(sample(0, 99_000, 1));
    TaskResult.Builder alone = TaskResult.newBuilder();
    TaskResult.Builder amongMany = TaskResult.newBuilder();

    cell.draw(500, 1, into(alone));
    cell.draw(0.5, 1, into(amongMany));

    assertThat(alone.getSampledKeysCount()).isGreaterThan(100);
    assertThat(amongMany.getSampledKeysCount()).isBetween(4, 32);
  }

  private static double[] weights(List<CellKeys> cells, double share, int width, int stretches) {
    TaskResult.Builder drawn = TaskResult.newBuilder();
    for (int i = 0; i < cells.size(); i++) {
      cells.get(i).draw(share, i, into(drawn));
    }
    List<Integer> keys = numbers(drawn.getSampledKeysList());

    double[] weights = new double[stretches];
    for (int i = 0; i < keys.size(); i++) {
      weights[keys.get(i) / width] += (double) drawn.getKeyWeights(i);
    }
    return weights;
  }

  private static KeySample sample(int first, int records, long phase) {
    KeySample sample = new KeySample(phase);
    for (int i = first; i < first + records; i++) {
      sample.add(Bytes.of("%05d".formatted(i)), Bytes.of("value"));
    }
    return sample;
  }

  private static List<Integer> numbers(List<ByteString> keys) {
    return keys.stream().map(key -> Integer.valueOf(key.toStringUtf8())).toList();
  }

  private static ObjLongConsumer<ByteString> into(TaskResult.Builder result) {
    return (key, weight) -> result.addSampledKeys(key).addKeyWeights(weight);
  }
}
