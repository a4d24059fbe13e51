package roost.meta.placement;

import static java.util.Comparator.comparingInt;
import static java.util.Comparator.comparingLong;
import static roost.meta.placement.Candidates.inRackOf;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import roost.meta.blocks.Topology;
import roost.meta.liveness.Copies;
import roost.meta.liveness.Derived;
import roost.meta.liveness.Keepers;
import roost.meta.liveness.Roster;
import roost.meta.stored.GroupRecord;
import roost.wire.Frames;
import roost.wire.RoostException;
import roost.wire.health.Status;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.OpenBlock;
import roost.wire.proto.WorkerInfo;

/**
 * Chooses the machines of new blocks. Each head takes turns among a few trios, and the state
 * machine finds or makes the group of a trio. Not thread-safe.
 *
 * <p>The goals, in order: three machines; two racks if two are live; one crossing between racks;
 * many partners for each head; equally many trios for each worker; a rack's consecutive blocks go
 * to different racks. The turns are counted here and not in the log, so that heads that ask at the
 * same moment see each other's choices.
 */
public final class Placement {
  public static final int TRIOS_PER_HEAD = 8;

  /** No trio comes again soon, as a head takes a repeat to mean that it has a block in each. */
  private static final int CHOICES_FOR_A_TURN = 5;

  /** A trio gives way once this many percent more workers take data than it was chosen among. */
  private static final int OUTGROWN_PERCENT = 5;

  /** A slow worker that a writer has needed takes its bytes in peace for so long. */
  private static final long NEEDED_MILLIS = 30_000;

  private static final String MACHINES = "it needs " + Frames.COPIES + " machines";
  private static final String SECOND_RACK = "it needs a machine in a second rack";

  /** Three workers in pipeline order. */
  private record Trio(List<String> members, int chosenAmong) {}

  /**
   * What there is to choose from at one moment.
   *
   * @param shunned those of the unreliable that are slow, if the others can take every write
   */
  private record Pool(
      Candidates candidates, boolean spanRacks, List<String> unreliable, List<String> shunned) {
    int size() {
      return candidates.workers().size();
    }

    List<String> names() {
      return candidates.workers().stream().map(WorkerInfo::getName).toList();
    }
  }

  private final Topology topology;
  private final Roster roster;
  private final Copies copies;
  private final RandomGenerator random;
  private final Derived<Pool> currentPool;

  /** Each head's trios, the one that has waited longest first. */
  private final Map<String, List<Trio>> turns = new HashMap<>();

  private final Map<String, Integer> triosFollowed = new HashMap<>();

  /** Those that have had their turn in this round. In a small cluster a head has equal ones. */
  private final Set<Trio> served = Collections.newSetFromMap(new IdentityHashMap<>());

  private final Map<String, Long> neededUntilMillis = new HashMap<>();
  private final Crossings crossings = new Crossings();

  public Placement(Topology topology, Roster roster, RandomGenerator random) {
    this.topology = topology;
    this.roster = roster;
    this.copies = new Copies(topology, roster);
    this.random = random;
    currentPool = new Derived<>(roster, this::findPool);
  }

  /** Fills in the request's members, or fails with NO_SPACE or UNAVAILABLE and the reason. */
  public OpenBlock.Builder choose(OpenBlock request) throws RoostException {
    Pool pool = currentPool.get();
    if (!roster.takesData(request.getHead())) {
      throw refusal(request.getHead(), pool);
    }
    if (pool.shunned.contains(request.getHead())) {
      throw new RoostException(
          ErrorCode.UNAVAILABLE,
          request.getHead() + " is slow, so new blocks start on other workers");
    }
    List<String> avoid =
        request.getAvoidList().stream().filter(name -> !name.equals(request.getHead())).toList();
    List<String> unreliable =
        pool.unreliable.stream().filter(name -> !name.equals(request.getHead())).toList();
    List<String> doubted = Stream.concat(unreliable.stream(), avoid.stream()).toList();
    Trio trio =
        preferred(request, doubted, pool)
            .or(() -> takeTurn(request.getHead(), doubted, pool))
            // A slow worker is better than one that has just failed this writer.
            .or(() -> takeTurnWithShunned(request.getHead(), doubted, avoid, pool))
            // So is one that is cut off only from those that this writer avoids.
            .or(() -> takeTurnWithCutOff(request.getHead(), doubted, avoid, pool))
            // A writer whose earlier head was cut off blames the healthy workers.
            .or(
                () ->
                    unreliable.isEmpty()
                        ? Optional.empty()
                        : takeTurn(request.getHead(), unreliable, pool))
            // A worker that failed one writer but still reports is better than no write.
            .or(() -> takeTurn(request.getHead(), List.of(), pool))
            .orElseThrow(() -> refusal(request.getHead(), pool));
    return request.toBuilder()
        .clearMembers()
        .addAllMembers(trio.members)
        .setChosenAmong(trio.chosenAmong);
  }

