package roost.scan.rows;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import roost.scan.casecontrol.DiseaseTester;
import roost.scan.casecontrol.Diseases;
import roost.scan.sums.BlockSums;
import roost.scan.sums.Calls;

/** Tests blocks of variants against one set of models, of both kinds. Not thread-safe. */
final class ContigTester {
  private final Study study;
  private final Models models;
  private final RowFilters filters;
  private final BlockTester linear;
  private final @Nullable DiseaseTester diseases;

  ContigTester(Study study, Models models, RowFilters filters, Runnable progress) {
    this.study = study;
    this.models = models;
    this.filters = filters;
    linear = new BlockTester(study, progress);
    Diseases fitted = models.diseases();
    diseases =
        fitted == null
            ? null
            : new DiseaseTester(fitted, study.budget().panel(), filters.maxLog10P(), progress);
  }

  /** The heap that the sums of each variant of a block take. */
  long bytesPerVariant() {
    long widest =
        models.groups().stream()
            .mapToLong(group -> BlockSums.bytesPerVariant(group.design().layout(), group.width()))
            .max()
            .orElse(0);
    return widest + (diseases == null ? 0 : diseases.bytesPerVariant());
  }

  /** What each takes beyond that if it has spans. */
  long bytesForSpans() {
    return (long) Double.BYTES * study.design().layout().sampleSums()
        + (diseases == null ? 0 : diseases.bytesForSpans());
  }

  boolean isFor(Models models) {
    return this.models.equals(models);
  }

  boolean has(RowFilters filters) {
    return this.filters.equals(filters);
  }

  /** Hands each row to its phenotype's part. */
  void test(Core.Task task, Share share, Core core) throws IOException {
    List<Variant> block = task.block();
    if (share.linear()) {
      linear.test(block, models.groups().subList(share.from(), share.to()), task.parts());
    } else {
      List<Calls> calls = block.stream().map(Variant::calls).toList();
      DiseaseRows rows = new DiseaseRows(study, core, task);
      requireNonNull(diseases).test(calls, share.from(), share.to(), rows);
      rows.finish();
    }
  }
}
