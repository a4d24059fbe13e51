package roost.simulation.store;

import static roost.simulation.world.World.SECOND;

import roost.simulation.world.Node;
import roost.wire.proto.WorkerInfo;

/** A worker's machine: its disk, and the process that runs on it now or ran last. */
public final class Machine {
  public final WorkerInfo info;
  public final Disk disk;
  public boolean slow;
  private final Machines machines;
  private Store store;
  private boolean lostForGood;
  private boolean crashed;
  private long lastServed;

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

  void registered() {
    crashed = false;
  }
}
