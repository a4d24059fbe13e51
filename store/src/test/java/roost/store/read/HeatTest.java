package roost.store.read;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import roost.wire.proto.Extent;
import roost.wire.proto.ReadRequest;

class HeatTest {
  private final Heat heat = new Heat();

  @Test
  void readingThroughAFileNeverHeatsIt() {
    for (int offset = 0; offset < 100; offset++) {
      assertThat(heat.isHotAfter(read(0, offset), 0)).isFalse();
    }
  }

  @Test
  void aThirdReadHeatsItsExtentAloneAndOnlyForAWhile() {
    assertThat(heat.isHotAfter(read(0, 10), 0)).isFalse();
    assertThat(heat.isHotAfter(read(0, 10), 0)).isFalse();
    assertThat(heat.isHotAfter(read(0, 10), 0)).isTrue();
    assertThat(heat.isHotAfter(read(0, 20), 0)).isTrue();
    assertThat(heat.isHotAfter(read(500, 500), 0)).isFalse();
    assertThat(heat.isHotAfter(read(0, 10), Heat.MEMORY.toNanos() + 1)).isFalse();
  }

  private static ReadRequest read(long extentOffset, long offset) {
    return ReadRequest.newBuilder()
        .setExtent(Extent.newBuilder().setOffset(extentOffset))
        .setOffset(offset)
        .build();
  }
}
