package roost.meta.repair;

import static roost.meta.placement.Candidates.inRackOf;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import roost.meta.blocks.Topology;
import roost.meta.liveness.Keepers;
import roost.meta.liveness.ReportedPart;
import roost.meta.liveness.Roster;
import roost.meta.placement.Candidates;
import roost.meta.stored.GroupRecord;
import roost.wire.Frames;
import roost.wire.GroupParts;
import roost.wire.proto.StandIn;
import roost.wire.proto.WorkerInfo;

/**
 * Cuts a group that lacks copies into parts, and chooses a worker to keep each until the holders
 * are whole again. So a repair is as wide as its sources allow, and an awaited block waits for no
 * other. See journal/stand-ins.md.
 */
final class StandIns {

  /** Readers are told of each stand-in. Long before this, a group's two sources set the pace. */
  private static final int MOST_PARTS = 61;

  /** After the loss of a rack, fewer parts keep every disk busy, and spare the leader. */
  private static final int PARTS_OF_ALL_GROUPS = 2048;

  /** Two for lost holders, and two for stand-ins that were lost in turn. */
  private static final int MOST_FOR_A_PART = 4;

  /** Of the workers in the sources' racks, and of the others. Every part weighs them. */
  private static final int WORKERS_SAMPLED = 96;

  /** One more copy of a part, or of its awaited blocks, beside those of these workers. */
  private record Want(List<WorkerInfo> keepers, long bytes) {
    boolean isOnlyForARack() {
      return Keepers.machines(keepers) >= Frames.COPIES;
    }
  }

  private final Round round;
  private final Roster roster;
  private final RepairLoad load;
  private final Candidates usable;

  StandIns(Round round, RepairLoad load, Candidates usable) {
    this.round = round;
    this.load = load;
    this.usable = usable;
    roster = round.roster;
  }

  /** Whether {@link #add} has anything to try. */
  boolean areWanted(Cover cover) {
    return round.format >= GroupParts.SINCE_FORMAT
        && (!cover.unprovidedBlocks().isEmpty()
            || (isWorthCutting(cover.group) && !cover.unfilledParts().isEmpty()));
  }

  /** A lost holder's small group goes straight to its successor, and is copied only once. */
  private boolean isWorthCutting(GroupRecord group) {
    return group.getStandInsCount() > 0
        || roster.bytes(group) > round.sizes.partBytes()
        || group.getHoldersList().stream().anyMatch(holder -> round.isFarBehind(holder, group));
  }

  /** Lets needless stand-ins go, or else counts the work of the others. */
  void follow(Cover cover) {
    GroupRecord group = cover.group;
    if (round.dropStandIns(group, cover.counts)) {
      return;
    }

    List<StandIn> filling = group.getStandInsList().stream().filter(cover::isFilling).toList();
    for (StandIn standIn : filling) {
      long bytes =
          roster
              .copyOf(standIn, group)
              .map(ReportedPart::lackingBytes)
              .orElseGet(() -> partBytes(group, group.getParts()));
      load.add(group, standIn.getWorker(), bytes);
    }
    round.countStandIns(group, filling);
  }

  /**
   * Finds stand-ins for every part that lacks one, or else for those with awaited blocks.
   *
   * @param groups how many have stand-ins now, or may need them
   */
  boolean add(Cover cover, boolean urgent, int groups) {
    GroupRecord group = cover.group;
    int parts = partsFor(group, groups);
    Map<Integer, Want> forAwaited = wantsOfAwaited(cover, parts);
    Map<Integer, Want> all = new TreeMap<>(forAwaited);
    Candidates sample = sample(group, urgent);
    // The only target would have to gather the parts from itself.
    if (isWorthCutting(group) && (sample.workers().size() > 1 || hasLiveHolders(group))) {
      all.putAll(wantsOfUnfilled(cover, parts));
    }
    return place(cover, parts, all, sample, urgent)
        || place(cover, parts, forAwaited, sample, urgent);
  }

  /** Blocks go round a worker's disks by number, so a prime count spreads each part over all. */
  int partsFor(GroupRecord group, int groups) {
    if (group.getStandInsCount() > 0) {
      return group.getParts();
    }
    int most = Math.clamp(PARTS_OF_ALL_GROUPS / groups, 2, MOST_PARTS);
    long wanted = Math.clamp(Math.ceilDiv(roster.bytes(group), round.sizes.partBytes()), 1, most);
    return wanted == 1 ? 1 : BigInteger.valueOf(wanted - 1).nextProbablePrime().intValue();
  }

  private boolean hasLiveHolders(GroupRecord group) {
    return group.getHoldersList().stream().allMatch(roster::isWorking);
  }

