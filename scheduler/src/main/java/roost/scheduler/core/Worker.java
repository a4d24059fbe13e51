package roost.scheduler.core;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import roost.scheduler.slots.Lane;
import roost.scheduler.slots.Slots;
import roost.wire.health.Vitals;
import roost.wire.proto.Attach;
import roost.wire.proto.AttemptId;
import roost.wire.proto.WorkerInfo;

/** A worker, by name and over all its sessions, with the attempts that it is believed to run. */
final class Worker {
  private static final long NO_SESSION = -1;

  final Vitals vitals;
  final Slots lanes = new Slots();
  private final Map<AttemptId, Attempt> attempts = new LinkedHashMap<>();
  private WorkerInfo info;
  private long session = NO_SESSION;
  private long load;

  /** False once it has been given up. It may be live and yet between two sessions. */
  boolean live;

  long incarnation;
  String jobCode = "";

  int disks;

  Worker(WorkerInfo info, Vitals vitals) {
    this.vitals = vitals;
    this.info = info;
  }

  void attach(long session, Attach attach) {
    this.session = session;
    info = attach.getWorker();
    lanes.setCount(Math.max(1, attach.getSlots()));
    incarnation = attach.getIncarnation();
    jobCode = attach.getJobCode();

    disks = Math.max(1, attach.getDisks());

    live = true;
  }

  void detach() {
    session = NO_SESSION;
  }

  boolean attached() {
    return session != NO_SESSION;
  }

  long session() {
    return session;
  }

  WorkerInfo info() {
    return info;
  }

  String name() {
    return info.getName();
  }

  String rack() {
    return info.getRack();
  }

  int slots() {
    return lanes.count();
  }

  /** The summed cost of its attempts. */
  long load() {
    return load;
  }

  /** The cost that its attempts in one stage still have to get through. */
  double costLeftIn(Stage stage) {
    double cost = 0;
    for (Attempt attempt : attempts.values()) {
      cost += attempt.stage.equals(stage) ? attempt.costLeft() : 0;
    }
    return cost;
  }

  boolean hasRoom(Lane lane) {
    return attached() && lanes.hasRoom(lane);
  }

  boolean isQueued(Attempt attempt) {
    return lanes.isQueued(attempt);
  }

  List<Attempt> attempts() {
    return List.copyOf(attempts.values());
  }

  boolean runsAny(Predicate<Attempt> test) {
    return attempts.values().stream().anyMatch(test);
  }

  @Nullable Attempt find(AttemptId id) {
    return attempts.get(id);
  }

  void add(Attempt attempt, Lane lane) {
    attempts.put(attempt.id, attempt);
    load += attempt.task.cost;
    lanes.add(attempt, lane);
  }

  void remove(Attempt attempt, long now) {
    attempts.remove(attempt.id);
    load -= attempt.task.cost;
    lanes.remove(attempt, now);
  }
}
