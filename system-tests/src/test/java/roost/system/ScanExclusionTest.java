package roost.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ScanExclusionTest {
  @TempDir Path scratch;

  @Test
  void aWildcardThatMatchesOnlyFoldersIsRefused() throws IOException {
    Path batch = Files.createDirectories(scratch.resolve("in/site/batch2_old"));
    Files.writeString(batch.resolve("a.vcf"), "a\n");
    try (TestCluster cluster = TestCluster.start(scratch, "--racks=1", "--workers-per-rack=3")) {
      cluster.ok("put", scratch.resolve("in"), "/in");
      for (String slip : List.of("*_old", "site/batch[23]_old", "*/batch?_old")) {
        assertThat(scanError(cluster, slip)).contains("--exclude '" + slip + "/*'");
      }
      for (String sound : List.of("*_old/*", "site/batch[23]*", "*.vcf")) {
        assertThat(scanError(cluster, sound)).contains("/no-table");
      }
    }
  }

  private static String scanError(TestCluster cluster, String glob) throws IOException {
    return cluster
        .roost(
            "scan",
            "--input=/in",
            "--exclude=" + glob,
            "--pheno=/no-table",
            "--pheno-name=Y",
            "--output=/no")
        .err();
  }
}
