package roost.wire.health;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import roost.wire.Frames;
import roost.wire.proto.WorkerInfo;

/**
 * Which links between workers carry work, and which to try next. A report proves only that a worker
 * can call out, and on a quiet cluster nothing else would call in. It belongs to whoever takes the
 * reports, but any thread may ask for {@link #cutOff}.
 */
public final class Links {
  /** In each round, every live worker is tried by one other. */
  private static final long ROUND_MILLIS = 5000;

  /** For each report while any link is lost, so that the whole cut is known within seconds. */
  private static final int DURING_A_CUT = 2;

  private final Map<String, String> dueByWorker = new HashMap<>();
  private List<Vitals> live = List.of();
  private volatile Set<String> cutOff = Set.of();
  private Set<String> losingLargePackets = Set.of();
  private final Map<String, List<Vitals>> accusers = new HashMap<>();
  private long round;

  Links() {}

  void weigh(Collection<Vitals> all, List<Vitals> liveNow, long nowMillis) {
    live = liveNow;
    Map<String, Vitals> byAddress = new HashMap<>();
    all.forEach(worker -> byAddress.put(worker.info().getAddress(), worker));
    Set<String> liveNames = new HashSet<>();
    for (Vitals worker : live) {
      // It may have taken over a silent worker's address.
      byAddress.put(worker.info().getAddress(), worker);
      liveNames.add(worker.name());
    }
    Map<String, List<String>> lost = new HashMap<>();
    Set<String> narrow = new HashSet<>();
    accusers.clear();
    for (Vitals worker : live) {
      boolean settled = worker.hasSettled(nowMillis);
      Predicate<Vitals> longLost =
          other -> worker.hasLongLost(other.info().getAddress(), other.returnMillis(), nowMillis);
      Predicate<Vitals> believed = other -> settled || longLost.test(other);
      for (Vitals other : at(worker.report().getOutOfReachList(), byAddress, believed)) {
        accusers.computeIfAbsent(other.name(), unused -> new ArrayList<>()).add(worker);
        if (liveNames.contains(other.name())
            && (other.hasSettled(nowMillis) || longLost.test(other))) {
          lost.computeIfAbsent(worker.name(), unused -> new ArrayList<>()).add(other.name());
        }
      }
      for (Vitals other : at(worker.report().getSmallPacketsOnlyList(), byAddress, believed)) {
        narrow.addAll(List.of(worker.name(), other.name()));
      }
    }
    cutOff = keepingTwoRacks(Cuts.cutOff(lost), lost);
    live.stream().map(Vitals::name).filter(name -> !cutOff.contains(name)).forEach(narrow::remove);
    losingLargePackets = narrow;
  }

  /**
   * The fewest workers may be all but the largest rack, which can take no write alone. If the
   * others can, that rack is the one to do without.
   */
  private Set<String> keepingTwoRacks(Set<String> fewest, Map<String, List<String>> lost) {
    if (fewest.isEmpty() || countWithout(fewest, WorkerInfo::getRack) != 1) {
      return fewest;
    }
    String rack = liveWithout(fewest).findFirst().orElseThrow().getRack();
    Set<String> instead = new HashSet<>();
    live.stream()
        .filter(worker -> worker.info().getRack().equals(rack))
        .forEach(worker -> instead.add(worker.name()));
    Map<String, List<String>> lostElsewhere = new HashMap<>(lost);
    lostElsewhere.keySet().removeAll(instead);
    lostElsewhere.replaceAll(
        (worker, others) -> others.stream().filter(other -> !instead.contains(other)).toList());
    instead.addAll(Cuts.cutOff(lostElsewhere));
    boolean takeWrites =
        countWithout(instead, WorkerInfo::getRack) > 1
            && countWithout(instead, WorkerInfo::getMachine) >= Frames.COPIES;
    return takeWrites ? Set.copyOf(instead) : fewest;
  }

  private long countWithout(Set<String> workers, Function<WorkerInfo, String> label) {
    return liveWithout(workers).map(label).distinct().count();
  }

  private Stream<WorkerInfo> liveWithout(Set<String> workers) {
    return live.stream().filter(worker -> !workers.contains(worker.name())).map(Vitals::info);
  }

  private static List<Vitals> at(
      List<String> addresses, Map<String, Vitals> byAddress, Predicate<Vitals> wanted) {
    return addresses.isEmpty()
        ? List.of()
        : addresses.stream().map(byAddress::get).filter(Objects::nonNull).filter(wanted).toList();
  }

  /** The live workers that the others should do without. */
  public Set<String> cutOff() {
    return cutOff;
  }

  /** The live workers that can't reach this one. */
  List<Vitals> accusersOf(String worker) {
    return accusers.getOrDefault(worker, List.of());
  }

  /** Those that are cut off or silent for this reason. */
  public Set<String> losingLargePackets() {
    return losingLargePackets;
  }

  /** The addresses that a worker should try after its report. */
  public List<String> toCheck(String worker, long nowMillis, RandomGenerator random) {
    if (!cutOff.isEmpty()) {
      return random
          .ints(DURING_A_CUT, 0, live.size())
          .mapToObj(live::get)
          .filter(other -> !other.name().equals(worker))
          .map(other -> other.info().getAddress())
          .toList();
    }
    if (round != nowMillis / ROUND_MILLIS) {
      round = nowMillis / ROUND_MILLIS;
      deal();
    }
    String due = dueByWorker.remove(worker);
    return due == null ? List.of() : List.of(due);
  }

  /** The distance grows with each round, so that all links have their turn. */
  private void deal() {
    dueByWorker.clear();
    if (live.size() > 1) {
      int distance = 1 + Math.floorMod(round, live.size() - 1);
      for (int i = 0; i < live.size(); i++) {
        Vitals other = live.get((i + distance) % live.size());
        dueByWorker.put(live.get(i).name(), other.info().getAddress());
      }
    }
  }
}
