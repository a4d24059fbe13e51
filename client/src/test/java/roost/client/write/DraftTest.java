package roost.client.write;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import roost.wire.Checksums;
import roost.wire.proto.Extent;
import roost.wire.proto.FileData;

class DraftTest {
  private static final List<String> PIECES = List.of("first", "second", "third");

  @Test
  void aJoinedFileHasTheChecksumOfAllItsBytes() {
    assertThat(joinedWithoutChecksumOf(-1).getCrc32C()).isEqualTo(crc(String.join("", PIECES)));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void itHasNoneIfAPieceHasNone(int piece) {
    assertThat(joinedWithoutChecksumOf(piece).hasCrc32C()).isFalse();
  }

  private static FileData joinedWithoutChecksumOf(int bare) {
    Draft whole = new Draft();
    for (int i = 0; i < PIECES.size(); i++) {
      String text = PIECES.get(i);
      FileData.Builder piece =
          FileData.newBuilder()
              .setSize(text.length())
              .addExtents(Extent.newBuilder().setBlock(i + 1).setLength(text.length()));
      whole.append((i == bare ? piece : piece.setCrc32C(crc(text))).build());
    }
    return whole.build();
  }

  private static int crc(String text) {
    return Checksums.of(ByteString.copyFromUtf8(text));
  }
}
