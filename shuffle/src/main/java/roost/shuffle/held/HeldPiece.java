package roost.shuffle.held;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;
import roost.wire.Checksums;

/** A part of one map's output for one partition. It starts in memory, and may move to a spill. */
public final class HeldPiece {
  private final int map;
  private final int partition;
  private final int length;
  private final int checksum;

  /** Set before {@link #bytes} is cleared, so a piece with neither has been released. */
  @Nullable SpillFile spill;

  long offset;

  /** Its number among the pieces that its job has held here. */
  int arrival;

  volatile byte @Nullable [] bytes;

  public HeldPiece(int map, int partition, int checksum, byte[] bytes) {
    this.map = map;
    this.partition = partition;
    this.length = bytes.length;
    this.checksum = checksum;
    this.bytes = bytes;
  }

  public int map() {
    return map;
  }

  public int partition() {
    return partition;
  }

  public int length() {
    return length;
  }

  public int checksum() {
    return checksum;
  }

  /** Whether the buffer's remaining bytes are this piece's. */
  public boolean matches(ByteBuffer payload) {
    return Checksums.of(payload) == checksum;
  }
}
