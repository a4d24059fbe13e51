package roost.simulation.meta;

import java.util.function.Consumer;
import java.util.function.Function;
import roost.scheduler.core.events.Event;
import roost.simulation.world.Node;
import roost.wire.Runs;
import roost.wire.proto.JobRecord;

/** A metadata node. Its state is brought up to date only while it leads. */
final class Member {
  final Replica replica;
  Node node;
  Leader leader;
  int applied;

  Member(Node node, Function<Consumer<JobRecord>, Replica> replicas) {
    this.node = node;
    replica = replicas.apply(this::jobChanged);
  }

  private void jobChanged(JobRecord job) {
    if (leader != null) {
      for (JobRecord run : Runs.changedBy(job)) {
        leader.scheduler.post(new Event.JobChanged(run));
      }
    }
  }

  void follow() {
    if (leader != null) {
      leader.end();
      leader = null;
    }
  }
}
