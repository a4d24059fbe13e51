package roost.store.read;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/** Counts a holder's recent requests for each chunk, to tell when caches should take over. */
final class Heat {
  static final int COLD_READS = 2;
  static final Duration MEMORY = Duration.ofSeconds(60);
  private static final int MOST_CHUNKS = 4096;

  private record Place(long block, long offset) {}

  private record Count(int reads, long lastRead) {}

  private final SequencedMap<Place, Count> recent = new LinkedHashMap<>();

  /** Counts one more read, and says whether it is one too many. */
  synchronized boolean isHotAfterRead(long block, long offset, long now) {
    Place place = new Place(block, offset);
    Count last = recent.remove(place);
    int before = last == null || now - last.lastRead() > MEMORY.toNanos() ? 0 : last.reads();
    recent.put(place, new Count(Math.min(before, COLD_READS) + 1, now));
    if (recent.size() > MOST_CHUNKS) {
      recent.pollFirstEntry();
    }
    return before >= COLD_READS;
  }
}
