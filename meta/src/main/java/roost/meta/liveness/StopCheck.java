package roost.meta.liveness;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import roost.meta.blocks.Topology;
import roost.meta.stored.GroupRecord;
import roost.wire.RoostException;
import roost.wire.proto.Objections;
import roost.wire.proto.WorkerInfo;

/**
 * Says whether some workers may stop: every block, an open write's too, must keep good copies on
 * two machines, so that one more failure loses nothing and no repair is urgent. Workers in
 * maintenance count as stopping too, since they may do so without asking again.
 */
public final class StopCheck {
  private static final int MOST_REASONS = 10;

  private final Topology topology;
  private final Roster roster;
  private final Copies copies;
  private final OpenWrites writes;

  public StopCheck(Topology topology, Roster roster, OpenWrites writes) {
    this.topology = topology;
    this.roster = roster;
    this.writes = writes;
    copies = new Copies(topology, roster);
  }

  public Objections objections(List<String> asking) throws RoostException {
    Set<String> stopping = new HashSet<>(asking);
    stopping.addAll(roster.inMaintenance());
    Set<String> reasons = new LinkedHashSet<>();
    for (String name : asking) {
      topology.require(name);
      for (GroupRecord group : topology.groupsOf(name)) {
        if (isSharedOut(group)) {
          for (int part = 0; part < Math.max(1, group.getParts()); part++) {
            sameData(membersWith(part, group).stream().filter(stopping::contains).sorted().toList())
                .ifPresent(reasons::add);
          }
        } else if (hasBytes(group) && name.equals(group.getJoining())) {
          tooFewLeft(group, stopping).ifPresent(reasons::add);
        } else if (hasBytes(group) && group.getHoldersList().contains(name)) {
          tooFewLeft(group, stopping).ifPresent(reasons::add);
          if (writes.areStrandedIn(group)) {
            reasons.add("an open write has yet to move its bytes off " + name);
          }
        }
      }
    }
    // Partners or not: a script must not go on past a worker that fails to come back.
    for (WorkerInfo worker : topology.workers()) {
      String name = worker.getName();
      if (!stopping.contains(name)) {
        List<GroupRecord> own =
            topology.groupsOf(name).stream().filter(group -> !isSharedOut(group)).toList();
        troubleOf(name, own)
            .filter(_ -> own.stream().anyMatch(this::hasBytes))
            .ifPresent(trouble -> reasons.add(name + " is " + trouble));
      }
    }
    return Objections.newBuilder()
        .addAllReasons(reasons.stream().limit(MOST_REASONS).toList())
        .build();
  }

  private boolean hasBytes(GroupRecord group) {
    return group.getLiveBlocks() > 0 || writes.areIn(group);
  }

  /**
   * Whether each block has three sound copies, some of them in parts. Among standbys a joiner may
   * yet upset that, but stand-ins stay until it is whole.
   */
  private boolean isSharedOut(GroupRecord group) {
    boolean isAtRest = group.getStandbysCount() > 0 && group.getJoining().isEmpty();
    return (isAtRest || group.getStandInsCount() > 0)
        && !writes.areIn(group)
        && copies.counts(group).all().noneMatch(Keepers::isUnderReplicated);
  }

  /** Those that have blocks of the part, or may at any moment take the place of one that has. */
  private Set<String> membersWith(int part, GroupRecord group) {
    Set<String> members = new HashSet<>(copies.serving(group));
    if (group.getStandInsCount() > 0) {
      members.addAll(group.getHoldersList());
      members.add(group.getJoining());
    }
    group.getStandInsList().stream()
        .filter(standIn -> standIn.getPart() == part)
        .forEach(standIn -> members.add(standIn.getWorker()));
    return members;
  }

  private static Optional<String> sameData(List<String> going) {
    return Optional.of(String.join(" and ", going) + " hold copies of the same data")
        .filter(_ -> going.size() > 1);
  }

  private Optional<String> tooFewLeft(GroupRecord group, Set<String> stopping) {
    List<String> holders = group.getHoldersList().stream().sorted().toList();
    List<String> going = new ArrayList<>(holders.stream().filter(stopping::contains).toList());
    // It may take the place of a holder that stays, at any moment.
    if (stopping.contains(group.getJoining()) && !going.contains(group.getRelieving())) {
      going.add(group.getJoining());
    }
    List<String> staying = holders.stream().filter(holder -> !going.contains(holder)).toList();
    if (going.size() > 1) {
      return sameData(going);
    }
    if (copies.machines(staying) < 2) {
      return Optional.of(
          "%s share a machine, and hold the only other copies of data on %s"
              .formatted(String.join(" and ", staying), going.getFirst()));
    }
    return Optional.empty();
  }

  private Optional<String> troubleOf(String worker, List<GroupRecord> groups) {
    if (!roster.isLive(worker) || !roster.isCaughtUp(worker, groups)) {
      return Optional.of(roster.isLive(worker) ? "catching up" : "silent");
    }
    return roster.cutOff().contains(worker) ? Optional.of("cut off") : Optional.empty();
  }
}
