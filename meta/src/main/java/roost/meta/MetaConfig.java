package roost.meta;

import java.nio.file.Path;
import java.time.Duration;
import java.util.SortedMap;
import roost.wire.access.Security;

/**
 * The settings of one metadata node.
 *
 * @param listen the address to bind
 * @param addressesByName every member, this one included, as others reach it
 * @param repairDelay how long a worker is silent before its groups move
 * @param deleteDelay how long workers keep garbage; it also scales writers' leases
 */
public record MetaConfig(
    String name,
    Path folder,
    String listen,
    SortedMap<String, String> addressesByName,
    Security security,
    long blockSize,
    Duration repairDelay,
    Duration deleteDelay) {
  private static final long LEAST_BLOCK_SIZE = 128 << 10;
  private static final long MOST_BLOCK_SIZE = 64L << 30;

  public MetaConfig {
    if (blockSize < LEAST_BLOCK_SIZE || blockSize > MOST_BLOCK_SIZE) {
      throw new IllegalArgumentException(
          "The block size must be from 128k to 64g, and is " + blockSize + " bytes");
    }
    if (repairDelay.isNegative() || deleteDelay.isNegative()) {
      throw new IllegalArgumentException("The repair and delete delays cannot be negative");
    }
  }

  /** Leaves the secret out. */
  @Override
  public String toString() {
    return "%s on %s, folder %s, members %s, block size %d, repair delay %s, delete delay %s"
        .formatted(name, listen, folder, addressesByName, blockSize, repairDelay, deleteDelay);
  }
}
