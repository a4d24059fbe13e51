package roost.runner.attempt;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.FileNotFoundException;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import roost.api.InputFormat;
import roost.api.Split;
import roost.wire.proto.FoundInputFile;

class InputFilesTest {
  private static final InputFormat<Split> FORMAT =
      new InputFormat<>() {
        @Override
        public void read(Split split, Sink<Split> records) {}

        @Override
        public String kind(String name) {
          return name.endsWith(".bcf") ? "binary" : "";
        }

        @Override
        public List<String> sideFiles(String name) {
          return name.endsWith(".bed") ? List.of("a.fam") : List.of();
        }
      };

  private static long reading(String path, Map<String, Integer> blocks) throws IOException {
    return filesIn(blocks).reading(path, FORMAT);
  }

  private static InputFiles filesIn(Map<String, Integer> blocks) {
    return new InputFiles(
        request -> {
          Integer block = blocks.get(request.getPath());
          if (block == null) {
            throw new FileNotFoundException(request.getPath());
          }
          FoundInputFile.Builder found = FoundInputFile.newBuilder();
          found.getFileBuilder().getDataBuilder().addExtentsBuilder().setBlock(block);
          return found.build();
        });
  }

  @Test
  void aReadingChangesWithItsSideFilesButNotWithItsFolder() throws IOException {
    assertThat(reading("/in/a.bed", Map.of("/in/a.fam", 1)))
        .isEqualTo(reading("/moved/a.bed", Map.of("/moved/a.fam", 1)))
        .isNotEqualTo(reading("/in/a.bed", Map.of("/in/a.fam", 2)))
        .isNotEqualTo(reading("/in/a.bed", Map.of()));
  }

  @Test
  void aReadingChangesWithItsKind() throws IOException {
    assertThat(reading("/in/a.vcf", Map.of())).isZero();
    assertThat(reading("/in/a.bcf", Map.of())).isNotZero();
  }

  @Test
  void anExcludedSideFileIsAbsentAlsoForWhatIsKept() throws IOException {
    InputFiles files = filesIn(Map.of("/in/a.fam", 1));
    files.excluded = "/in/a.fam"::equals;

    assertThat(files.beside("/in/a.bed", "a.fam")).isEmpty();
    assertThat(files.reading("/in/a.bed", FORMAT)).isEqualTo(reading("/in/a.bed", Map.of()));
  }
}
