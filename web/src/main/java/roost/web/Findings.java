package roost.web;

import java.util.List;
import java.util.function.Predicate;
import roost.wire.proto.MemberStatus;
import roost.wire.proto.Overview;
import roost.wire.proto.WorkerState;

/** Judges a cluster. A problem stops reads, writes or jobs; a warning means less safety. */
final class Findings {
  private static final int MOST_NAMED = 5;

  private Findings() {}

  static void addTo(Overview.Builder overview) {
    List<String> laggards =
        overview.getMembersList().stream()
            .filter(member -> !member.getStatus().getCaughtUp())
            .map(Overview.Member::getName)
            .toList();
    warnOf(overview, "Metadata nodes that are silent or catching up", laggards);
    if (!overview.hasWorkers()) {
      overview.addProblems("No metadata node leads, so files and jobs must wait.");
      overview.getMembersList().stream()
          .map(Overview.Member::getStatus)
          .filter(MemberStatus::getNeedsOperator)
          .findFirst()
          .ifPresent(
              node ->
                  overview.addProblems(
                      node.getName() + " waits for " + node.getWaitingFor() + "."));
      return;
    }
    if (!overview.getWorkers().getWriteObstacle().isEmpty()) {
      overview.addProblems(overview.getWorkers().getWriteObstacle() + ".");
    }
    if (!overview.getWorkers().getFailingChore().isEmpty()) {
      overview.addProblems(overview.getWorkers().getFailingChore() + ".");
    }
    if (!overview.getWorkers().getRepairObstacle().isEmpty()) {
      overview.addWarnings(overview.getWorkers().getRepairObstacle() + ".");
    }
    if (!overview.getWorkers().getDeletionObstacle().isEmpty()) {
      overview.addWarnings(overview.getWorkers().getDeletionObstacle() + ".");
    }
    if (overview.getHealth().getMissing() > 0) {
      overview.addProblems("Blocks with no live copy: " + overview.getHealth().getMissing() + ".");
    }
    long few = overview.getHealth().getUnderReplicated();
    if (few > 0) {
      overview.addWarnings("Blocks with fewer than three copies: " + few + ".");
    }
    for (Ailment ailment : Ailment.values()) {
      warnOf(overview, ailment.heading, workers(overview, ailment::afflicts));
    }
  }

  private static List<String> workers(Overview.Builder overview, Predicate<WorkerState> which) {
    return overview.getWorkers().getWorkersList().stream()
        .filter(which)
        .map(state -> state.getWorker().getName())
        .sorted()
        .toList();
  }

  private static void warnOf(Overview.Builder overview, String what, List<String> names) {
    if (!names.isEmpty()) {
      int named = Math.min(MOST_NAMED, names.size());
      String rest = named == names.size() ? "." : " and " + (names.size() - named) + " more.";
      overview.addWarnings(what + ": " + String.join(", ", names.subList(0, named)) + rest);
    }
  }
}
