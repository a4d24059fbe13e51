package roost.runner.attempt;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import roost.api.TaskContext;
import roost.wire.proto.Counter;

/** An attempt's counters. Thread-safe. */
final class Counters {
  private static final int MOST_COUNTERS = 1000;
  private static final int MOST_NAME_CHARS = 500;
  private static final List<String> OF_ROOST =
      List.of(TaskContext.FILES_READ, TaskContext.FILES_SKIPPED);

  private final Map<String, AtomicLong> values = new ConcurrentHashMap<>();

  void add(String name, long amount) {
    AtomicLong value = values.get(name);
    if (value == null) {
      long own = OF_ROOST.stream().filter(values::containsKey).count();
      if (values.size() - own >= MOST_COUNTERS || name.length() > MOST_NAME_CHARS) {
        throw new IllegalArgumentException(
            "Cannot count \"%s\": a task may have %d counters, with names of up to %d characters"
                .formatted(LogTail.shorten(name, 80), MOST_COUNTERS, MOST_NAME_CHARS));
      }
      value = values.computeIfAbsent(name, _ -> new AtomicLong());
    }
    value.addAndGet(amount);
  }

  List<Counter> toList() {
    return new TreeMap<>(values)
        .entrySet().stream()
            .map(e -> Counter.newBuilder().setName(e.getKey()).setValue(e.getValue().get()).build())
            .toList();
  }
}
