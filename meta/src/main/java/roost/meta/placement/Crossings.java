package roost.meta.placement;

import java.util.HashMap;
import java.util.Map;

/**
 * When each rack last began a block whose third copy went to each other rack. Writers that start
 * together would otherwise crowd some links and leave others idle (journal/sort-on-full-links.md).
 */
final class Crossings {
  record Way(String from, String to) {}

  private final Map<Way, Long> lastUses = new HashMap<>();
  private long uses;

  /** Higher is later, and 0 is never. */
  long lastUse(Way way) {
    return lastUses.getOrDefault(way, 0L);
  }

  void use(Way way) {
    lastUses.put(way, ++uses);
  }
}
