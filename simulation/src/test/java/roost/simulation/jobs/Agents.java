package roost.simulation.jobs;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import roost.simulation.meta.MetaCaller;
import roost.simulation.store.Machine;
import roost.simulation.store.Machines;
import roost.wire.proto.Attach;

/** The task side of every worker's latest process. */
public final class Agents implements Machines.Tenant {
  final int slots;
  final double pushChance;
  final long longestTaskNanos;
  private final Map<String, Agent> byName = new TreeMap<>();
  private Machines machines;

  /** A map's output is pushed to its homes with {@code pushChance}, and otherwise only pulled. */
  public Agents(int slots, double pushChance, long longestTaskNanos) {
    this.slots = slots;
    this.pushChance = pushChance;
    this.longestTaskNanos = longestTaskNanos;
  }

  public void runOn(Machines machines) {
    this.machines = machines;
  }

  @Override
  public void start(Machine machine, MetaCaller meta, long incarnation) {
    Attach identity =
        Attach.newBuilder()
            .setWorker(machine.info)
            .setSlots(slots)
            .setIncarnation(incarnation)
            .build();
    byName.put(machine.name(), new Agent(this, machines, meta, identity));
  }

  Agent get(String worker) {
    return byName.get(worker);
  }

  /** As when bits flip in shuffle files. */
  public void spoilShuffleData(String worker) {
    if (byName.containsKey(worker)) {
      get(worker).jobs.values().forEach(job -> job.slices.clear());
    }
  }

  public void breakSession(String worker) {
    if (byName.containsKey(worker)) {
      get(worker).link.breakOff();
    }
  }

  /** The live workers that hold something of a job. */
  public List<String> busy() {
    return byName.values().stream()
        .filter(agent -> agent.node.isAlive() && !agent.isIdle())
        .map(agent -> agent.node.name)
        .toList();
  }
}
