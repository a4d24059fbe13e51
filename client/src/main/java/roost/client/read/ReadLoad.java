package roost.client.read;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * What one client's reads ask of the holders. Asking a second holder early helps while few reads do
 * so. Where most are late, it would triple what made them late. Thread-safe.
 */
final class ReadLoad {
  /** A few requests at once are no load, and are better sent where there are connections. */
  private static final int STREAMS_PER_STEP = 8;

  private static final int READS_PER_EARLY_TRY = 10;
  private static final int MOST_SAVED_READS = 32 * READS_PER_EARLY_TRY;

  private final Map<String, Integer> streams = new ConcurrentHashMap<>();
  private int savedReads = MOST_SAVED_READS;

  void began(String worker) {
    streams.merge(worker, 1, Integer::sum);
  }

  void ended(String worker) {
    streams.computeIfPresent(worker, (name, count) -> count == 1 ? null : count - 1);
  }

  /** It rises with the requests that the worker has yet to answer. */
  int levelAt(String worker) {
    return streams.getOrDefault(worker, 0) / STREAMS_PER_STEP;
  }

  synchronized void smallReadDone() {
    savedReads = Math.min(MOST_SAVED_READS, savedReads + 1);
  }

  /** Whether a read that is only late may ask another holder. */
  synchronized boolean takeEarlyTry() {
    boolean granted = savedReads >= READS_PER_EARLY_TRY;
    savedReads -= granted ? READS_PER_EARLY_TRY : 0;
    return granted;
  }
}
