package roost.runner.attempt;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import roost.api.TaskContext;
import roost.wire.proto.Counter;

/** An attempt's counters. Thread-safe. */
public final class Counters {
  private static final int MOST_COUNTERS = 1000;

  /** No more fit the 8 MiB that a job's may take. */
  private static final int MOST_OF_A_JOB = 500_000;

  private static final int MOST_NAME_CHARS = 500;
  private static final List<String> OF_ROOST =
      List.of(TaskContext.FILES_READ, TaskContext.FILES_SKIPPED);

  private final Map<String, AtomicLong> values = new ConcurrentHashMap<>();

  private volatile int most = MOST_COUNTERS;

  /**
   * For a kept map, whose share of the input depends on what is kept. Each cell has a task's limit.
   */
  public void limitOnlyAsAJobs() {
    most = MOST_OF_A_JOB;
  }

  /** Refuses a new counter of a cell that has so many. */
  public static void requireRoomInCell(String name, int others) {
    if (others >= MOST_COUNTERS) {
      throw refusal(name, "a split", MOST_COUNTERS);
    }
  }

  private static IllegalArgumentException refusal(String name, String owner, int most) {
    return new IllegalArgumentException(
        "Cannot count \"%s\": %s may have %d counters, with names of up to %d characters"
            .formatted(LogTail.shorten(name, 80), owner, most, MOST_NAME_CHARS));
  }

  void add(String name, long amount) {
    AtomicLong value = values.get(name);
    if (value == null) {
      long own = OF_ROOST.stream().filter(values::containsKey).count();
      if (values.size() - own >= most || name.length() > MOST_NAME_CHARS) {
        throw refusal(name, "a task", most);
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
