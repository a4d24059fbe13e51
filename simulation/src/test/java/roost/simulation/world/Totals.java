package roost.simulation.world;

import java.util.Map;
import java.util.TreeMap;

/**
 * What some runs came to.
 *
 * @param fingerprint a hash of every event's time and every log entry
 */
public record Totals(
    long seeds, long events, long seconds, long fingerprint, Map<RarePath, Long> reached) {
  public static final Totals NONE = new Totals(0, 0, 0, 0, Map.of());

  public Totals plus(Totals other) {
    Map<RarePath, Long> both = new TreeMap<>(reached);
    other.reached.forEach((path, count) -> both.merge(path, count, Long::sum));
    return new Totals(
        seeds + other.seeds,
        events + other.events,
        seconds + other.seconds,
        fingerprint + other.fingerprint,
        both);
  }
}
