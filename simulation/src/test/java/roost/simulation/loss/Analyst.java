package roost.simulation.loss;

import static roost.simulation.world.World.SECOND;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import roost.meta.jobs.JobRecords;
import roost.simulation.jobs.Agents;
import roost.simulation.meta.MetaCaller;
import roost.simulation.world.World;
import roost.wire.proto.Command;
import roost.wire.proto.JobSpec;
import roost.wire.proto.Remove;
import roost.wire.proto.SubmitJob;

/** Removes some of the saved files, and runs jobs on others. */
final class Analyst {
  private final World world;
  private final MetaCaller meta;
  private final SavedBytes saved;
  private final Set<String> removed = new TreeSet<>();
  private final Set<String> inputs = new HashSet<>();

  Analyst(MetaCaller meta, SavedBytes saved) {
    this.meta = meta;
    this.saved = saved;
    world = meta.node.world;
    meta.node.every(5 * SECOND, this::act);
  }

  private void act() {
    List<String> paths = saved.paths().stream().filter(each -> !each.startsWith("/out/")).toList();
    if (paths.isEmpty()) {
      return;
    }
    String path = world.pick(paths);
    if (removed.contains(path) || (!inputs.contains(path) && world.chance(0.5))) {
      removed.add(path);
      remove(meta, path);
    } else {
      inputs.add(path);
      JobSpec.Builder job =
          JobSpec.newBuilder()
              .setJobCode(Agents.JOB_CODE)
              .setInput(path)
              .setOutput("/out/" + world.random.nextLong())
              .setMaps(2)
              .setSplittable(true)
              .setReduces(world.random.nextInt(4));
      meta.mutate(Command.newBuilder().setSubmitJob(SubmitJob.newBuilder().setSpec(job)), _ -> {});
    }
  }

  void repeatRemovals(MetaCaller admin) {
    removed.forEach(path -> remove(admin, path));
  }

  private static void remove(MetaCaller caller, String path) {
    caller.mutate(Command.newBuilder().setRemove(Remove.newBuilder().setPath(path)), _ -> {});
  }

  boolean hasNoJob() {
    try {
      return new JobRecords(meta.service.view()).runs().isEmpty();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
