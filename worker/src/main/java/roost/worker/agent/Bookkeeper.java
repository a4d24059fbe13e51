package roost.worker.agent;

import java.io.File;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.stream.Stream;
import roost.folders.SpaceLedger;
import roost.folders.Trees;
import roost.folders.WorkerFolder;
import roost.wire.SpaceUses;
import roost.wire.proto.AttemptFailure;
import roost.wire.proto.AttemptFailure.Blame;
import roost.wire.proto.SpaceStatement;
import roost.wire.proto.SpaceUse;
import roost.wire.proto.WorkerEvent;

/**
 * Books what jobs hold in the worker's ledger, and holds their failures against it. Thread-safe.
 */
final class Bookkeeper {
  /** Walking the work folders takes at most one part in so many of the time. */
  private static final int PAUSE_PER_WALK = 200;

  private final SpaceLedger ledger;
  private final Collection<HostedJob> jobs;
  private final IntSupplier attempts;
  private final Consumer<WorkerEvent> scheduler;
  private volatile SpaceStatement stated;
  private volatile Map<Long, Long> workBytes = Map.of();
  private volatile long walkDue = System.nanoTime();

  /** {@code jobs} is a live view. */
  Bookkeeper(
      SpaceLedger ledger,
      Collection<HostedJob> jobs,
      IntSupplier attempts,
      Consumer<WorkerEvent> scheduler) {
    this.ledger = ledger;
    this.jobs = jobs;
    this.attempts = attempts;
    this.scheduler = scheduler;
    stated = ledger.statement();
  }

  /** Asks no disk. */
  SpaceStatement lastStatement() {
    return stated;
  }

  /** Call it each second. */
  void tick() {
    long start = System.nanoTime();
    if (!jobs.isEmpty() && start - walkDue >= 0) {
      workBytes = walkWorkFolders();
      walkDue = start + PAUSE_PER_WALK * (System.nanoTime() - start);
    }
    if (!stated.equals(measure())) {
      send();
    }
  }

  private SpaceStatement measure() {
    Map<Long, SpaceUse> uses = new HashMap<>();
    for (HostedJob job : jobs) {
      uses.put(
          job.id,
          job.shuffle
              .use()
              .setStagedBytes(job.stagedBytes())
              .setWorkBytes(workBytes.getOrDefault(job.id, 0L))
              .build());
    }
    uses.values().removeIf(use -> SpaceUses.total(use) == 0);
    ledger.book(uses);
    stated = ledger.statement();
    return stated;
  }

  private Map<Long, Long> walkWorkFolders() {
    Map<Long, Long> bytes = new HashMap<>();
    ledger.disks().stream()
        .map(disk -> WorkerFolder.tasks(disk).toFile())
        .flatMap(Bookkeeper::inside)
        .flatMap(Bookkeeper::inside)
        .forEach(
            folder ->
                WorkerFolder.jobOf(folder.getName())
                    .ifPresent(
                        job -> bytes.merge(job, Trees.bytesUnder(folder.toPath()), Long::sum)));
    return bytes;
  }

  private static Stream<File> inside(File folder) {
    return Stream.ofNullable(folder.listFiles()).flatMap(Stream::of);
  }

  /** Measures the disks, and tells the scheduler. */
  void state() {
    measure();
    send();
  }

  private void send() {
    scheduler.accept(WorkerEvent.newBuilder().setSpace(stated).build());
  }

  /**
   * A task that speaks of a full disk is believed if the ledger saw one run low, since a lack of
   * space can cost others their trash. It lacked none if kept output was in its way.
   */
  AttemptFailure review(AttemptFailure failure) {
    if (failure.getBlame() != Blame.SPACE && !failure.hasUnprovenBytes()) {
      return failure;
    }
    AttemptFailure.Builder reviewed = failure.toBuilder();
    long returned = ledger.returnedBytes();
    if (failure.hasUnprovenBytes() && returned > 0) {
      long removed =
          Math.max(0, Math.min(returned, failure.getUnprovenBytes()) - failure.getLocalBytes());
      reviewed
          .setBlame(Blame.SPACE)
          .clearUnprovenBytes()
          .setLocalBytes(failure.getLocalBytes() + removed)
          .setWrittenBytes(failure.getWrittenBytes() + removed);
    }
    if (ledger.catchUp(bytesToFree(reviewed.build()))) {
      reviewed.setBlame(Blame.CLUSTER);
    }
    state();
    return reviewed.build();
  }

  /** None if all attempts here could have written as much, and left room on every disk. */
  private long bytesToFree(AttemptFailure failure) {
    double wrote = (double) Math.max(failure.getLocalBytes(), failure.getUnprovenBytes());
    double together = wrote * attempts.getAsInt();
    boolean credible =
        failure.getBlame() == Blame.SPACE
            || ledger.measure().stream().anyMatch(disk -> disk.spareBytes() <= together);
    return credible ? (long) (2 * wrote) : 0;
  }
}
