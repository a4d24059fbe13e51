package roost.scheduler.core.figures;

import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import roost.wire.proto.Counter;

/** Totals by name, from which a task's counts can be taken out again without a trace. */
public final class Counters {
  private static final class Total {
    long value;
    int contributions;
  }

  private final SortedMap<String, Total> totals = new TreeMap<>();

  public void add(List<Counter> counters) {
    counters.forEach(counter -> apply(counter.getName(), counter.getValue(), 1));
  }

  public void subtract(List<Counter> counters) {
    counters.forEach(counter -> apply(counter.getName(), -counter.getValue(), -1));
  }

  public void subtract(Counters part) {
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

  public List<Counter> toList() {
    return totals.entrySet().stream()
        .map(e -> Counter.newBuilder().setName(e.getKey()).setValue(e.getValue().value).build())
        .toList();
  }
}
