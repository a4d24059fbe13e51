package roost.scheduler.core.jobs;

import java.util.List;
import roost.scheduler.core.tasks.Divisions;
import roost.scheduler.core.tasks.Task;
import roost.scheduler.core.workers.Context;
import roost.scheduler.core.workers.Roster;
import roost.scheduler.plan.PlannedTask;
import roost.wire.GroupParts;
import roost.wire.proto.GroupLocation;
import roost.wire.proto.WorkerInfo;

/** Where one job's tasks should run. */
public final class Places {
  private final Context context;
  private final Roster roster;
  private final Job job;

  Places(Context context, Roster roster, Job job) {
    this.context = context;
    this.roster = roster;
    this.job = job;
  }

  /** The workers on which a task should run; none if it is the same everywhere. */
  public List<String> of(Task task) {
    List<String> holders = holdersOf(task);
    return job.followUp.seatOf(task, holders).map(seat -> List.of(seat.name())).orElse(holders);
  }

  /** The workers that have what the task reads, whatever seat its job has. */
  public List<String> holdersOf(Task task) {
    if (Divisions.mends(task)) {
      return job.divisions.placeToMend(task);
    }
    if (task.readsShuffle()) {
      return job.shuffle.reads.homeOf(task);
    }

    if (task.group() == PlannedTask.NO_GROUP) {
      return List.of();
    }
    List<String> holders = context.holdersOf(task.group(), Places::bestHolders);
    List<String> usable =
        holders.stream()
            .filter(
                name ->
                    !job.crew.excludes(name) && !job.crew.spares(name) && !roster.isWithdrawn(name))
            .toList();
    // A holder that gets no task may still be read from elsewhere.
    boolean remote =
        usable.size() < holders.size()
            && roster.findAll(usable).isEmpty()
            && !roster.findAll(holders).isEmpty();
    if (remote) {
      return List.of();
    }
    List<String> quick = usable.stream().filter(name -> !roster.speeds().isSlow(name)).toList();
    return roster.findAll(quick).isEmpty() ? usable : quick;
  }

  private static List<String> bestHolders(GroupLocation location) {
    List<String> standIns = GroupParts.inPlaceOfHolders(location);
    if (!standIns.isEmpty()) {
      return standIns;
    }
    List<String> all =
        location.getHoldersList().stream().map(WorkerInfo::getName).sorted().toList();
    List<String> complete =
        all.stream().filter(name -> !location.getIncompleteList().contains(name)).toList();
    return complete.isEmpty() ? all : complete;
  }
}
