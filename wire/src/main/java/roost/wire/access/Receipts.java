package roost.wire.access;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.List;
import roost.wire.proto.WriteReceipt;

/** Signs and checks receipts with the cluster's secret, which no client or task has. */
public record Receipts(Credential secret) {
  private static final int SIGNATURE_BYTES = 16;

  public WriteReceipt issue(long block, long start, long end, List<Long> shortFrameEnds) {
    ByteBuffer range = ByteBuffer.allocate(Long.BYTES * (3 + shortFrameEnds.size()));
    range.putLong(block).putLong(start).putLong(end);
    shortFrameEnds.forEach(range::putLong);
    return WriteReceipt.newBuilder()
        .setBlock(block)
        .setStart(start)
        .setEnd(end)
        .addAllShortFrameEnds(shortFrameEnds)
        .setSignature(
            ByteString.copyFrom(secret.sign("receipt", range.array()), 0, SIGNATURE_BYTES))
        .build();
  }

  public boolean isGenuine(WriteReceipt receipt) {
    WriteReceipt genuine =
        issue(
            receipt.getBlock(),
            receipt.getStart(),
            receipt.getEnd(),
            receipt.getShortFrameEndsList());
    return MessageDigest.isEqual(
        genuine.getSignature().toByteArray(), receipt.getSignature().toByteArray());
  }
}
