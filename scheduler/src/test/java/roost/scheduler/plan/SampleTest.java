package roost.scheduler.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static roost.scheduler.Inputs.MIB;
import static roost.scheduler.Inputs.extent;
import static roost.scheduler.Inputs.file;
import static roost.scheduler.Inputs.job;
import static roost.scheduler.Inputs.plan;
import static roost.scheduler.Inputs.spec;
import static roost.scheduler.plan.PlannerTest.splitsOf;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.Arrays;
import java.util.Collections;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.DoubleUnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import roost.wire.proto.InputSplit;
import roost.wire.proto.JobRecord;
import roost.wire.proto.JobSpec;
import roost.wire.proto.NamedFile;
import roost.wire.proto.TaskResult;

class SampleTest {
  private static final List<NamedFile> FILES =
      List.of(file("/in/a", extent(1, 1, 0, 900 * MIB)), file("/in/b", extent(2, 1, 0, 100 * MIB)));

  @Test
  void windowsAreSpreadByBytesAndGatheredByGroupInShortTasks() throws IOException {
    List<List<InputSplit>> tasks = splitsOf(plan(job(1, ranged(20)), FILES).sample().tasks());

    assertThat(tasks).hasSize(23 + 3).allMatch(task -> task.size() <= 8);
    assertThat(tasks.subList(0, 23).stream().flatMap(List::stream))
        .hasSize(180)
        .allMatch(window -> window.getFile().getPath().equals("/in/a"));
    assertThat(tasks.subList(23, 26).stream().flatMap(List::stream))
        .hasSize(20)
        .allMatch(window -> window.getFile().getPath().equals("/in/b"));
    assertThat(tasks.getFirst())
        .allMatch(window -> window.getEnd() - window.getStart() == 64 << 10);
  }

  @Test
  void theCheckHasTheFirstTaskToItselfWhereTheLargestReferenceIs() throws IOException {
    JobRecord job =
        job(1, ranged(20).addReferences("/small").addReferences("/large")).toBuilder()
            .addStaged(file("small", extent(7, 1, 0, MIB)))
            .addStaged(file("large", extent(8, 1, 0, 90 * MIB)))
            .build();

    Sample sample = plan(job, FILES).sample();

    assertThat(sample.tasks().getFirst().group()).isEqualTo(8);
    assertThat(splitsOf(sample.tasks()).getFirst()).isEmpty();
    assertThat(splitsOf(sample.tasks().subList(1, sample.tasks().size())))
        .isEqualTo(splitsOf(plan(job(1, ranged(20)), FILES).sample().tasks()));
  }

  @Test
  void aLargeSampleAsksForFewKeysOfEachWindow() {
    List<NamedFile> night = List.of(file("/in/a", extent(1, 1, 0, 400_000_000 * MIB)));

    Sample sample = plan(job(1, ranged(2500)), night).sample();

    assertThat(sample.keysPerWindow() * sample.hits().size()).isBetween(400_000, 500_000);
  }

  @Test
  void anotherJobOnTheSameInputDrawsTheSameWindows() throws IOException {
    assertThat(splitsOf(plan(job(1, ranged(4)), FILES).sample().tasks()))
        .isEqualTo(splitsOf(plan(job(2, ranged(4)), FILES).sample().tasks()));
  }

  @Test
  void anUnsplittableFileIsReadOnceAndWeighedByItsSize() throws IOException {
    Sample sample = plan(job(1, ranged(4).setSplittable(false)), FILES).sample();

    assertThat(splitsOf(sample.tasks())).extracting(List::size).containsExactly(1, 1);
    assertThat(sample.hits()).containsExactly(90, 10);
  }

  @Test
  void oneReduceTriesTheMapperOnOneWindow() {
    assertThat(plan(job(1, ranged(1)), FILES).sample().hits()).containsExactly(1);
  }

  @Test
  void aWindowWeighsTheSameHoweverManyKeysItGave() {
    Sample sample = new Sample(List.of(), List.of(1, 1, 1));
    TaskResult result =
        keys("a", "b", "c", "d", "e", "f", "x").addAllKeysPerSplit(List.of(6, 0, 1)).build();

    assertThat(boundaries(sample, result, 2)).containsExactly("x");
  }

  @Test
  void aWindowWeighsWhatItsBytesGiveAsOutput() {
    Sample sample = new Sample(List.of(), List.of(1, 1, 1, 1));
    TaskResult result =
        keys("a", "b", "c", "x", "y", "z")
            .addAllKeysPerSplit(List.of(1, 1, 1, 3))
            .addAllOutputPerByte(List.of(1f, 1f, 1f, 9f))
            .build();

    assertThat(boundaries(sample, result, 4)).containsExactly("x", "y", "z");
  }

  @Test
  void denseFilesAmongSparseOnesAddLittleToTheUnevennessOfSixHundredHomes() {
    assertThat(fullestShare(600, _ -> 1)).isLessThan(1.6);
  }

  @Test
  void keysWhoseFilesAreReallyDenserStillGetMoreHomes() {
    assertThat(fullestShare(600, place -> 1 + 14 * Math.sin(Math.PI * place))).isLessThan(1.7);
    assertThat(fullestShare(600, place -> place > 0.3 && place < 0.302 ? 8 : 1)).isLessThan(2.1);
  }

  /**
   * How many times its share the fullest range gets from 55 windows each, if a tenth of the bytes
   * anywhere give twenty times the output.
   */
  private static double fullestShare(int ranges, DoubleUnaryOperator densityAt) {
    int places = 1_000_000;
    SplittableRandom random = new SplittableRandom(1);
    TaskResult.Builder result = TaskResult.newBuilder();
    for (int place : random.ints(55L * ranges, 0, places).toArray()) {
      double density = densityAt.applyAsDouble((double) place / places);
      result
          .addSampledKeys(ByteString.copyFromUtf8("%06d".formatted(place)))
          .addKeysPerSplit(1)
          .addOutputPerByte((float) density * (random.nextInt(10) == 0 ? 20 : 1));
    }
    List<Integer> starts =
        Sample.weighSome(List.of(result.build())).cut(ranges).stream()
            .map(start -> Integer.valueOf((start.toStringUtf8() + "00000").substring(0, 6)))
            .toList();
    double[] loads = new double[ranges];
    for (int place = 0; place < places; place++) {
      loads[Math.abs(Collections.binarySearch(starts, place) + 1)] +=
          densityAt.applyAsDouble((double) place / places);
    }
    DoubleSummaryStatistics all = Arrays.stream(loads).summaryStatistics();
    return all.getMax() / all.getAverage();
  }

  @Test
  void aHotKeyGivesNoDuplicateBoundariesAndLeavesTheRestEven() {
    Sample sample = new Sample(List.of(), List.of(1));
    TaskResult hot =
        keys("a", "a", "a", "a", "a", "a", "b", "c", "d", "e").addKeysPerSplit(10).build();

    assertThat(boundaries(sample, hot, 3)).containsExactly("b", "d");
    assertThat(boundaries(sample, keys("a", "a", "a").addKeysPerSplit(3).build(), 3)).isEmpty();
  }

  private static JobSpec.Builder ranged(int reduces) {
    return spec().setRangePartitioned(true).setReduces(reduces);
  }

  private static TaskResult.Builder keys(String... keys) {
    return TaskResult.newBuilder()
        .addAllSampledKeys(Stream.of(keys).map(ByteString::copyFromUtf8).toList());
  }

  private static List<String> boundaries(Sample sample, TaskResult result, int reduces) {
    return sample.weigh(List.of(result)).cut(reduces).stream()
        .map(ByteString::toStringUtf8)
        .toList();
  }
}
