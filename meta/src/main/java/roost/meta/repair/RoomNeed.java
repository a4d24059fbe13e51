package roost.meta.repair;

import java.util.Set;

/**
 * A group that lacks a copy would fit on a worker, if so many bytes went from that group or from
 * those that the worker holds.
 */
public record RoomNeed(int group, long bytes, Set<Integer> held) {
  public boolean gainsFrom(int other) {
    return other == group || held.contains(other);
  }
}
