package roost.scheduler.core.tasks;

import java.time.Duration;
import java.util.OptionalDouble;
import java.util.OptionalLong;
import roost.scheduler.core.workers.Worker;
import roost.scheduler.slots.Entitlement;
import roost.scheduler.slots.Occupant;
import roost.wire.proto.AttemptId;
import roost.wire.proto.AttemptProgress;

/** One run of a task on a worker, and how far it has come. */
public final class Attempt implements Occupant {
  public final AttemptId id;
  public final TaskSet taskSet;
  public final Task task;
  public final Worker worker;
  private final Entitlement entitlement;

  /** It has ended for lack of space. */
  public boolean lackedRoom;

  private long startedAt;
  private long advancedAt;
  private long nanosWithoutRoom;
  private double startFraction;
  private double fraction;
  private String status = "";
  private long outputBytes;
  private long outputAtLastAdvance;
  private Duration roomWait = Duration.ZERO;
  private OptionalDouble readShare = OptionalDouble.empty();
  private OptionalLong reducingSince = OptionalLong.empty();
  private long inputWaitNanos;
  private long keysSetUpNanos;
  private double busyCores;

  Attempt(
      AttemptId id, TaskSet taskSet, Task task, Worker worker, Entitlement entitlement, long now) {
    this.id = id;
    this.taskSet = taskSet;
    this.task = task;
    this.worker = worker;
    this.entitlement = entitlement;
    restartClock(now);
  }

  boolean isOn(Worker other) {
    return worker.equals(other);
  }

  @Override
  public Entitlement entitlement() {
    return entitlement;
  }

  @Override
  public boolean isRerun() {
    return task.wasDone;
  }

  @Override
  public boolean hasGivenWay() {
    return task.gaveWay;
  }

  @Override
  public void giveWay() {
    task.gaveWay = true;
    taskSet.kill(this);
  }

  @Override
  public void restartClock(long now) {
    startedAt = now;
    advancedAt = now;
    nanosWithoutRoom = 0;
    startFraction = fraction;
  }

  public void progress(AttemptProgress progress, long now) {
    status = progress.getStatus();
    noteOutput(progress);
    noteRoomWait(Duration.ofMillis(progress.getRoomWaitMillis()), now);
    if (progress.hasInputWaitMillis()) {
      reducingSince = OptionalLong.of(reducingSince.orElse(now));
      inputWaitNanos = Duration.ofMillis(progress.getInputWaitMillis()).toNanos();
      keysSetUpNanos = Duration.ofMillis(progress.getSetUpMillis()).toNanos();
      busyCores = progress.getBusyCores();
    }
    if (progress.hasReadShare()) {
      readShare = OptionalDouble.of(progress.getReadShare());
    }
    if (progress.getFraction() > fraction) {
      fraction = Math.min(1, progress.getFraction());
      advancedAt = now;
    }
  }

  /** That wait is no slowness: a backup would wait too, and then need the room a second time. */
  private void noteRoomWait(Duration latest, long now) {
    roomWait = latest;
    if (roomWait.isPositive()) {
      nanosWithoutRoom += stalled(now);
      advancedAt = now;
    }
  }

  private void noteOutput(AttemptProgress progress) {
    if (outputBytes > 0 && progress.getFraction() > fraction) {
      outputAtLastAdvance = progress.getOutputBytes();
    }
    outputBytes = progress.getOutputBytes();
    if (outputBytes > task.mostOutputBytes) {
      task.mostOutputBytes = outputBytes;
      boolean followsInput = 2 * outputAtLastAdvance >= outputBytes;
      task.expectedOutputBytes =
          followsInput ? outputBytes / Math.max(fraction, progress.getFraction()) : 0;
    }
  }

  public double costLeft() {
    return task.cost * (1 - fraction);
  }

  public double fraction() {
    return fraction;
  }

  /** The part of its input that a kept map can't adopt, once it has said so. */
  public OptionalDouble readShare() {
    return readShare;
  }

  public long outputBytes() {
    return outputBytes;
  }

  /** How long the cluster has had no room for its output. */
  public Duration roomWait() {
    return roomWait;
  }

  public String status() {
    return status;
  }

  @Override
  public long elapsed(long now) {
    return now - startedAt;
  }

  /** Whether it has said that it has made its reducer. */
  public boolean isReducing() {
    return reducingSince.isPresent();
  }

  /** How much of its time since then it has waited for records. */
  public double inputWaitShare(long now) {
    return (double) inputWaitNanos / Math.max(1, now - reducingSince());
  }

  long reducingSince() {
    return reducingSince.orElse(startedAt);
  }

  /** What it has spent, since it made its reducer, to prepare its machine for its keys. */
  long keysSetUpNanos() {
    return keysSetUpNanos;
  }

  /** The cores that its runner keeps busy, also for other attempts. A reducer may use them all. */
  public double busyCores() {
    return busyCores;
  }

  long setUpNanos() {
    return Math.max(0, reducingSince() - startedAt);
  }

  /** How long its reducer has had records to work on, and room for what it wrote. */
  public long workNanos(long now) {
    return Math.max(0, now - reducingSince() - inputWaitNanos - keysSetUpNanos - nanosWithoutRoom);
  }

  public long stalled(long now) {
    return now - advancedAt;
  }

  /** The part of its task that it has to do since its clock started. */
  double timedShare() {
    return 1 - startFraction;
  }

  /** The part of its task that it has done since its clock started. */
  public double timedProgress() {
    return fraction - startFraction;
  }

  /**
   * Nanoseconds to go at its speed so far. A stalled attempt is expected to stall as long again.
   */
  public double remaining(long now) {
    long worked = advancedAt - startedAt - nanosWithoutRoom;
    double atItsSpeed = timedProgress() > 0 ? worked * (1 - fraction) / timedProgress() : 0;
    return Math.max(atItsSpeed, (double) stalled(now));
  }
}
