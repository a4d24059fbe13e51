package roost.scheduler.core;

import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import roost.wire.proto.Counter;

/** Totals by name, from which a task's counts can be taken out again without a trace. */
final class Counters {
  private static final class Total {
    long value;
    int contributions;
  }

  private final SortedMap<String, Total> totals = new TreeMap<>();

  void add(List<Counter> counters) {
    counters.forEach(counter -> apply(counter.getName(), counter.getValue(), 1));
  }

  void subtract(List<Counter> counters) {
    counters.forEach(counter -> apply(counter.getName(), -counter.getValue(), -1));
  }

  void subtract(Counters part) {
    part.totals.forEach((name, total) -> apply(name, -total.value, -total.contributions));
  }

  private void apply(String name, long value, int contributions) {
    Total total = totals.computeIfAbsent(name, _ -> new Total());
    total.value += value;
    total.contributions += contributions;
    if (total.contributions == 0) {
      totals.remove(name);
    }
  }

  List<Counter> toList() {
    return totals.entrySet().stream()
        .map(e -> Counter.newBuilder().setName(e.getKey()).setValue(e.getValue().value).build())
        .toList();
  }
}