  private Optional<Trio> takeTurnWithShunned(
      String head, List<String> doubted, List<String> avoid, Pool pool) {
    List<String> others =
        doubted.stream()
            .filter(name -> avoid.contains(name) || !pool.shunned.contains(name))
            .toList();
    Optional<Trio> trio =
        others.size() == doubted.size() ? Optional.empty() : takeTurn(head, others, pool);
    trio.stream()
        .flatMap(chosen -> chosen.members.stream())
        .filter(pool.shunned::contains)
        .forEach(name -> neededUntilMillis.put(name, roster.nowMillis() + NEEDED_MILLIS));
    return trio;
  }

  private Optional<Trio> takeTurnWithCutOff(
      String head, List<String> doubted, List<String> avoid, Pool pool) {
    Set<String> excluded = Set.copyOf(doubted);
    List<WorkerInfo> trusted =
        pool.candidates.require(worker -> !excluded.contains(worker.getName())).workers();
    return pool.unreliable.stream()
        .filter(name -> roster.cutOff().contains(name) && !roster.isUnsteady(name))
        .filter(name -> excluded.contains(name) && !avoid.contains(name))
        .filter(name -> roster.isLinked(topology.info(name), trusted))
        .findFirst()
        .flatMap(
            spare ->
                takeTurn(
                    head, doubted.stream().filter(name -> !name.equals(spare)).toList(), pool));
  }

  /** Whether the worker is slow, and no write needs it. */
  public boolean shuns(String worker) {
    return roster.isSlow(worker)
        && currentPool.get().shunned.contains(worker)
        && roster.nowMillis() >= neededUntilMillis.getOrDefault(worker, 0L);
  }

  private Pool findPool() {
    List<WorkerInfo> up =
        topology.workers().stream()
            .filter(worker -> roster.status(worker.getName()) != Status.SILENT)
            .filter(worker -> !roster.isHung(worker.getName()))
            .filter(worker -> roster.isInService(worker.getName()))
            .toList();
    List<WorkerInfo> taking = roster.workersTakingData();
    boolean spanRacks = roster.spansRacks(up);
    List<String> unreliable = new ArrayList<>();
    List<String> slow = new ArrayList<>();
    List<WorkerInfo> sound = new ArrayList<>();
    for (WorkerInfo worker : taking) {
      String name = worker.getName();
      if (!roster.isDependable(name)) {
        unreliable.add(name);
      } else if (roster.isSlow(name)) {
        slow.add(name);
      } else {
        sound.add(worker);
      }
    }
    List<String> shunned =
        !slow.isEmpty() && Keepers.areEnough(sound, spanRacks) ? slow : List.of();
    unreliable.addAll(shunned);
    return new Pool(new Candidates(taking), spanRacks, unreliable, shunned);
  }

  private Optional<Trio> preferred(OpenBlock request, List<String> avoid, Pool pool) {
    return groupsHeadedBy(request.getHead()).stream()
        .filter(group -> group.getId() == request.getPreferGroup())
        .map(this::trioOf)
        .filter(trio -> isUsable(trio, pool) && Collections.disjoint(trio.members, avoid))
        .findAny();
  }

