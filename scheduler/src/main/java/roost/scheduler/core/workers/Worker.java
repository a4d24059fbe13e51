package roost.scheduler.core.workers;

import java.util.HashSet;
import java.util.Set;
import roost.scheduler.slots.Lane;
import roost.scheduler.slots.Occupant;
import roost.scheduler.slots.Slots;
import roost.wire.health.Vitals;
import roost.wire.proto.Attach;
import roost.wire.proto.WorkerInfo;

/** A worker, by name and over all its sessions, and how busy it is believed to be. */
public final class Worker {
  private static final long NO_SESSION = -1;

  final Vitals vitals;
  public final Slots lanes = new Slots();

  /** The follow-ups that have their seat here, whether or not one of their tasks runs. */
  public final Set<Long> seatedJobs = new HashSet<>();

  private WorkerInfo info;
  private long session = NO_SESSION;
  private int attempts;
  private long load;

  /** False once it has been given up. It may be live and yet between two sessions. */
  public boolean live;

  long incarnation;
  public String jobCode = "";

  public int disks;

  Worker(WorkerInfo info, Vitals vitals) {
    this.vitals = vitals;
    this.info = info;
  }

  void attach(long session, Attach attach) {
    this.session = session;
    info = attach.getWorker();
    lanes.setSize(Math.max(1, attach.getSlots()), attach.getTaskMemoryBytes());
    incarnation = attach.getIncarnation();
    jobCode = attach.getJobCode();

    disks = Math.max(1, attach.getDisks());

    live = true;
  }

  void detach() {
    session = NO_SESSION;
  }

  public boolean attached() {
    return session != NO_SESSION;
  }

  public long session() {
    return session;
  }

  public WorkerInfo info() {
    return info;
  }

  public String name() {
    return info.getName();
  }

  public String rack() {
    return info.getRack();
  }

  public int slots() {
    return lanes.count();
  }

  /** The summed cost of its attempts. */
  public long load() {
    return load;
  }

  public boolean hasRoom(Lane lane) {
    return attached() && lanes.hasRoom(lane);
  }

  public int attempts() {
    return attempts;
  }

  public void add(Occupant attempt, long cost, Lane lane) {
    attempts++;
    load += cost;
    lanes.add(attempt, lane);
  }

  public void remove(Occupant attempt, long cost, long now) {
    attempts--;
    load -= cost;
    lanes.remove(attempt, now);
  }
}
