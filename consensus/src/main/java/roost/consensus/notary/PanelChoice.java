package roost.consensus.notary;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import roost.wire.proto.NotaryInfo;
import roost.wire.proto.Panel;
import roost.wire.proto.WorkerInfo;
import roost.wire.proto.WorkerState;

/**
 * Picks the notaries. Changes must go on without any two of them, or those of one rack. Where there
 * are enough workers, a cold start can do without one.
 */
public final class PanelChoice {
  private static final int SEATS = 4;
  private static final int MOST_NEEDED = 2;
  private static final int MAY_FAIL = 2;

  /** With fewer, no file can be saved anyway. */
  private static final int WORKERS_FOR_SERVICE = 3;

  private static final int MEMBERS_THAT_NEED_NO_PANEL = 4;

  private PanelChoice() {}

  /**
   * Keeps the sitting notaries unless others are better.
   *
   * @param besideMember whether a worker is on a member's machine, and so could forget along with
   *     it
   */
  public static Panel among(
      List<WorkerState> workers, Predicate<WorkerInfo> besideMember, Panel sitting) {
    Set<String> shared =
        workers.stream()
            .map(WorkerState::getWorker)
            .filter(besideMember)
            .map(WorkerInfo::getMachine)
            .collect(Collectors.toSet());
    List<WorkerState> eligible = new ArrayList<>(workers);
    eligible.removeIf(state -> shared.contains(state.getWorker().getMachine()));
    // A drained worker may be switched off, which is no failure.
    eligible.removeIf(state -> state.getWorker().getDraining());
    List<WorkerInfo> chosen = pick(eligible, sitting);
    List<String> racks = chosen.stream().map(WorkerInfo::getRack).toList();
    int inOneRack =
        racks.stream().mapToInt(rack -> Collections.frequency(racks, rack)).max().orElse(0);
    boolean spread = inOneRack < chosen.size();
    if (chosen.isEmpty() || (!spread && wouldBeMissed(racks.getFirst(), workers, shared))) {
      return Panel.getDefaultInstance();
    }
    int mayFail = spread ? Math.max(MAY_FAIL, inOneRack) : MAY_FAIL;
    return Panel.newBuilder()
        .addAllNotaries(
            chosen.stream()
                .map(PanelChoice::notary)
                .sorted(Comparator.comparing(NotaryInfo::getName))
                .toList())
        .setNeeded(Math.clamp(chosen.size() - mayFail, 1, MOST_NEEDED))
        .build();
  }

  private static List<WorkerInfo> pick(List<WorkerState> left, Panel sitting) {
    List<WorkerInfo> chosen = new ArrayList<>();
    List<String> racks = new ArrayList<>();
    Comparator<WorkerState> bestFirst =
        Comparator.comparing((WorkerState state) -> !isFit(state))
            .thenComparingInt(state -> Collections.frequency(racks, state.getWorker().getRack()))
            .thenComparing(state -> !sitting.getNotariesList().contains(notary(state.getWorker())));
    while (chosen.size() < SEATS && !left.isEmpty()) {
      WorkerInfo next = Collections.min(left, bestFirst).getWorker();
      left.removeIf(state -> state.getWorker().getMachine().equals(next.getMachine()));
      chosen.add(next);
      racks.add(next.getRack());
    }
    return chosen;
  }

  /** Whether the cluster could work through this rack's outage, but for a panel that lies in it. */
  private static boolean wouldBeMissed(String rack, List<WorkerState> workers, Set<String> shared) {
    List<String> elsewhere =
        workers.stream()
            .filter(state -> isFit(state) && !state.getWorker().getRack().equals(rack))
            .map(state -> state.getWorker().getMachine())
            .distinct()
            .toList();
    return elsewhere.size() >= WORKERS_FOR_SERVICE
        && elsewhere.stream().filter(shared::contains).count() < MEMBERS_THAT_NEED_NO_PANEL;
  }

  private static boolean isFit(WorkerState state) {
    WorkerInfo worker = state.getWorker();
    return !(worker.getSilent()
        || worker.getCutOff()
        || worker.getDraining()
        || state.getHung()
        || state.getUnsteady());
  }

  private static NotaryInfo notary(WorkerInfo worker) {
    return NotaryInfo.newBuilder()
        .setName(worker.getName())
        .setAddress(worker.getAddress())
        .build();
  }
}
