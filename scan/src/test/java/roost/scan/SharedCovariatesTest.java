package roost.scan;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import roost.scan.table.Table;

class SharedCovariatesTest {
  @TempDir Path folder;

  @Test
  void onlyAPhenotypeThatDistortsTheCovariatesKeepsItsOwn() throws IOException {
    Random random = new Random(1);
    StringBuilder text = new StringBuilder("IID ALL SOME CASES WOMEN AGE SEX\n");
    for (int row = 0; row < 400; row++) {
      Object some = random.nextBoolean() ? random.nextGaussian() : "NA";
      Object women = row % 2 == 0 ? random.nextGaussian() : "NA";
      text.append(
          "S%d %s %s %d %s %d %d\n"
              .formatted(
                  row,
                  random.nextGaussian(),
                  some,
                  random.nextInt(2),
                  women,
                  random.nextInt(80),
                  row % 2));
    }
    Table table =
        Table.read(
            Files.writeString(folder.resolve("table"), text),
            Scans.options("--pheno-name ALL,SOME,CASES,WOMEN --covar-name AGE,SEX").table());

    assertThat(table.phenotypes())
        .map(phenotype -> phenotype.model().design().equals(table.model(0).design()))
        .isEqualTo(List.of(true, true, true, false));
    assertThat(table.phenotypes().getLast().notes())
        .singleElement()
        .asString()
        .contains("SEX is constant");
  }
}
