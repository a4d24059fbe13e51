package roost.scan.rows;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import roost.scan.rows.Reduction.Row;

/** A disease's row may take another tier for its effect, and get another P there. */
class MaxPTest {
  @TempDir Path folder;

  @Test
  void itWritesExactlyTheFullScansRowsAtOrBelowIt() throws IOException {
    Reduction reduction = new Reduction(new RandomDesign(3, 20_000, 150).cohort, folder);
    reduction.phenotypes = List.of("CASE");
    List<Row> all = reduction.run().rows("CASE");

    // The first tier that has a P for these two has a larger one.
    for (double limit : new double[] {all.get(71).log10P(), all.get(112).log10P(), -0.3, -6}) {
      reduction.filters = new RowFilters(0, 0, 1, Math.pow(10, limit + 1e-5), false);
      assertThat(reduction.run().rows("CASE"))
          .isEqualTo(all.stream().filter(row -> row.log10P() <= limit).toList());
    }
  }
}
