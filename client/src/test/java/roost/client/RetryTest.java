package roost.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import roost.wire.Frames;
import roost.wire.proto.ErrorCode;

/** A caller repeats a call that failed. */
class RetryTest extends ClusterTestBase {
  @Test
  void aSecondCloseDoesNotPassForASave() throws IOException {
    RoostOutputStream out = client.create("/f");
    out.write(1);
    cluster.meta.commitsLeft.set(0);
    assertFails(ErrorCode.UNAVAILABLE, "No quorum", out::close);
    cluster.meta.commitsLeft.set(10);
    assertThatThrownBy(out::close).hasMessageContaining("Create the file again");
    assertThat(client.exists("/f")).isFalse();
  }

  @Test
  void aTransferGoesOnWhereItFailed() throws IOException {
    byte[] content = FakeCluster.bytes(5_000_000);
    FakeCluster.write(client, "/f", content);
    ByteArrayOutputStream copy = new ByteArrayOutputStream();
    try (RoostInputStream in = client.open("/f")) {
      flipABitOfEachCopy();
      assertFails(ErrorCode.UNAVAILABLE, "good copy", () -> in.transferTo(copy));
      flipABitOfEachCopy();
      in.transferTo(copy);
    }
    assertThat(Arrays.mismatch(copy.toByteArray(), content)).isEqualTo(-1);
  }

  private void flipABitOfEachCopy() throws IOException {
    for (FakeWorker holder : cluster.members(1)) {
      holder.flipBit(Frames.blockId(1, 1), 4_500_000);
    }
  }
}
