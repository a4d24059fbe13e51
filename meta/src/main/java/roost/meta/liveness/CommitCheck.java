package roost.meta.liveness;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import roost.meta.blocks.Topology;
import roost.meta.stored.GroupRecord;
import roost.wire.Frames;
import roost.wire.GroupParts;
import roost.wire.health.Status;
import roost.wire.proto.KeepBlocks;
import roost.wire.proto.KeptBlocks;
import roost.wire.proto.WorkerInfo;

/**
 * Says which blocks may take a commit now. A receipt shows only that three workers once synced the
 * bytes, and a write may stay open for longer than they live. Not thread-safe.
 *
 * <p>Nothing is sealed for it, so a holder that comes back costs only what was moved meanwhile.
 */
public final class CommitCheck {
  private static final int MOST_NAMED = 5;

  private final Topology topology;
  private final Roster roster;
  private final Copies copies;
  private boolean hasStandIns;

  public CommitCheck(Topology topology, Roster roster) {
    this.topology = topology;
    this.roster = roster;
    copies = new Copies(topology, roster);
  }

  /** Call it at each tick. */
  public void look(int format) {
    hasStandIns = format >= GroupParts.SINCE_FORMAT;
  }

  /**
   * Whether a block is sealed, or its holders are lost or no longer {@link Keepers#isAsGoodAsNew}.
   */
  public boolean refuses(long block) {
    GroupRecord group = topology.findGroup(Frames.group(block));
    if (group == null || !group.getOpenList().contains(block)) {
      return true;
    }
    List<String> holders = group.getHoldersList();
    Keepers keepers = copies.asKeepers(copies.infos(holders));
    return holders.stream().anyMatch(this::isLost)
        || !(keepers.isAsGoodAsNew() || isSpreadAndLinked(keepers));
  }

  /** The open blocks that must refuse a command. Empty until their holders' fate is known. */
  public Optional<List<Long>> unsafeAmong(Set<Long> blocks) {
    List<Long> open = blocks.stream().filter(topology::isOpen).toList();
    if (holdersOf(open).anyMatch(holder -> roster.status(holder) == Status.AWAITED)) {
      return Optional.empty();
    }
    return Optional.of(open.stream().filter(this::refuses).toList());
  }

  /** Those of these committed blocks that lack good copies on three machines, or a second rack. */
  public List<Long> scarceAmong(Set<Long> blocks) {
    Map<Integer, CopyCounts> byGroup = new HashMap<>();
    return blocks.stream()
        .filter(
            block ->
                !isSecure(
                    byGroup.computeIfAbsent(Frames.group(block), copies::counts).keepersOf(block)))
        .toList();
  }

  /** Only a stand-in can make up for a holder that is cut off. */
  private boolean isSecure(Keepers keepers) {
    return hasStandIns ? keepers.isSecure() || isSpreadAndLinked(keepers) : keepers.isSpread();
  }

  /**
   * A worker is marked as cut off for any lost link, and may still be the only one that a write can
   * use. So the mark refuses only bytes whose own keepers have lost each other.
   */
  private boolean isSpreadAndLinked(Keepers keepers) {
    List<WorkerInfo> workers = keepers.readable();
    return keepers.isSpread()
        && workers.stream()
            .allMatch(each -> !roster.isUnsteady(each.getName()) && roster.isLinked(each, workers));
  }

  /** A few of the silent or hung workers that should have these blocks. */
  public List<String> lostHoldersOf(List<Long> blocks) {
    return holdersOf(blocks).filter(this::isLost).distinct().sorted().limit(MOST_NAMED).toList();
  }

  public KeptBlocks judge(KeepBlocks kept) {
    boolean inDoubt =
        holdersOf(kept.getBlocksList())
            .filter(kept.getSuspectsList()::contains)
            .anyMatch(
                holder ->
                    !isLost(holder) && roster.quietMillis(holder) > kept.getSuspectsAgeMillis());
    return KeptBlocks.newBuilder()
        .addAllStranded(kept.getBlocksList().stream().filter(this::refuses).toList())
        .setInDoubt(inDoubt)
        .build();
  }

  /** Whether a worker is silent or hung. */
  public boolean isLost(String holder) {
    return roster.status(holder) == Status.SILENT || roster.isHung(holder);
  }

  private Stream<String> holdersOf(List<Long> blocks) {
    return blocks.stream()
        .map(Frames::group)
        .distinct()
        .map(topology::findGroup)
        .flatMap(group -> group == null ? Stream.empty() : group.getHoldersList().stream());
  }
}
