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
  public static final String JOB_CODE = "simulated";

  final int slots;
  final double eagerness;
  final long longestTaskNanos;
  private final Map<String, Agent> byName = new TreeMap<>();
  private Machines machines;

  /** While maps run, a home takes each chance to pull with a probability of {@code eagerness}. */
  public Agents(int slots, double eagerness, long longestTaskNanos) {
    this.slots = slots;
    this.eagerness = eagerness;
    this.longestTaskNanos = longestTaskNanos;
  }

  public void runOn(Machines machines) {
    this.machines = machines;
  }

  @Override
  public void start(Machine machine, MetaCaller meta, long incarnation) {
    Attach identity =
        Attach.newBuilder()
            .setJobCode(JOB_CODE)
            .setWorker(machine.info)
            .setSlots(slots)
            .setIncarnation(incarnation)
            .build();
    byName.put(machine.name(), new Agent(this, machines, meta, identity));
  }

  Agent get(String worker) {
    return byName.get(worker);
  }

  /** As when bits flip in a worker's logs, or in its runs. */
  public void spoilShuffleData(String worker) {
    Agent agent = get(worker);
    if (agent != null && agent.node.world.chance(0.5)) {
      agent.kept.values().forEach(kept -> kept.outputs.clear());
      agent.jobs.values().forEach(HostedJob::loseLog);
    } else if (agent != null) {
      agent.kept.values().forEach(kept -> kept.lots.clear());
      agent.jobs.values().forEach(job -> job.home.startAfresh());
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
