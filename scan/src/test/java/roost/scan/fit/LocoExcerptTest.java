package roost.scan.fit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import roost.scan.MemorySplit;

class LocoExcerptTest {
  private static final String HEADER = "FID_IID 0_A \n";

  private static String excerpt(List<String> lines, int number) throws IOException {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    new LocoExcerpt(
            MemorySplit.whole("/Y.loco", (HEADER + String.join("", lines)).getBytes(UTF_8)),
            BitSet.valueOf(new long[] {1L << number}))
        .transferTo(out);
    return out.toString(UTF_8);
  }

  @Test
  void findsEachLineHoweverUnevenTheyAre() throws IOException {
    Random random = new Random(1);
    for (int file = 0; file < 10; file++) {
      List<String> lines =
          IntStream.rangeClosed(1, 23)
              .mapToObj(line -> line + " " + "7 ".repeat(1 << random.nextInt(19)) + "\n")
              .toList();
      for (int line = 1; line <= 23; line++) {
        assertThat(excerpt(lines, line)).isEqualTo(HEADER + lines.get(line - 1));
      }
    }
  }

  @Test
  void refusesAFileWithoutTheLine() {
    for (int line : new int[] {2, 4}) {
      assertThatThrownBy(() -> excerpt(List.of("1 0 \n", "3 0 \n"), line))
          .hasMessageContaining("/Y.loco is not as");
    }
  }
}
