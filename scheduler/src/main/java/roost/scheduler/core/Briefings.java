package roost.scheduler.core;

import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import roost.wire.Amendments;
import roost.wire.Frames;
import roost.wire.proto.JobRecord;
import roost.wire.proto.JobSetup;
import roost.wire.proto.MapOutputs;
import roost.wire.proto.SchedulerOrder;

/**
 * Keeps the workers that take part in a job up to date on its setup, and its homes on the map
 * outputs. Each gets the whole lists once in a session, and then {@link Amendments}.
 */
final class Briefings {
  private final Context context;
  private final long job;
  private final Set<Worker> involved = new LinkedHashSet<>();
  private final Set<Worker> homes = new LinkedHashSet<>();
  private @Nullable JobSetup setup;
  private @Nullable MapOutputs outputs;

  Briefings(Context context, long job) {
    this.context = context;
    this.job = job;
  }

  /** From now on the worker hears of the job's setup. */
  void involve(Worker worker) {
    if (involved.add(worker)) {
      sendSetup(worker);
    }
  }

  List<Worker> involved() {
    return List.copyOf(involved);
  }

  /** A new session starts from nothing. */
  void repeatTo(Worker worker) {
    if (involved.contains(worker)) {
      sendSetup(worker);
    }
    if (homes.contains(worker)) {
      sendOutputs(worker);
    }
  }

  /** Tells of the job's record, its homes and its mappers. */
  void announce(JobRecord record, int maps, int reduces, Homes latest, Collection<Worker> mappers) {
    JobSetup old = setup;
    boolean whole = old == null || !old.getJob().equals(record);
    JobSetup.Builder next =
        old == null || whole
            ? setupOf(record).setMaps(maps).setReduces(reduces)
            : old.toBuilder().clearHomes().clearMappers();
    mappers.forEach(mapper -> next.addMappers(mapper.info()));
    setup = next.addAllHomes(latest.toList()).build();
    if (old == null || whole) {
      involved.forEach(this::sendSetup);
    } else if (!setup.equals(old)) {
      tell(involved, SchedulerOrder.newBuilder().setHomesChanged(Amendments.between(old, setup)));
    }
    mappers.forEach(this::involve);
    List<Worker> collecting = latest.workers();
    homes.retainAll(Set.copyOf(collecting));
    for (Worker home : collecting) {
      involve(home);
      if (homes.add(home)) {
        sendOutputs(home);
      }
    }
  }

  private JobSetup.Builder setupOf(JobRecord record) {
    JobSetup.Builder fresh = JobSetup.newBuilder().setJob(record);
    record.getStagedList().stream()
        .flatMap(file -> file.getData().getExtentsList().stream())
        .map(extent -> Frames.group(extent.getBlock()))
        .distinct()
        .forEach(group -> fresh.addLocations(context.locate(group)));
    return fresh;
  }

  void announce(MapOutputs latest) {
    MapOutputs old = outputs;
    outputs = latest;
    if (old == null
        || old.getDigest() != latest.getDigest()
        || old.getRecalled() != latest.getRecalled()) {
      tell(homes, SchedulerOrder.newBuilder().setMapOutputs(latest));
    } else if (!old.equals(latest)) {
      tell(homes, SchedulerOrder.newBuilder().setSourcesChanged(Amendments.between(old, latest)));
    }
  }

  void dismissAll() {
    tell(involved, SchedulerOrder.newBuilder().setForgetJob(job));
  }

  private void tell(Set<Worker> workers, SchedulerOrder.Builder order) {
    workers.forEach(worker -> context.send(worker, order));
  }

  private void sendSetup(Worker worker) {
    if (setup != null) {
      context.send(worker, SchedulerOrder.newBuilder().setSetup(setup));
    }
  }

  private void sendOutputs(Worker worker) {
    if (outputs != null) {
      context.send(worker, SchedulerOrder.newBuilder().setMapOutputs(outputs));
    }
  }
}
