package roost.simulation.world;

import static roost.simulation.world.World.MILLI;
import static roost.simulation.world.World.SECOND;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Delays, loses, repeats and so reorders messages, and cuts nodes off. */
public final class Network {
  /** The chance for each message of being lost, of being held up for seconds, and of a repeat. */
  public record Weather(double loss, double delay, double repeat) {
    public static final Weather FAIR = new Weather(0, 0, 0);
  }

  /**
   * Nothing gets out of {@code side}, or nothing gets in, or both, unless the other end is spared.
   */
  public record Partition(
      Set<String> side, boolean blocksOut, boolean blocksIn, Predicate<String> spared) {
    public Partition(Set<String> side, boolean blocksOut, boolean blocksIn) {
      this(side, blocksOut, blocksIn, _ -> false);
    }
  }

  private final World world;
  private final List<Partition> partitions = new ArrayList<>();
  private Weather weather = Weather.FAIR;

  public Network(World world) {
    this.world = world;
  }

  public void setWeather(Weather weather) {
    this.weather = weather;
  }

  public void cut(Partition partition, long nanos) {
    partitions.add(partition);
    world.after(nanos, () -> partitions.remove(partition));
  }

  public void heal() {
    partitions.clear();
    weather = Weather.FAIR;
  }

  boolean drops(Node from, Node to) {
    for (Partition partition : partitions) {
      boolean leaving = partition.side.contains(from.name);
      if (leaving != partition.side.contains(to.name)
          && !partition.spared.test(leaving ? to.name : from.name)
          && (leaving ? partition.blocksOut : partition.blocksIn)) {
        return true;
      }
    }
    return world.chance(weather.loss);
  }

  long delay() {
    return world.chance(weather.delay)
        ? world.between(10 * MILLI, 8 * SECOND)
        : world.random.nextLong(MILLI / 10, 2 * MILLI);
  }

  public void send(Node from, Node to, Runnable delivery) {
    if (!drops(from, to)) {
      to.after(delay(), delivery);
    }
  }

  /**
   * A request and its reply. A request that was given up may still be served.
   *
   * @param done gets the first reply, or null if none came in time
   */
  public <R> void call(
      Node from, Node to, long timeout, Consumer<Consumer<R>> serve, Consumer<R> done) {
    exchange(from, to, timeout, serve, done, false);
  }

  /** Like {@link #call}, but the request may arrive again much later. */
  public <R> void callRepeatable(
      Node from, Node to, long timeout, Consumer<Consumer<R>> serve, Consumer<R> done) {
    exchange(from, to, timeout, serve, done, world.chance(weather.repeat));
  }

  private <R> void exchange(
      Node from,
      Node to,
      long timeout,
      Consumer<Consumer<R>> serve,
      Consumer<R> done,
      boolean twice) {
    Queue<Consumer<R>> caller = new ArrayDeque<>(List.of(done));
    Consumer<R> once =
        reply -> {
          if (!caller.isEmpty()) {
            caller.remove().accept(reply);
          }
        };
    Runnable request = () -> serve.accept(reply -> send(to, from, () -> once.accept(reply)));
    send(from, to, request);
    if (twice) {
      to.after(world.between(MILLI, 25 * SECOND), request);
    }
    boolean refused = !to.isAlive() && world.chance(0.8);
    from.after(refused ? MILLI : timeout, () -> once.accept(null));
  }
}
