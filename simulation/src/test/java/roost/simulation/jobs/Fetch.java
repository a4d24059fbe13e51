package roost.simulation.jobs;

import static roost.simulation.world.World.SECOND;

import com.google.protobuf.ByteString;
import java.util.Iterator;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import roost.simulation.world.RarePath;
import roost.wire.KeyRanges;
import roost.wire.Layout;
import roost.wire.proto.Launch;
import roost.wire.proto.Phase;

/** Sums what a gatherer or a reducer reads, from the homes that its worker's setup names. */
final class Fetch {
  private static final long TIMEOUT = 2 * SECOND;

  private final Agent agent;
  private final HostedJob job;
  private final Launch launch;
  private final Consumer<OptionalLong> done;
  private final Iterator<Layout.Read> reads;
  private long sum;

  /** {@code done} gets nothing if a home did not deliver. */
  Fetch(Agent agent, HostedJob job, Launch launch, Consumer<OptionalLong> done) {
    this.agent = agent;
    this.job = job;
    this.launch = launch;
    this.done = done;
    Layout layout = job.layout();
    int task = launch.getAttempt().getTask();
    boolean gathers = launch.getAttempt().getPhase() == Phase.GATHER;
    Layout.Read notices = new Layout.Read(layout.notices(), KeyRanges.Range.ALL);
    reads = (gathers ? List.of(notices) : layout.readsOf(task)).iterator();
  }

  void next() {
    if (!reads.hasNext()) {
      done.accept(OptionalLong.of(sum));
      return;
    }
    Layout.Read read = reads.next();
    job.setup.getHomesList().stream()
        .filter(home -> home.getPartitionsList().contains(read.partition()))
        .findAny()
        .ifPresentOrElse(
            home -> read(read, agent.agents.get(home.getWorker().getName())),
            () -> done.accept(OptionalLong.empty()));
  }

  private void read(Layout.Read read, Agent home) {
    agent.meta.service.network.<List<Output.Entry>>call(
        agent.node,
        home.node,
        TIMEOUT,
        reply -> {
          HostedJob there = home.jobs.get(job.id());
          reply.accept(
              there == null ? null : there.home.read(read.partition(), launch.getDigest()));
        },
        entries -> {
          if (entries == null) {
            done.accept(OptionalLong.empty());
            return;
          }
          if (!home.equals(agent)) {
            agent.node.world.reach(RarePath.PARTITION_READ_AWAY_FROM_ITS_HOME);
          }
          sum +=
              entries.stream()
                  .filter(entry -> inRange(entry, read.keys().from(), read.keys().to()))
                  .mapToLong(Output.Entry::value)
                  .sum();
          next();
        });
  }

  private boolean inRange(Output.Entry entry, ByteString from, ByteString to) {
    return Sums.KEY_ORDER.compare(from, entry.key()) <= 0
        && (to == null || Sums.KEY_ORDER.compare(entry.key(), to) < 0);
  }
}
