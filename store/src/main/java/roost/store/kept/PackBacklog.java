package roost.store.kept;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import roost.wire.proto.KeptPack;

/**
 * Packs that wait in memory for the disk. While a job runs they are written only to make room, and
 * only up to a share of what it read. Thread-safe, and does no I/O.
 */
final class PackBacklog {
  static final long MOST_BYTES = 64 << 20;
  private static final double SHARE_OF_READS = 0.09;

  /** Charged for each pack, which thus pays for its seek and for its objects. */
  private static final int OVERHEAD_BYTES = 64 << 10;

  /** For workers that are never idle. It lets at most half a MiB a second through. */
  static final Duration LONGEST_WAIT = Duration.ofMinutes(2);

  private record Waiting(KeptPack pack, long since) {}

  private final Queue<Waiting> packs = new ArrayDeque<>();
  private long bytes;
  private long credit;

  /** Drops the pack if there is no room. A later job then decodes its cells again. */
  synchronized void offer(KeptPack pack, long now) {
    credit = Math.min(MOST_BYTES, credit + (long) (SHARE_OF_READS * pack.getSourceBytes()));
    if (bytes + cost(pack) <= MOST_BYTES) {
      packs.add(new Waiting(pack, now));
      bytes += cost(pack);
    }
  }

  synchronized boolean isCrowded() {
    return bytes > MOST_BYTES * 3 / 4;
  }

  /** The next pack to write, if one is due. */
  synchronized @Nullable KeptPack take(boolean idle, long now) {
    Waiting next = packs.peek();
    if (next == null) {
      return null;
    }
    long cost = cost(next.pack);
    if (!idle && now - next.since < LONGEST_WAIT.toNanos() && !(isCrowded() && credit >= cost)) {
      return null;
    }
    credit = Math.max(0, credit - cost);
    bytes -= cost;
    return packs.remove().pack;
  }

  private static long cost(KeptPack pack) {
    return (long) pack.getSerializedSize() + OVERHEAD_BYTES;
  }
}
