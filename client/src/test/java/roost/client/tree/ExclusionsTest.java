package roost.client.tree;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import roost.client.Progress;

class ExclusionsTest {
  @TempDir Path source;

  /** A second mount of its folder takes root. A move also gives it another path and no link. */
  @Test
  void anExcludedFileIsKnownByAnyPathThoughItHasOneLink() throws IOException {
    Files.createFile(Files.createDirectory(source.resolve("2026")).resolve("b2.vcf"));
    Exclusions exclusions = Exclusions.of(source, List.of(Path.of("2026/b2.vcf")), new Progress());
    Path other = Files.move(source.resolve("2026"), source.resolve("current")).resolve("b2.vcf");

    assertThat(exclusions.covers(other, LocalWalk.attributes(other), new Skips(new Progress())))
        .isTrue();
  }

  @Test
  void soIsALinkIntoAnotherPathOfAnExcludedFolder(@TempDir Path elsewhere) throws IOException {
    Files.createFile(Files.createDirectory(source.resolve("b2")).resolve("w.vcf"));
    Exclusions exclusions = Exclusions.of(source, List.of(Path.of("b2")), new Progress());
    Path other = Files.move(source.resolve("b2"), elsewhere.resolve("b2")).resolve("w.vcf");
    Path link = Files.createSymbolicLink(source.resolve("latest"), other);

    assertThat(exclusions.covers(link, LocalWalk.attributes(link), new Skips(new Progress())))
        .isTrue();
  }
}
