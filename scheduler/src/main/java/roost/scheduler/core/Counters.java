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
    apply(counters, 1);
  }

  void subtract(List<Counter> counters) {
    apply(counters, -1);
  }

  private void apply(List<Counter> counters, int sign) {
    for (Counter counter : counters) {
      Total total = totals.computeIfAbsent(counter.getName(), _ -> new Total());
      total.value += sign * counter.getValue();
      total.contributions += sign;
      if (total.contributions == 0) {
        totals.remove(counter.getName());
      }
    }
  }

  List<Counter> toList() {
    return totals.entrySet().stream()
        .map(e -> Counter.newBuilder().setName(e.getKey()).setValue(e.getValue().value).build())
        .toList();
  }
}
