package roost.scheduler.core;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import roost.wire.proto.KeptAnswer;
import roost.wire.proto.KeptQuestion;
import roost.wire.proto.SchedulerOrder;

/**
 * How much of one map's input each holder has kept in decoded form. Holders are asked when the job
 * starts, and no map waits for their answers.
 */
final class KeptInput {
  /** Decoding takes about ten times as long as replaying, but other holders' disks add up. */
  private static final double DETOUR_IN_COSTS = 4;

  /** Less than this share of the input can't be the form of most of it. */
  private static final double LEAST_SHARE = 0.01;

  private final Map<String, Long> bytesByHolder = new HashMap<>(4);
  private long most;

  static void ask(Context context, Roster roster, Job job) {
    String form = job.record().getSpec().getKeptForm();
    if (form.isEmpty()) {
      return;
    }
    Map<Worker, KeptQuestion.Builder> questions = new LinkedHashMap<>();
    for (Task task : job.maps.tasks) {
      if (task.input != null && !task.done()) {
        for (Worker holder : roster.findAll(job.placeOf(task))) {
          questions
              .computeIfAbsent(holder, _ -> KeptQuestion.newBuilder().setJob(job.id).setForm(form))
              .addMaps(task.input.stretch().toBuilder().setMap(task.index));
        }
      }
    }
    questions.forEach(
        (holder, question) -> context.send(holder, SchedulerOrder.newBuilder().setKept(question)));
  }

  static void answered(Job job, Worker holder, KeptAnswer answer) {
    answer
        .getBytesByMapMap()
        .forEach(
            (map, bytes) -> {
              Task task = job.maps.tasks.get(map);
              if (bytes >= LEAST_SHARE * task.cost) {
                task.kept.bytesByHolder.put(holder.name(), bytes);
                task.kept.most = Math.max(task.kept.most, bytes);
                job.maps.backlog.refile(task);
              }
            });
  }

  /** How many times its cost a map is worth waiting for the best holder, rather than run here. */
  double detour(String worker) {
    double lacking = (double) (most - bytesByHolder.getOrDefault(worker, 0L));
    return most == 0 ? 0 : DETOUR_IN_COSTS * lacking / (double) most;
  }

  /** The same for a worker that is no holder. */
  double longestDetour() {
    return most == 0 ? 0 : DETOUR_IN_COSTS;
  }
}
