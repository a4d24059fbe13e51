package roost.meta.liveness;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.Function;
import roost.wire.Frames;
import roost.wire.proto.WorkerInfo;

/**
 * The workers that are known to have a good copy of a block, and all that the leader concludes from
 * them. Of any other worker's copy nothing is known: it may be silent, have yet to verify it, or
 * lack a single frame. So such a copy never counts, and is never taken to be absent. Immutable.
 */
public final class Keepers {
  private final List<WorkerInfo> readable;
  private final List<WorkerInfo> dependable;
  private final Prospects prospects;

  Keepers(List<WorkerInfo> readable, List<WorkerInfo> dependable, Prospects prospects) {
    this.readable = readable;
    this.dependable = dependable;
    this.prospects = prospects;
  }

  /** Those that repair can copy the block from. */
  public List<WorkerInfo> readable() {
    return readable;
  }

  /** Those of them that neither come and go, nor are cut off. */
  public List<WorkerInfo> dependable() {
    return dependable;
  }

  /** On how many machines it is readable. */
  public int copies() {
    return machines(readable);
  }

  public boolean isMissing() {
    return readable.isEmpty();
  }

  public boolean isUnderReplicated() {
    return machines(dependable) < Frames.COPIES;
  }

  /** Whether it is readable on three machines, and in two racks if two are live. */
  public boolean isSpread() {
    return areEnough(readable, prospects.twoRacks());
  }

  /**
   * Whether another copy on this worker would bring it nearer to being {@link #isSpread spread}.
   */
  public boolean gainsBy(WorkerInfo worker) {
    return !isMissing()
        && (copies() < Frames.COPIES || (!isSpread() && addsRack(worker, readable)));
  }

  /**
   * Whether its bytes may be acknowledged. A copy that is not dependable will do only while no
   * dependable worker could take its place.
   */
  public boolean isSecure() {
    return isSpread()
        && (!prospects.threeDependable() || areEnough(dependable, prospects.twoDependableRacks()));
  }

  /** Whether it is spread, and a writer would get no more dependable holders by starting again. */
  boolean isAsGoodAsNew() {
    boolean needsOthers = prospects.twoRacks() && !prospects.twoDependableRacks();
    return needsOthers ? isSpread() : isSecure();
  }

  /**
   * The gate that every decision to give up copies passes: whether three dependable machines have
   * the block without these workers, and no second rack goes with them. What the leavers have
   * reported plays no part.
   */
  public boolean canSpare(Collection<WorkerInfo> leavers) {
    List<WorkerInfo> others = new ArrayList<>(dependable);
    leavers.forEach(leaver -> others.removeIf(each -> each.getName().equals(leaver.getName())));
    boolean takesRack = leavers.stream().anyMatch(leaver -> addsRack(leaver, others));
    return areEnough(others, takesRack && prospects.twoRacksSoon());
  }

  private static boolean addsRack(WorkerInfo worker, List<WorkerInfo> others) {
    return others.stream().noneMatch(other -> other.getRack().equals(worker.getRack()));
  }

  /** Whether copies on these workers keep the promise that is made at a close. */
  public static boolean areEnough(List<WorkerInfo> workers, boolean mustSpanRacks) {
    return machines(workers) >= Frames.COPIES && (!mustSpanRacks || racks(workers) > 1);
  }

  public static int machines(List<WorkerInfo> workers) {
    return distinct(workers, WorkerInfo::getMachine);
  }

  public static int racks(List<WorkerInfo> workers) {
    return distinct(workers, WorkerInfo::getRack);
  }

  private static int distinct(List<WorkerInfo> workers, Function<WorkerInfo, String> label) {
    // Nearly always three workers, for which a list is quicker than a set.
    List<String> labels = new ArrayList<>(Frames.COPIES);
    for (WorkerInfo worker : workers) {
      String next = label.apply(worker);
      if (!labels.contains(next)) {
        labels.add(next);
      }
    }
    return labels.size();
  }
}
