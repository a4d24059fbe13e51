package roost.simulation.jobs;

import static roost.simulation.world.World.MILLI;
import static roost.simulation.world.World.SECOND;

import java.util.LinkedHashMap;
import java.util.Map;
import roost.wire.proto.AttemptId;
import roost.wire.proto.RunnerOrder;
import roost.worker.runners.Runner;

/** A runner whose attempts are {@link Run}s. */
final class FakeRunner implements Runner {
  private final Agent agent;
  private final long id;
  private final Map<AttemptId, Run> runs = new LinkedHashMap<>();

  FakeRunner(Agent agent, long id) {
    this.agent = agent;
    this.id = id;
  }

  @Override
  public long id() {
    return id;
  }

  @Override
  public boolean attached() {
    return true;
  }

  @Override
  public double memoryShare() {
    return 0;
  }

  @Override
  public void send(RunnerOrder order) {
    if (order.hasRun()) {
      Run run = new Run(agent, this, order.getRun());
      runs.put(order.getRun().getAttempt(), run);
      agent.node.after(MILLI, run::start);
    } else if (order.hasKill()) {
      Run run = runs.get(order.getKill());
      agent.node.after(agent.node.world.between(MILLI, 8 * SECOND), run::kill);
    }
  }

  @Override
  public void kill() {
    runs.values().forEach(run -> agent.node.after(0, run::kill));
  }
}
