package roost.simulation.store;

import static roost.simulation.world.World.SECOND;

import roost.simulation.world.Node;
import roost.wire.proto.WorkerInfo;

/** A worker's machine: its disk, and the process that runs on it now or ran last. */
public final class Machine {
  /** Silence takes 3 s to tell. Before that a report may be late, and after it the log slow. */
  public static final long LONGEST_UNNOTICED_DEATH = 20 * SECOND;

  /** Longer than any absence is held against a worker. */
  private static final long STEADY_NANOS = 15 * SECOND;

  public final WorkerInfo info;
  public final Disk disk;
  public boolean slow;

  /** How long it takes to verify or fetch a block, beyond its disk's usual delay. */
  public long mendNanos;

  private final Machines machines;
  private Store store;
  private boolean lostForGood;
  private boolean crashed;
  private long lastServed;
  private long registeredAt;
  private long answeredAt;
  private long answeredSince;

  Machine(Machines machines, WorkerInfo info, Disk disk) {
    this.machines = machines;
    this.info = info;
    this.disk = disk;
    store = new Store(machines, this);
  }

  public String name() {
    return info.getName();
  }

  public Node node() {
    return store.node;
  }

  Store store() {
    return store;
  }

  public void start() {
    if (!node().isAlive() && !lostForGood) {
      store = new Store(machines, this);
    }
  }

  public void crash() {
    lastServed = machines.meta.world.now() - downNanos();
    crashed = true;
    node().kill();
    disk.losePower();
  }

  public void destroy() {
    crash();
    disk.restore(new Disk.Image());
    lostForGood = true;
  }

  /** From now on each of its processes exits once it has registered, and another is started. */
  public void failToStartForEver() {
    destroy();
    restartInVain();
  }

  private void restartInVain() {
    node().kill();
    store = new Store(machines, this);
    machines.meta.world.after(machines.meta.world.between(SECOND, 6 * SECOND), this::restartInVain);
  }

  public boolean isLostForGood() {
    return lostForGood;
  }

  /** Whether the leader knows of this process, and so has sealed what an earlier one had open. */
  public boolean isRegistered() {
    return node().isAlive() && store.incarnation != 0;
  }

  /** For how long it has had no registered process since it crashed. */
  public long downNanos() {
    return crashed ? machines.meta.world.now() - lastServed : 0;
  }

  /** Whether it has a good copy, or a leader that decided at that moment couldn't know better. */
  public boolean mayPassForKeeper(Place place, long nanos) {
    long knownUntil = registeredAt < nanos - SECOND ? registeredAt : 0;
    return disk.keeps(place)
        || disk.hidesLossOf(place)
        || disk.hasLostSince(place, Math.max(knownUntil, nanos - LONGEST_UNNOTICED_DEATH));
  }

  /** Whether its reports have been answered for a good while, without a gap. */
  public boolean hasLongReported() {
    long now = machines.meta.world.now();
    return now - answeredAt < 2 * SECOND && now - answeredSince > STEADY_NANOS;
  }

  void answered() {
    long now = machines.meta.world.now();
    answeredSince = now - answeredAt < 2 * SECOND ? answeredSince : now;
    answeredAt = now;
  }

  void registered() {
    crashed = false;
    registeredAt = machines.meta.world.now();
    answeredSince = registeredAt;
  }
}
