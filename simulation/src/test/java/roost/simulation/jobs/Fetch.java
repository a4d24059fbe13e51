package roost.simulation.jobs;

import static roost.simulation.world.World.MILLI;
import static roost.simulation.world.World.SECOND;

import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import roost.simulation.world.RarePath;
import roost.wire.proto.Launch;
import roost.wire.proto.MapOutputs;
import roost.wire.proto.OutputsMissing;
import roost.wire.proto.WorkerEvent;

/** Sums a reducer's slices, from its own worker or from the sources that the scheduler names. */
final class Fetch {
  private static final long TIMEOUT = 2 * SECOND;
  private static final long PAUSE = 400 * MILLI;

  private final Agent agent;
  private final HostedJob job;
  private final Launch launch;
  private final BooleanSupplier killed;
  private final Consumer<Optional<Long>> done;
  private int map;
  private long sum;

  /** {@code done} gets nothing if the reducer's digest is no longer the job's. */
  Fetch(
      Agent agent,
      HostedJob job,
      Launch launch,
      BooleanSupplier killed,
      Consumer<Optional<Long>> done) {
    this.agent = agent;
    this.job = job;
    this.launch = launch;
    this.killed = killed;
    this.done = done;
  }

  void next() {
    MapOutputs sources = job.sources;
    if (killed.getAsBoolean() || sources.getDigest() != launch.getDigest()) {
      done.accept(Optional.empty());
      return;
    }
    if (map == sources.getSourcesCount()) {
      done.accept(Optional.of(sum));
      return;
    }
    var slice = new HostedJob.Slice(map, sources.getMapDigests(map), launch.getAttempt().getTask());
    if (job.slices.containsKey(slice)) {
      add(job.slices.get(slice));
    } else if (sources.getSources(map) < 0) {
      agent.node.after(PAUSE, this::next);
    } else {
      pull(slice, agent.agents.get(sources.getWorkers(sources.getSources(map)).getName()));
    }
  }

  private void pull(HostedJob.Slice slice, Agent source) {
    agent.meta.service.network.<Long>call(
        agent.node,
        source.node,
        TIMEOUT,
        reply -> reply.accept(serve(source.jobs.get(job.id()), slice)),
        value -> {
          if (value != null) {
            add(value);
            return;
          }
          agent.node.world.reach(RarePath.OUTPUT_MISSING);
          OutputsMissing.Builder missing =
              OutputsMissing.newBuilder().setJob(job.id()).setSource(source.node.name).addMaps(map);
          agent.link.send(WorkerEvent.newBuilder().setOutputsMissing(missing));
          agent.node.after(PAUSE, this::next);
        });
  }

  private Long serve(HostedJob there, HostedJob.Slice slice) {
    Long value = there == null ? null : there.slices.get(slice);
    if (value != null && there.pushedHere.contains(slice)) {
      agent.node.world.reach(RarePath.SECOND_COPY_OF_OUTPUT_READ);
    }
    return value;
  }

  private void add(long value) {
    sum += value;
    map++;
    next();
  }
}
