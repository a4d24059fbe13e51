package roost.scan.rows;

import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import roost.scan.casecontrol.DiseaseTester;
import roost.scan.casecontrol.Diseases;
import roost.scan.sums.BlockSums;

/** Tests blocks of variants against one set of models, of both kinds. Not thread-safe. */
final class ContigTester {
  private final Study study;
  private final Models models;
  private final BlockTester linear;
  private final @Nullable DiseaseTester diseases;

  ContigTester(Study study, Models models, RowFilters filters, Runnable progress) {
    this.study = study;
    this.models = models;
    linear = new BlockTester(study, models.groups(), progress);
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

  /** Hands each row to its phenotype's part. */
  void test(List<Variant> block, List<Part> parts) throws IOException {
    linear.test(block, parts);
    if (diseases != null) {
      diseases.test(
          block.stream().map(Variant::calls).toList(), new DiseaseRows(study, block, parts));
    }
  }
}
