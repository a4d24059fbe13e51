package roost.store.kept;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import roost.wire.proto.KeptPack;

/** Packs that wait in memory until no job wants the disk. Thread-safe, and does no I/O. */
final class PackBacklog {
  /** The last pack may go beyond it. */
  private static final long MOST_BYTES = 16 << 20;

  /** Charged for each pack, which thus pays for its seek and for its objects. */
  private static final int OVERHEAD_BYTES = 64 << 10;

  /** For workers that are never idle. */
  static final Duration LONGEST_WAIT = Duration.ofMinutes(2);

  private record Waiting(KeptPack pack, long since) {}

  private final Queue<Waiting> packs = new ArrayDeque<>();
  private long bytes;

  /** Returns whether there was room. */
  synchronized boolean offer(KeptPack pack, long now) {
    if (isFull()) {
      return false;
    }
    packs.add(new Waiting(pack, now));
    bytes += cost(pack);
    return true;
  }

  synchronized boolean isFull() {
    return bytes >= MOST_BYTES;
  }

  /** The next pack to write, if one is due. */
  synchronized @Nullable KeptPack take(boolean idle, long now) {
    Waiting next = packs.peek();
    if (next == null || (!idle && now - next.since < LONGEST_WAIT.toNanos())) {
      return null;
    }
    bytes -= cost(next.pack);
    return packs.remove().pack;
  }

  private static long cost(KeptPack pack) {
    return (long) pack.getSerializedSize() + OVERHEAD_BYTES;
  }
}