  private Map<Integer, Want> wantsOfAwaited(Cover cover, int parts) {
    long most = partBytes(cover.group, parts);
    Map<Integer, Want> wants = new TreeMap<>();
    for (long block : cover.unprovidedBlocks()) {
      wants.merge(
          GroupParts.of(block, parts),
          new Want(
              round.copies.asKeepers(cover.soonToKeep(block)).dependable(),
              Math.min(most, round.sizes.blockBytes())),
          (first, next) -> new Want(first.keepers, Math.min(most, first.bytes + next.bytes)));
    }
    return wants;
  }

  private Map<Integer, Want> wantsOfUnfilled(Cover cover, int parts) {
    Map<Integer, Want> wants = new TreeMap<>();
    for (int part : cover.unfilledParts()) {
      Want want = new Want(cover.soonToKeepPart(part), partBytes(cover.group, parts));
      // Until it is cut, the group is one part.
      IntStream cut =
          cover.counts.parts() == parts ? IntStream.of(part) : IntStream.range(0, parts);
      cut.forEach(each -> wants.put(each, want));
    }
    return wants;
  }

  private long partBytes(GroupRecord group, int parts) {
    return Math.ceilDiv(roster.bytes(group), parts);
  }

  private Candidates sample(GroupRecord group, boolean urgent) {
    List<String> sources = Topology.sources(group);
    List<WorkerInfo> outsiders =
        new ArrayList<>(
            usable
                .require(worker -> !sources.contains(worker.getName()) && room(worker, urgent) > 0)
                .workers());
    Collections.shuffle(outsiders, round.random);
    Predicate<WorkerInfo> near =
        inRackOf(sources.stream().filter(roster::isWorking).map(round.topology::info).toList());
    return new Candidates(
        Stream.of(near, near.negate())
            .flatMap(kind -> outsiders.stream().filter(kind).limit(WORKERS_SAMPLED))
            .toList());
  }

  private long room(WorkerInfo worker, boolean urgent) {
    return roster.space.repairRoom(worker.getName(), urgent) - load.writesOf(worker);
  }

  /**
   * All or none: a few parts would only take the room that another way of repair needs. But a part
   * that can't get a second rack keeps no other from its third copy.
   */
  private boolean place(
      Cover cover, int parts, Map<Integer, Want> wants, Candidates sample, boolean urgent) {
    GroupRecord group = cover.group;
    Map<StandIn, Long> chosen = new LinkedHashMap<>();
    wants.forEach(
        (part, want) -> {
          List<StandIn> present = group.getStandInsCount() > 0 ? cover.standInsOf(part) : List.of();
          choose(group, want, present, sample, urgent)
              .map(worker -> StandIn.newBuilder().setWorker(worker.getName()).setPart(part).build())
              .ifPresent(
                  standIn -> {
                    chosen.put(standIn, want.bytes);
                    load.add(group, standIn.getWorker(), want.bytes);
                  });
        });
    List<Integer> lackingCopies =
        wants.entrySet().stream()
            .filter(want -> !want.getValue().isOnlyForARack())
            .map(Map.Entry::getKey)
            .toList();
    List<Integer> served = chosen.keySet().stream().map(StandIn::getPart).toList();
    if (chosen.isEmpty()
        || !served.containsAll(lackingCopies.isEmpty() ? wants.keySet() : lackingCopies)) {
      chosen.forEach((standIn, bytes) -> load.add(group, standIn.getWorker(), -bytes));
      return false;
    }
    List<StandIn> added = List.copyOf(chosen.keySet());
    round.countStandIns(group, cover.unfilledParts().isEmpty() ? List.of() : added);
    round.addStandIns(group, parts, added);
    return true;
  }

  /** Keeps two racks, then copies inside a rack, and then spares the busiest disks. */
  private Optional<WorkerInfo> choose(
      GroupRecord group, Want want, List<StandIn> present, Candidates sample, boolean urgent) {
    if (present.size() >= MOST_FOR_A_PART) {
      return Optional.empty();
    }
    List<String> taken = present.stream().map(StandIn::getWorker).toList();
    int machines = Keepers.machines(want.keepers);
    Predicate<WorkerInfo> near = inRackOf(want.keepers);
    Predicate<WorkerInfo> wellPlaced =
        machines > 1 && Keepers.racks(want.keepers) == 1 ? near.negate() : near;
    Candidates choice =
        sample
            .onOtherMachinesThan(want.keepers)
            .require(
                worker -> !taken.contains(worker.getName()) && room(worker, urgent) >= want.bytes);
    return (want.isOnlyForARack() ? choice.require(wellPlaced) : choice.prefer(wellPlaced))
        .greatest(round::millisSinceFailure)
        .prefer(round::isQuick)
        .inOtherClassesThan(want.keepers)
        .least(load.leastBusyInAllFirst(group), round.random);
  }
}
