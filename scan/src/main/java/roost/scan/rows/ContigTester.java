package roost.scan.rows;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import roost.scan.casecontrol.DiseaseTester;
import roost.scan.casecontrol.Diseases;
import roost.scan.casecontrol.VariantFacts;
import roost.scan.sums.BlockSums;

/** Tests variants against one contig's diseases, and knows how many fit. Not thread-safe. */
final class ContigTester {
  private final Study study;
  private final Models models;
  private final RowFilters filters;
  private final Work work;
  private final @Nullable DiseaseTester diseases;

  ContigTester(Study study, Models models, RowFilters filters, Work work, Runnable progress) {
    this.study = study;
    this.models = models;
    this.filters = filters;
    this.work = work;
    Diseases fitted = models.diseases();
    diseases =
        fitted == null
            ? null
            : new DiseaseTester(fitted, work.panel(), study.effectsUpTo(filters), progress);
  }

  /** What the sums of one pass leave room for. */
  Block.Room room() {
    return new Block.Room(
        work.sums(),
        bytesPerVariant(),
        diseases == null ? 0 : diseases.bytesUnlessRare(),
        bytesForSpans());
  }

  /** The heap that the sums of each variant take. */
  private long bytesPerVariant() {
    long widest =
        models.groups().stream()
            .mapToLong(group -> BlockSums.bytesPerVariant(group.design().layout(), group.width()))
            .max()
            .orElse(0);
    return widest + (diseases == null ? 0 : diseases.bytesPerVariant());
  }

  /** What each takes beyond that if it has spans. */
  private long bytesForSpans() {
    return (long) Double.BYTES * study.design().layout().sampleSums()
        + (diseases == null ? 0 : diseases.bytesForSpans());
  }

  boolean isFor(Models models) {
    return this.models.equals(models);
  }

  boolean suits(Core.Task task) {
    return isFor(task.models())
        && filters.equals(task.filters())
        && work.unit() == task.work().unit();
  }

  /** Hands each row to its block. */
  void test(Core.Task task, Share share, Core core) throws IOException {
    DiseaseRows rows = new DiseaseRows(study, core, task);
    List<VariantFacts> variants = task.entries().stream().map(entry -> entry.facts).toList();
    requireNonNull(diseases).test(variants, share.from(), share.to(), rows);
    rows.finish();
  }
}