  private Optional<Trio> takeTurn(String head, List<String> avoid, Pool pool) {
    List<Trio> trios = turns.computeIfAbsent(head, _ -> new ArrayList<>());
    for (Trio trio : List.copyOf(trios)) {
      if (!isFit(trio, pool)) {
        drop(trios, trio);
      }
    }
    Optional<Trio> next = Optional.empty();
    if (trios.size() < TRIOS_PER_HEAD) {
      next = existing(head, trios, avoid, pool).or(() -> form(head, trios, avoid, pool));
    }
    if (next.isEmpty()) {
      next = nextInRound(trios, avoid);
      next.ifPresent(trio -> drop(trios, trio));
    }
    next.ifPresent(trio -> append(trios, trio));
    return next.or(() -> form(head, trios, avoid, pool));
  }

  /** Each trio has one turn in a round, so that groups fill evenly whatever the racks' sizes. */
  private Optional<Trio> nextInRound(List<Trio> trios, List<String> avoid) {
    List<Trio> allowed =
        trios.stream().filter(trio -> Collections.disjoint(trio.members, avoid)).toList();
    if (served.containsAll(allowed)) {
      allowed.forEach(served::remove);
    }
    return allowed.stream()
        .filter(trio -> !served.contains(trio))
        .limit(CHOICES_FOR_A_TURN)
        .min(comparingLong(this::lastCrossed));
  }

  private long lastCrossed(Trio trio) {
    return crossings.lastUse(wayOf(trio));
  }

  private Crossings.Way wayOf(Trio trio) {
    return new Crossings.Way(
        topology.info(trio.members.getFirst()).getRack(),
        topology.info(trio.members.getLast()).getRack());
  }

  /** Of the head's groups that have no turn, the one with the fewest blocks. */
  private Optional<Trio> existing(String head, List<Trio> trios, List<String> avoid, Pool pool) {
    return groupsHeadedBy(head).stream()
        .sorted(
            comparingLong(GroupRecord::getLiveBlocks)
                .thenComparingLong(group -> lastCrossed(trioOf(group))))
        .map(this::trioOf)
        .filter(trio -> isFit(trio, pool) && Collections.disjoint(trio.members, avoid))
        .filter(trio -> trios.stream().noneMatch(other -> other.members.containsAll(trio.members)))
        .findFirst();
  }

  private Optional<Trio> form(String head, List<Trio> trios, List<String> avoid, Pool pool) {
    Map<String, Integer> shared = new HashMap<>();
    trios.forEach(trio -> trio.members.forEach(name -> shared.merge(name, 1, Integer::sum)));
    Comparator<WorkerInfo> order =
        comparingInt((WorkerInfo worker) -> shared.getOrDefault(worker.getName(), 0))
            .thenComparingInt(worker -> triosFollowed.getOrDefault(worker.getName(), 0));
    List<WorkerInfo> chosen = new ArrayList<>(List.of(topology.info(head)));
    while (chosen.size() < Frames.COPIES) {
      Candidates left =
          pool.candidates
              .onOtherMachinesThan(chosen)
              .require(worker -> !avoid.contains(worker.getName()));
      boolean mustLeaveRack =
          chosen.size() == 2
              && pool.spanRacks
              && inRackOf(chosen.subList(0, 1)).test(chosen.get(1));
      left =
          mustLeaveRack
              ? left.require(inRackOf(chosen).negate())
              : left.prefer(inRackOf(List.of(chosen.getLast())));
      Optional<WorkerInfo> next = left.inOtherClassesThan(chosen).least(order, random);
      if (next.isEmpty()) {
        return Optional.empty();
      }
      chosen.add(next.get());
    }
    return Optional.of(new Trio(chosen.stream().map(WorkerInfo::getName).toList(), pool.size()));
  }

  private boolean isUsable(Trio trio, Pool pool) {
    return trio.members.stream().allMatch(roster::takesData)
        && copies.machines(trio.members) == Frames.COPIES
        && (!pool.spanRacks || copies.racks(trio.members) > 1);
  }

