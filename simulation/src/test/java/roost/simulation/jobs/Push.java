package roost.simulation.jobs;

import static roost.simulation.world.World.SECOND;

import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import roost.wire.proto.OutputsPushed;
import roost.wire.proto.PartitionHome;
import roost.wire.proto.WorkerEvent;

/** Sends one map's slices to their homes, and those for its own worker to that one's mate. */
final class Push {
  private static final long TIMEOUT = 2 * SECOND;

  private final Agent agent;
  private final HostedJob job;
  private final int map;
  private final long digest;
  private final List<Long> sums;
  private final Iterator<PartitionHome> homes;
  private final String mate;

  Push(Agent agent, HostedJob job, int map, long digest, List<Long> sums) {
    this.agent = agent;
    this.job = job;
    this.map = map;
    this.digest = digest;
    this.sums = sums;
    homes = job.setup.getHomesList().iterator();
    mate = job.homeAt(agent.node.name).getMate().getName();
  }

  void next() {
    if (!homes.hasNext()) {
      OutputsPushed pushed =
          OutputsPushed.newBuilder()
              .setJob(job.id())
              .addMaps(map)
              .addDigests(digest)
              .setMate(mate)
              .build();
      job.pushes.add(pushed);
      agent.link.send(WorkerEvent.newBuilder().setOutputsPushed(pushed));
      return;
    }
    PartitionHome home = homes.next();
    String name = home.getWorker().getName();
    Agent target = agent.agents.get(name.equals(agent.node.name) ? mate : name);
    if (target != null) {
      agent.meta.service.network.<Boolean>call(
          agent.node,
          target.node,
          TIMEOUT,
          reply -> reply.accept(store(target.jobs.get(job.id()), home.getPartitionsList())),
          stored -> {
            if (Objects.equals(stored, true)) {
              next();
            }
          });
    }
  }

  private boolean store(HostedJob there, List<Integer> partitions) {
    if (there != null) {
      for (int partition : partitions) {
        HostedJob.Slice slice = new HostedJob.Slice(map, digest, partition);
        there.slices.put(slice, sums.get(partition));
        there.pushedHere.add(slice);
      }
    }
    return there != null;
  }
}
