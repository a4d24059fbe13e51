package roost.shuffle.task;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import roost.api.Bytes;
import roost.shuffle.records.SortedRecords;

class CombinerBufferTest {
  private static final Bytes KEY = Bytes.of("key");

  @Test
  void onlyTheLimitsDecideWhatEachCallSees() throws IOException {
    List<String> calls = new ArrayList<>();
    CombinerBuffer buffer =
        new CombinerBuffer(
            2,
            (partition, records) -> {
              int count = 0;
              while (records.next()) {
                count++;
              }
              calls.add(partition + ":" + count);
            });
    for (int i = 0; i < SortedRecords.MOST_RECORDS + 3; i++) {
      buffer.add(i % 2, KEY, KEY);
    }
    Bytes large = Bytes.of(new byte[50 << 20]);
    for (int i = 0; i < 3; i++) {
      buffer.add(0, KEY, large);
    }
    buffer.drain();
    assertThat(calls).containsExactly("0:1048576", "1:1048576", "0:4", "1:1", "0:1");
  }

  @Test
  void aSwallowedFailureStillFailsTheMap() throws IOException {
    CombinerBuffer buffer =
        new CombinerBuffer(
            1,
            (_, _) -> {
              throw new IOException("once");
            });
    buffer.add(0, KEY, KEY);
    assertThatThrownBy(buffer::drain).hasMessage("once");
    assertThatThrownBy(buffer::drain).hasMessageContaining("lost records");
  }
}
