package roost.scan.rows;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PathCostsTest {
  @TempDir Path folder;

  @Test
  void eachRowIsCountedOnceOnEachOfItsPaths() throws IOException {
    Cohort cohort = new Cohort(4000, 1);
    cohort.phenotype("CASE", i -> i % 4 == 0 ? 1 : 0);
    cohort.phenotype("Y", _ -> cohort.random.nextGaussian());
    cohort.batches(cohort.samples);
    for (int variant = 0; variant < 60; variant++) {
      double ofCases = variant < 5 ? 0.6 : 0.2;
      cohort.variant(i -> cohort.call(i % 4 == 0 ? ofCases : 0.2));
    }
    for (int reducers : List.of(1, 4)) {
      Reduction reduction = new Reduction(cohort, folder);
      reduction.reducers = reducers;
      reduction.sideBySide = true;
      PathCosts costs = reduction.run().paths();
      Map<String, Long> counts = reduction.counts("CASE");

      assertThat(costs.rows(RowPath.FIRST_STEP)).isEqualTo(60);
      assertThat(costs.rows(RowPath.LINEAR)).isEqualTo(60);
      assertThat(costs.rows(RowPath.EXACT_IN_FLOATS))
          .isGreaterThanOrEqualTo(5)
          .isEqualTo(counts.get("Rows fitted exactly"));
      assertThat(costs.rows(RowPath.SMALL_LEVELS)).isZero();
    }
  }

  @Test
  void tasksTimesAddUpAndTheirDearestRowsDoNot() {
    Map<String, Long> counters = new HashMap<>();
    for (long nanos : List.of(2_100_000_000L, 900_000_000L, 2_500_000_000L)) {
      PathCosts task = new PathCosts();
      task.addRow(RowPath.FULL_IN_DOUBLES, nanos);
      task.count((name, amount) -> counters.merge(name, amount, Long::sum));
    }
    PathCosts job = PathCosts.of(counters);

    assertThat(counters.keySet()).allMatch(PathCosts::isCounter);
    assertThat(job.rows(RowPath.FULL_IN_DOUBLES)).isEqualTo(3);
    assertThat(job.seconds(RowPath.FULL_IN_DOUBLES)).isEqualTo(5.5);
    assertThat(job.dearestSeconds()).isEqualTo(3);
  }
}
