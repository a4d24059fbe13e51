package roost.simulation.world;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** One run's clock and randomness, the steps that are due, and a record of what has happened. */
public final class World {
  public static final long MILLI = 1_000_000;
  public static final long SECOND = 1000 * MILLI;

  private record Step(long at, long order, Runnable run) implements Comparable<Step> {
    @Override
    public int compareTo(Step other) {
      return at != other.at ? Long.compare(at, other.at) : Long.compare(order, other.order);
    }
  }

  public final SplittableRandom random;
  private final boolean traced;
  private final Queue<Step> steps = new PriorityQueue<>();
  private final Map<RarePath, Long> reached = new EnumMap<>(RarePath.class);
  private Runnable check = () -> {};
  private long now;
  private long added;
  private long events;
  private long fingerprint;

  /** If {@code traced}, notes are printed. That changes nothing else. */
  public World(long seed, boolean traced) {
    this.random = new SplittableRandom(seed);
    this.traced = traced;
  }

  public long now() {
    return now;
  }

  public void after(long nanos, Runnable run) {
    steps.add(new Step(now + nanos, added++, run));
  }

  public void afterEveryEvent(Runnable check) {
    this.check = check;
  }

  public void runFor(long nanos) {
    runUntil(() -> false, nanos);
  }

  /** Returns false if the time ran out. Looks at the condition once in a simulated second. */
  public boolean runUntil(BooleanSupplier done, long mostNanos) {
    for (long end = now + mostNanos; !done.getAsBoolean(); ) {
      if (now >= end) {
        return false;
      }
      advanceTo(Math.min(end, now + SECOND));
    }
    return true;
  }

  private void advanceTo(long time) {
    while (!steps.isEmpty() && steps.element().at <= time) {
      Step step = steps.remove();
      now = step.at;
      events++;
      fingerprint = 31 * fingerprint + now;
      step.run.run();
      check.run();
    }
    now = time;
  }

  public boolean chance(double probability) {
    return random.nextDouble() < probability;
  }

  /** Every order of magnitude between the two is as likely. */
  public long between(long least, long most) {
    return (long) (least * StrictMath.pow((double) most / least, random.nextDouble()));
  }

  public <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  public <T> List<T> shuffled(Collection<T> items) {
    List<T> list = new ArrayList<>(items);
    Collections.shuffle(list, random);
    return list;
  }

  public void reach(RarePath path) {
    reached.merge(path, 1L, Long::sum);
    note(path::name);
  }

  public void note(Supplier<String> text) {
    if (traced) {
      System.out.printf("%9.4f %s%n", (double) now / SECOND, text.get().replaceAll("\\s+", " "));
    }
  }

  /** Makes these bytes a part of what a replay must repeat. */
  public void record(byte[] bytes) {
    fingerprint = 31 * fingerprint + Arrays.hashCode(bytes);
  }

  public Totals totals() {
    return new Totals(1, events, now / SECOND, fingerprint, Map.copyOf(reached));
  }
}
