package roost.runner.input;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import roost.shuffle.task.BundledFiles;
import roost.wire.FileRuns;
import roost.wire.proto.Bundle;
import roost.wire.proto.BundleNotes;
import roost.wire.proto.InputSplit;

class GonePathsTest {
  private static final List<String> NAMES = List.of("/a", "/a.b", "/a0", "/b");

  @Test
  void aBundleLosesExactlyTheFilesAtOrBelowThem() throws IOException {
    Random random = new Random(1);
    for (int round = 0; round < 5000; round++) {
      List<String> files = paths(random, 3, 3, 1 + random.nextInt(4));
      List<String> gone = paths(random, 1, 3, random.nextInt(5));
      List<String> expected =
          files.stream()
              .filter(file -> gone.stream().noneMatch(top -> (file + "/").startsWith(top + "/")))
              .toList();
      Bundle bundle =
          BundledFiles.pack(files.stream().map(GonePathsTest::split).toList())
              .setNotes(BundleNotes.getDefaultInstance())
              .build();

      Bundle left = new GonePaths(gone).sift(bundle).orElse(Bundle.getDefaultInstance());

      assertThat(FileRuns.expand(left.getSplitsList()))
          .as("%s without %s", files, gone)
          .extracting(split -> split.getFile().getPath())
          .isEqualTo(expected);
      assertThat(left.hasNotes()).isEqualTo(expected.equals(files));
    }
  }

  private static List<String> paths(Random random, int shallowest, int deepest, int count) {
    return Stream.generate(
            () ->
                random
                    .ints(random.nextInt(shallowest, deepest + 1), 0, NAMES.size())
                    .mapToObj(NAMES::get)
                    .collect(Collectors.joining()))
        .limit(count)
        .toList();
  }

  private static InputSplit split(String path) {
    return InputSplit.newBuilder()
        .setFile(FileRuns.file(path.getBytes(UTF_8), 1, 0, 10))
        .setEnd(10)
        .build();
  }
}
