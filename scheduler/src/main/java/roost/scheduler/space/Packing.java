package roost.scheduler.space;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Fits partitions of known sizes into the room that workers have for them. */
final class Packing {
  /** A partition, at the size that it will reach. */
  record Item(int partition, String home, long bytes) {}

  private Packing() {}

  /**
   * Returns a home for each, or nothing if they don't fit. The largest go first, each to the worker
   * that has most room left.
   *
   * @param stay whether those that fit where they are are left there
   */
  static Map<Integer, String> pack(List<Item> items, Map<String, Long> room, boolean stay) {
    Map<String, Long> left = new TreeMap<>(room);
    Map<Integer, String> homes = new TreeMap<>();
    List<Item> moving = new ArrayList<>();
    for (Item item :
        items.stream().sorted(Comparator.comparingLong(each -> -each.bytes)).toList()) {
      if (stay && left.getOrDefault(item.home, 0L) >= item.bytes) {
        left.merge(item.home, -item.bytes, Long::sum);
        homes.put(item.partition, item.home);
      } else {
        moving.add(item);
      }
    }
    for (Item item : moving) {
      var roomiest = left.entrySet().stream().max(Map.Entry.comparingByValue()).orElse(null);
      if (roomiest == null || roomiest.getValue() < item.bytes) {
        return Map.of();
      }
      left.merge(roomiest.getKey(), -item.bytes, Long::sum);
      homes.put(item.partition, roomiest.getKey());
    }
    return homes;
  }
}
