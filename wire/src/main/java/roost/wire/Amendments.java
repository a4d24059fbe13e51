package roost.wire;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import roost.wire.proto.Boundaries;
import roost.wire.proto.HomesChanged;
import roost.wire.proto.JobRecord;
import roost.wire.proto.JobSetup;
import roost.wire.proto.MapOutputs;
import roost.wire.proto.PartitionHome;
import roost.wire.proto.SchedulerOrder;
import roost.wire.proto.SourcesChanged;
import roost.wire.proto.WorkerInfo;

/**
 * A job's homes and map outputs are long lists that go to every worker, so a session carries each
 * whole once, and then only what changes. The scheduler finds the changes with {@code between}. An
 * instance puts the lists together again for one session, and is not thread-safe.
 */
public final class Amendments {
  private final Map<Long, JobSetup> setups = new HashMap<>();
  private final Map<Long, MapOutputs> outputs = new HashMap<>();

  /** Whether the later record is the earlier one with its parts cut. */
  public static boolean isCutOf(JobRecord old, JobRecord latest) {
    return old.getBoundaries().getUncut() && withCut(old, latest.getBoundaries()).equals(latest);
  }

  private static JobRecord withCut(JobRecord old, Boundaries cut) {
    return old.toBuilder()
        .setBoundaries(cut.toBuilder().setKept(old.getBoundaries().getKept()))
        .build();
  }

  /** The two may differ only in their homes and mappers, and in {@link #isCutOf a cut}. */
  public static HomesChanged between(JobSetup old, JobSetup latest) {
    HomesChanged.Builder change = HomesChanged.newBuilder().setJob(latest.getJob().getId());
    if (!old.getJob().equals(latest.getJob())) {
      change
          .setCut(latest.getJob().getBoundaries().toBuilder().clearKept())
          .setReduces(latest.getReduces());
    }
    Map<String, PartitionHome> unmatched = homesByName(old);
    for (PartitionHome home : latest.getHomesList()) {
      if (!home.equals(unmatched.remove(home.getWorker().getName()))) {
        change.addHomes(home);
      }
    }
    Map<String, WorkerInfo> goneMappers = mappersByName(old);
    for (WorkerInfo mapper : latest.getMappersList()) {
      if (!mapper.equals(goneMappers.remove(mapper.getName()))) {
        change.addNewMappers(mapper);
      }
    }
    return change.addAllGone(unmatched.keySet()).addAllGoneMappers(goneMappers.keySet()).build();
  }

  /** The two must have the same digest. */
  public static SourcesChanged between(MapOutputs old, MapOutputs latest) {
    SourcesChanged.Builder change = SourcesChanged.newBuilder().setJob(latest.getJob());
    Map<WorkerInfo, Integer> named = new LinkedHashMap<>();
    for (int map = 0; map < latest.getSourcesCount(); map++) {
      WorkerInfo source = at(latest.getWorkersList(), latest.getSources(map));
      if (!Objects.equals(source, at(old.getWorkersList(), old.getSources(map)))
          || latest.getOutputs(map) != old.getOutputs(map)) {
        change.addMaps(map).addSources(indexOf(source, named)).addOutputs(latest.getOutputs(map));
      }
    }
    return change.addAllWorkers(named.keySet()).build();
  }

  /** Takes each of the session's orders in turn. A change becomes the whole list. */
  public SchedulerOrder expand(SchedulerOrder order) {
    switch (order.getKindCase()) {
      case SETUP -> setups.put(order.getSetup().getJob().getId(), order.getSetup());
      case MAP_OUTPUTS -> outputs.put(order.getMapOutputs().getJob(), order.getMapOutputs());
      case HOMES_CHANGED -> {
        return expand(order.toBuilder().setSetup(apply(order.getHomesChanged())).build());
      }
      case SOURCES_CHANGED -> {
        return expand(order.toBuilder().setMapOutputs(apply(order.getSourcesChanged())).build());
      }
      case FORGET_JOB -> {
        setups.remove(order.getForgetJob());
        outputs.remove(order.getForgetJob());
      }
      default -> {}
    }
    return order;
  }

  private JobSetup apply(HomesChanged change) {
    JobSetup old = earlier(setups, change.getJob());
    Map<String, PartitionHome> homes = homesByName(old);
    change.getGoneList().forEach(homes::remove);
    change.getHomesList().forEach(home -> homes.put(home.getWorker().getName(), home));
    List<PartitionHome> inOrder = new ArrayList<>(homes.values());
    inOrder.sort(Comparator.comparingInt(home -> home.getPartitions(0)));
    Map<String, WorkerInfo> mappers = mappersByName(old);
    change.getGoneMappersList().forEach(mappers::remove);
    change.getNewMappersList().forEach(mapper -> mappers.put(mapper.getName(), mapper));
    JobSetup.Builder latest = old.toBuilder().clearHomes().clearMappers();
    if (change.hasCut()) {
      latest.setJob(withCut(old.getJob(), change.getCut())).setReduces(change.getReduces());
    }
    return latest.addAllHomes(inOrder).addAllMappers(mappers.values()).build();
  }

  private MapOutputs apply(SourcesChanged change) {
    MapOutputs old = earlier(outputs, change.getJob());
    MapOutputs.Builder latest = old.toBuilder().clearSources().clearWorkers();
    Map<WorkerInfo, Integer> named = new LinkedHashMap<>();
    for (int map = 0, next = 0; map < old.getSourcesCount(); map++) {
      WorkerInfo source = at(old.getWorkersList(), old.getSources(map));
      if (next < change.getMapsCount() && change.getMaps(next) == map) {
        latest.setOutputs(map, change.getOutputs(next));
        source = at(change.getWorkersList(), change.getSources(next++));
      }
      latest.addSources(indexOf(source, named));
    }
    return latest.addAllWorkers(named.keySet()).build();
  }

  /** Failing breaks the session, and the next one starts with whole lists. */
  private static <T> T earlier(Map<Long, T> lists, long job) {
    T list = lists.get(job);
    if (list == null) {
      throw new IllegalStateException("A change for job " + job + " came before the whole list");
    }
    return list;
  }

  private static Map<String, PartitionHome> homesByName(JobSetup setup) {
    Map<String, PartitionHome> homes = new LinkedHashMap<>();
    setup.getHomesList().forEach(home -> homes.put(home.getWorker().getName(), home));
    return homes;
  }

  /** In the order of their names, as in a JobSetup. */
  private static Map<String, WorkerInfo> mappersByName(JobSetup setup) {
    Map<String, WorkerInfo> mappers = new TreeMap<>();
    setup.getMappersList().forEach(mapper -> mappers.put(mapper.getName(), mapper));
    return mappers;
  }

  private static @Nullable WorkerInfo at(List<WorkerInfo> workers, int index) {
    return index < 0 ? null : workers.get(index);
  }

  private static int indexOf(@Nullable WorkerInfo source, Map<WorkerInfo, Integer> named) {
    return source == null ? -1 : named.computeIfAbsent(source, unused -> named.size());
  }
}
