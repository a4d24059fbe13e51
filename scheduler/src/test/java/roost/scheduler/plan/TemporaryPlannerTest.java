package roost.scheduler.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static roost.scheduler.Inputs.MIB;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import roost.scheduler.Inputs;
import roost.wire.proto.Extent;
import roost.wire.proto.InputSplit;
import roost.wire.proto.JobSpec;
import roost.wire.proto.NamedFile;
import roost.wire.proto.StageInput;

class TemporaryPlannerTest {
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void whereTheFilesLieChangesNoTaskAndEachByteIsReadOnce(boolean splittable) throws IOException {
    JobSpec.Builder spec = spec().setSplittable(splittable).setRangePartitioned(true);
    List<NamedFile> files = scattered(1);
    try (Plan one = plan(spec, files);
        Plan other = plan(spec, scattered(2))) {
      assertThat(ranges(one.maps())).isEqualTo(ranges(other.maps())).hasSizeGreaterThan(20);
      assertThat(ranges(one.sample().tasks())).isEqualTo(ranges(other.sample().tasks()));
      assertThat(one.sample().hits()).isEqualTo(other.sample().hits()).isNotEmpty();
      assertThat(one.shape()).isEqualTo(other.shape());

      long[] read = new long[files.size()];
      for (PlannedTask map : one.maps()) {
        for (InputSplit split : map.splits()) {
          assertThat(split.getStart()).isEqualTo(read[(int) split.getFileIndex()]);
          read[(int) split.getFileIndex()] = split.getEnd();
        }
      }
      assertThat(read).isEqualTo(files.stream().mapToLong(f -> f.getData().getSize()).toArray());
    }
  }

  @Test
  void aMapRunsWhereMostOfItsBytesAre() throws IOException {
    NamedFile file =
        Inputs.file("/part", Inputs.extent(5, 1, 0, 40 * MIB), Inputs.extent(9, 1, 0, 50 * MIB));

    try (Plan plan = plan(spec().setMaps(3), List.of(file))) {
      assertThat(plan.maps()).extracting(PlannedTask::group).containsExactly(5, 9, 9);
    }
  }

  private static JobSpec.Builder spec() {
    return Inputs.spec().setReads(StageInput.TEMPORARY_FILES);
  }

  private static Plan plan(JobSpec.Builder spec, List<NamedFile> files) {
    return Inputs.plan(Inputs.job(1, spec), files);
  }

  /** Files of the same skewed sizes, some empty, in extents and groups that go by the seed. */
  private static List<NamedFile> scattered(long seed) {
    Random sizes = new Random(0);
    Random places = new Random(seed);
    List<NamedFile> files = new ArrayList<>();
    for (int file = 0; file < 500; file++) {
      List<Extent> extents = new ArrayList<>();
      for (long left = sizes.nextLong(1L << sizes.nextInt(30)); left > 0; ) {
        long length = Math.min(left, 1 + places.nextLong(64 * MIB));
        extents.add(Inputs.extent(1 + places.nextInt(40), places.nextInt(1 << 20), 0, length));
        left -= length;
      }
      files.add(Inputs.file("/part-%05d".formatted(file), extents.toArray(Extent[]::new)));
    }
    return files;
  }

  private static List<String> ranges(List<PlannedTask> tasks) throws IOException {
    List<String> all = new ArrayList<>();
    for (PlannedTask task : tasks) {
      all.add(
          task.splits().stream()
              .map(
                  split ->
                      split.getFile().getPath() + " " + split.getStart() + "-" + split.getEnd())
              .toList()
              .toString());
    }
    return all;
  }
}
