package roost.runner.attempt;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.OutputStream;
import java.io.PrintWriter;
import org.junit.jupiter.api.Test;

class PartStreamTest {
  private final Progress progress = new Progress();
  private final PartStream part = new PartStream(OutputStream.nullOutputStream(), progress, 64);

  @Test
  void aSwallowedWriteToAClosedPartIsNotForgotten() {
    printAndClose("first");
    printAndClose("second");

    assertThatThrownBy(part::finish).hasMessageContaining("had closed");
  }

  @Test
  void norIsOneAfterTheOrderToStop() {
    progress.stop();
    printAndClose("line");

    assertThatThrownBy(part::finish).hasMessageContaining("stopped");
  }

  private void printAndClose(String line) {
    try (PrintWriter writer = new PrintWriter(part, false, UTF_8)) {
      writer.println(line);
    }
  }
}
