package roost.store.read;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import roost.wire.proto.ReadRequest;

/**
 * Counts a holder's recent requests, to tell when caches should take over. One hot chunk makes its
 * whole extent hot: the same crowd is about to ask for the rest.
 */
final class Heat {
  static final int COLD_READS = 2;
  static final Duration MEMORY = Duration.ofSeconds(60);
  private static final int MOST_PLACES = 4096;

  private record Place(long block, long offset, boolean wholeExtent) {}

  private record Count(int reads, long lastRead) {}

  private final SequencedMap<Place, Count> recent = new LinkedHashMap<>();

  /** Counts one more read, and says whether it is one too many. */
  synchronized boolean isHotAfter(ReadRequest read, long now) {
    Place chunk = new Place(read.getBlock(), read.getOffset(), false);
    Place extent = new Place(read.getBlock(), read.getExtent().getOffset(), true);
    boolean hot = reads(extent, now) > 0 || reads(chunk, now) >= COLD_READS;
    Place counted = hot ? extent : chunk;
    recent.putLast(counted, new Count(hot ? 1 : reads(chunk, now) + 1, now));
    if (recent.size() > MOST_PLACES) {
      recent.pollFirstEntry();
    }
    return hot;
  }

  private int reads(Place place, long now) {
    Count count = recent.get(place);
    return count == null || now - count.lastRead() > MEMORY.toNanos() ? 0 : count.reads();
  }
}
