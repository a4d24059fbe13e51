package roost.simulation.scale;

import static roost.simulation.world.World.SECOND;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import java.util.stream.LongStream;
import roost.simulation.meta.Meter;
import roost.simulation.world.World;

/** The real CPU time that each kind of work takes in each simulated second. */
final class CpuMeter implements Meter {
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private final World world;
  private final Map<Work, Map<Long, Long>> nanosBySecond = new EnumMap<>(Work.class);

  CpuMeter(World world) {
    this.world = world;
  }

  @Override
  public <T, E extends Exception> T time(Work work, Call<T, E> call) throws E {
    long start = THREADS.getCurrentThreadCpuTime();
    try {
      return call.run();
    } finally {
      long nanos = THREADS.getCurrentThreadCpuTime() - start;
      seconds(work).merge(world.now() / SECOND, nanos, Long::sum);
    }
  }

  double totalSeconds(Work work) {
    return (double) seconds(work).values().stream().mapToLong(Long::longValue).sum() / SECOND;
  }

  void reset() {
    nanosBySecond.clear();
  }

  /** How busy a thread would have been, from {@code firstSecond} until now. */
  String describe(Work work, long firstSecond) {
    Map<Long, Long> busy = seconds(work);
    List<Long> idlestFirst =
        LongStream.range(firstSecond, world.now() / SECOND)
            .boxed()
            .sorted(Comparator.comparing(second -> busy.getOrDefault(second, 0L)))
            .toList();
    ToDoubleFunction<Long> percent = second -> 100.0 * busy.getOrDefault(second, 0L) / SECOND;
    return "%-17s busy %.2f%% on average, %.1f%% at the 99th percentile, %.0f%% in second %d; %d seconds over 50%%"
        .formatted(
            work,
            100 * totalSeconds(work) / idlestFirst.size(),
            percent.applyAsDouble(idlestFirst.get(idlestFirst.size() * 99 / 100)),
            percent.applyAsDouble(idlestFirst.getLast()),
            idlestFirst.getLast() - firstSecond,
            idlestFirst.stream().filter(second -> percent.applyAsDouble(second) > 50).count());
  }

  private Map<Long, Long> seconds(Work work) {
    return nanosBySecond.computeIfAbsent(work, _ -> new HashMap<>());
  }
}
