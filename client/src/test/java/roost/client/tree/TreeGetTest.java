package roost.client.tree;

import static java.util.Collections.nCopies;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import roost.client.tree.TreeGet.Wanted;
import roost.wire.proto.Extent;
import roost.wire.proto.FileData;

class TreeGetTest {
  private static final int FILES = 2048;

  @ParameterizedTest
  @CsvSource({"0, 1024", "1, 1024", "64, 16", "5000, 1"})
  void threadsShareSmallFilesByTheirExtents(int extents, int filesInARun) {
    FileData data =
        FileData.newBuilder()
            .setSize(extents)
            .addAllExtents(nCopies(extents, Extent.newBuilder().setLength(1).build()))
            .build();
    List<Wanted> wave = new ArrayList<>(nCopies(FILES, new Wanted(Path.of("part"), data)));

    assertThat(TreeGet.runsOf(wave).stream().map(List::size).toList())
        .isEqualTo(nCopies(FILES / filesInARun, filesInARun));
  }
}
