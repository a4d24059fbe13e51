package roost.meta.liveness;

import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import roost.meta.blocks.Topology;
import roost.meta.stored.GroupRecord;
import roost.wire.health.Status;
import roost.wire.proto.Drain;
import roost.wire.proto.WorkerInfo;

/**
 * The one rule for when the cluster can do without a worker whose groups have moved away. It ends
 * drains, and lets silent workers be forgotten. An instance answers for one moment.
 *
 * <p>After lost changes a worker may have copies that the log doesn't know of. So it counts as
 * having a copy of everything, until a listing of all its disks says otherwise.
 */
public final class Departures {
  private final Topology topology;
  private final Roster roster;
  private final OpenWrites writes;
  private final LogFacts log;
  private @Nullable Boolean anyGroupIsScarce;

  public Departures(Topology topology, Roster roster, OpenWrites writes, LogFacts log) {
    this.topology = topology;
    this.roster = roster;
    this.writes = writes;
    this.log = log;
  }

  /** Completes the state of a drain, of which {@code moves} has only the groups that are left. */
  public Drain judge(String worker, Drain.Builder moves) {
    if (moves.getGroupsLeft() == 0) {
      Optional<String> need = whyNeeded(worker);
      moves.setDone(need.isEmpty()).setBlocker(need.orElse(""));
    } else if (moves.getBlocker().isEmpty()) {
      needOfWrites(worker).ifPresent(moves::setBlocker);
    }
    return moves.build();
  }

  Optional<String> whyNeeded(String worker) {
    if (!log.trust().mayDelete()) {
      return Optional.of("it may have the only copies of moved data. Run `roost meta resume`");
    }
    boolean silent = roster.status(worker) == Status.SILENT;
    if (!silent && !roster.hasListed(worker)) {
      return Optional.of("waits for it to list its disks");
    }
    if (mayHaveScarceBlock(worker)) {
      return Optional.of("it may have blocks with too few other copies");
    }
    return needOfWrites(worker).or(() -> silent ? Optional.empty() : needOfJobs(worker));
  }

  /** A job that began after the drain never uses the worker. */
  private Optional<String> needOfJobs(String worker) {
    return log.oldestJob() < topology.worker(worker).getDrainingSince()
        ? Optional.of("job " + log.oldestJob() + " began before the drain, and may have work here")
        : Optional.empty();
  }

  private Optional<String> needOfWrites(String worker) {
    return topology.groupsOf(worker).stream().anyMatch(writes::areIn)
        ? Optional.of("waits for open writes to move their bytes to other workers")
        : Optional.empty();
  }

  private boolean mayHaveScarceBlock(String worker) {
    Optional<List<Integer>> listed = roster.groupsOnDisks(worker);
    if (listed.isPresent()) {
      return listed.get().stream()
          .anyMatch(id -> needs(topology.findGroup(id), List.of(topology.info(worker))));
    }
    if (anyGroupIsScarce == null) {
      anyGroupIsScarce = topology.groups().stream().anyMatch(group -> needs(group, List.of()));
    }
    return anyGroupIsScarce;
  }

  private boolean needs(@Nullable GroupRecord group, List<WorkerInfo> leavers) {
    return group != null
        && group.getLiveBlocks() > 0
        && !new Copies(topology, roster).counts(group).canSpare(leavers);
  }
}
