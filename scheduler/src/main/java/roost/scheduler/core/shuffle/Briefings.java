package roost.scheduler.core.shuffle;

import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import roost.scheduler.core.workers.Context;
import roost.scheduler.core.workers.Worker;
import roost.wire.Amendments;
import roost.wire.Frames;
import roost.wire.proto.JobRecord;
import roost.wire.proto.JobSetup;
import roost.wire.proto.MapOutputs;
import roost.wire.proto.Outline;
import roost.wire.proto.SchedulerOrder;

/**
 * Keeps the workers that take part in a job up to date on its setup, and its homes on the map
 * outputs. Each gets the whole lists once in a session, and then {@link Amendments}. The list of
 * outputs grows with the maps, so a home gets only its {@link Outline} until it asks for more.
 */
public final class Briefings {
  private final Context context;
  private final long job;
  private final Set<Worker> involved = new LinkedHashSet<>();
  private final Set<Worker> homes = new LinkedHashSet<>();
  private final Set<Worker> wantingList = new HashSet<>();

  /** What each of the other homes was last told of the outputs. */
  private final Map<Worker, MapOutputs> outlined = new HashMap<>();

  private @Nullable JobSetup setup;
  private @Nullable MapOutputs outputs;
  private Outlines outlines = new Outlines(MapOutputs.getDefaultInstance());

  Briefings(Context context, long job) {
    this.context = context;
    this.job = job;
  }

  /** From now on the worker hears of the job's setup. */
  public void involve(Worker worker) {
    if (involved.add(worker)) {
      sendSetup(worker);
    }
  }

  public List<Worker> involved() {
    return List.copyOf(involved);
  }

  /** A new session starts from nothing. */
  public void repeatTo(Worker worker) {
    if (involved.contains(worker)) {
      sendSetup(worker);
    }
    outlined.remove(worker);
    if (homes.contains(worker)) {
      sendOutputs(worker);
    }
  }

  /** It gets no amendments, which a new session can't read, until it is involved again. */
  void forget(Worker worker) {
    involved.remove(worker);
    homes.remove(worker);
  }

  void listOutputsFor(Worker home) {
    if (wantingList.add(home) && homes.contains(home)) {
      sendOutputs(home);
    }
  }

  /** A worker of protocol 4 has no job code, and knows neither outlines nor cuts. */
  private static boolean isOld(Worker worker) {
    return worker.jobCode.isEmpty();
  }

  private boolean getsList(Worker home) {
    return isOld(home) || wantingList.contains(home);
  }

  /** Tells of the job's record, its homes and its mappers. */
  void announce(JobRecord record, int maps, int reduces, Homes latest, Collection<Worker> mappers) {
    JobSetup old = setup;
    boolean whole = old == null || !canAmend(old.getJob(), record);
    JobSetup.Builder next =
        old == null || whole
            ? setupOf(record).setMaps(maps).setReduces(reduces)
            : old.toBuilder().setJob(record).setReduces(reduces).clearHomes().clearMappers();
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

  private boolean canAmend(JobRecord old, JobRecord latest) {
    return old.equals(latest)
        || (Amendments.isCutOf(old, latest) && involved.stream().noneMatch(Briefings::isOld));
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
    outlines = new Outlines(latest);
    homes.stream().filter(home -> !getsList(home)).forEach(this::sendOutputs);
    List<Worker> listed = homes.stream().filter(this::getsList).toList();
    if (old == null
        || old.getDigest() != latest.getDigest()
        || old.getRecalled() != latest.getRecalled()) {
      tell(listed, SchedulerOrder.newBuilder().setMapOutputs(latest));
    } else if (!old.equals(latest)) {
      tell(listed, SchedulerOrder.newBuilder().setSourcesChanged(Amendments.between(old, latest)));
    }
  }

  public void dismissAll() {
    tell(involved, SchedulerOrder.newBuilder().setForgetJob(job));
  }

  private void tell(Collection<Worker> workers, SchedulerOrder.Builder order) {
    workers.forEach(worker -> context.send(worker, order));
  }

  private void sendSetup(Worker worker) {
    if (setup != null) {
      context.send(worker, SchedulerOrder.newBuilder().setSetup(setup));
    }
  }

  private void sendOutputs(Worker worker) {
    if (outputs == null) {
      return;
    }
    MapOutputs news = getsList(worker) ? outputs : outlines.of(worker);
    if (getsList(worker) || !news.equals(outlined.put(worker, news))) {
      context.send(worker, SchedulerOrder.newBuilder().setMapOutputs(news));
    }
  }
}
