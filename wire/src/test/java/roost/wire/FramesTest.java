package roost.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;

class FramesTest {
  private static final long BLOCK = Frames.blockId(7, 3);
  private static final long OFFSET = 1000;
  private static final int LENGTH = 5;

  private final ByteBuffer frame = ByteBuffer.allocate(Frames.HEADER_BYTES + LENGTH);

  FramesTest() {
    frame.put(Frames.HEADER_BYTES, new byte[] {1, 2, 3, 4, 5});
    Frames.seal(frame, 0, LENGTH, BLOCK, OFFSET);
  }

  @Test
  void anyFlippedBitIsCaught() throws RoostException {
    assertThat(Frames.verify(frame, 0, BLOCK, OFFSET)).isEqualTo(LENGTH);
    for (int bit = 0; bit < frame.limit() * 8; bit++) {
      byte[] bytes = frame.array().clone();
      bytes[bit / 8] ^= (byte) (1 << (bit % 8));
      assertCorrupt(ByteBuffer.wrap(bytes), BLOCK, OFFSET);
    }
  }

  @Test
  void aFrameFromAnotherPlaceIsCaught() {
    assertCorrupt(frame, BLOCK + 1, OFFSET);
    assertCorrupt(frame, BLOCK, OFFSET + 1);
  }

  @Test
  void holesAndCutFramesAreCaught() {
    assertCorrupt(ByteBuffer.allocate(100), BLOCK, OFFSET);
    for (int length = 1; length < frame.limit(); length++) {
      assertCorrupt(frame.slice(0, length), BLOCK, OFFSET);
    }
  }

  @Test
  void eachStartedFrameCostsAHeader() {
    assertThat(Frames.storedLength(0)).isZero();
    assertThat(Frames.storedLength(65_536)).isEqualTo(65_544);
    assertThat(Frames.storedLength(65_537)).isEqualTo(65_553);
  }

  private static void assertCorrupt(ByteBuffer bytes, long block, long offset) {
    assertThatThrownBy(() -> Frames.verifyAll(bytes, block, offset))
        .hasMessageContaining("Bad checksum");
  }
}