  private boolean isFit(Trio trio, Pool pool) {
    return isUsable(trio, pool) && pool.size() * 100 <= trio.chosenAmong * (100 + OUTGROWN_PERCENT);
  }

  private List<GroupRecord> groupsHeadedBy(String head) {
    return topology.groupsOf(head).stream()
        .filter(group -> group.getHolders(0).equals(head) && Topology.isSettled(group))
        .toList();
  }

  /** Repair may have left the head's rack mate in last place. */
  private Trio trioOf(GroupRecord group) {
    String rack = topology.info(group.getHolders(0)).getRack();
    return new Trio(
        group.getHoldersList().stream()
            .sorted(Comparator.comparing(name -> !topology.info(name).getRack().equals(rack)))
            .toList(),
        group.getChosenAmong());
  }

  private void append(List<Trio> trios, Trio trio) {
    trios.add(trio);
    served.add(trio);
    crossings.use(wayOf(trio));
    trio.members.stream().skip(1).forEach(name -> triosFollowed.merge(name, 1, Integer::sum));
  }

  private void drop(List<Trio> trios, Trio trio) {
    trios.remove(trio);
    served.remove(trio);
    trio.members.stream().skip(1).forEach(name -> triosFollowed.merge(name, -1, Integer::sum));
  }

  /** Why no head at all can get a block now, if that is so. */
  public Optional<String> obstacle() {
    Pool pool = currentPool.get();
    if (lacksMachines(pool)) {
      return Optional.of(explain(MACHINES, pool));
    }
    boolean lacksRack = pool.spanRacks && copies.racks(pool.names()) < 2;
    return lacksRack ? Optional.of(explain(SECOND_RACK, pool)) : Optional.empty();
  }

  private static boolean lacksMachines(Pool pool) {
    return pool.candidates.workers().stream()
            .map(WorkerInfo::getMachine)
            .distinct()
            .limit(Frames.COPIES)
            .count()
        < Frames.COPIES;
  }

  private RoostException refusal(String head, Pool pool) {
    String need = lacksMachines(pool) ? MACHINES : troubleOf(head);
    ErrorCode code = lacksOnlySpace(head, need) ? ErrorCode.NO_SPACE : ErrorCode.UNAVAILABLE;
    return new RoostException(code, explain(need, pool));
  }

  /** Whether the workers that the write needs are live, but full. */
  private boolean lacksOnlySpace(String head, String need) {
    List<String> live =
        topology.workers().stream()
            .filter(worker -> roster.isInService(worker.getName()))
            .map(WorkerInfo::getName)
            .filter(roster::isWorking)
            .toList();
    List<String> full = live.stream().filter(worker -> !roster.space.hasRoom(worker)).toList();
    return switch (need) {
      case MACHINES -> copies.machines(live) >= Frames.COPIES && !full.isEmpty();
      case SECOND_RACK -> full.stream().anyMatch(each -> copies.racks(List.of(head, each)) > 1);
      default -> full.contains(head);
    };
  }

  private String troubleOf(String head) {
    String subject = "its first worker, " + head + ", ";
    if (!roster.isLive(head)) {
      return subject + "is not reporting";
    }
    if (roster.isHung(head)) {
      return subject + "has a disk that hangs";
    }
    if (topology.draining().contains(head)) {
      return subject + "is draining";
    }
    if (roster.inMaintenance().contains(head)) {
      return subject + "is in maintenance";
    }
    return roster.space.hasRoom(head)
        ? SECOND_RACK
        : subject + "has only " + roster.space.freeBytes(head) + " bytes free";
  }

  private String explain(String need, Pool pool) {
    List<String> live =
        topology.workers().stream().map(WorkerInfo::getName).filter(roster::isLive).toList();
    return """
        Cannot place a block: %s. Live machines: %d. With the %d bytes free that a write needs: \
        %d. Their racks: %d. Start more workers or free disk space, then retry\
        """
        .formatted(
            need,
            copies.machines(live),
            roster.space.reserveBytes(),
            copies.machines(pool.names()),
            copies.racks(pool.names()));
  }
}
