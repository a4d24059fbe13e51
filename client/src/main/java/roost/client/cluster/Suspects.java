package roost.client.cluster;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The workers that lately failed or stalled this client, which it tries last. Thread-safe. */
public final class Suspects {
  private static final long MEMORY_NANOS = Duration.ofSeconds(15).toNanos();

  private final Map<String, Long> sinceNanos = new ConcurrentHashMap<>();

  public void add(String worker) {
    sinceNanos.put(worker, System.nanoTime());
  }

  public void remove(String worker) {
    sinceNanos.remove(worker);
  }

  /** The time since the last was added. */
  public long ageMillis() {
    long now = System.nanoTime();
    long nanos = sinceNanos.values().stream().mapToLong(since -> now - since).min().orElse(0);
    return Duration.ofNanos(nanos).toMillis();
  }

  public List<String> names() {
    long now = System.nanoTime();
    sinceNanos.values().removeIf(since -> now - since > MEMORY_NANOS);
    return List.copyOf(sinceNanos.keySet());
  }
}
