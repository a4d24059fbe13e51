package roost.scheduler.space;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import roost.wire.Runs;
import roost.wire.SpaceUses;

/**
 * Finds room for stuck jobs, in this order: with a worker that is away, in the trash, with jobs
 * that rank after them, and by waiting for the others. A job fails only if none of that can help,
 * and its own bytes fill the disks.
 *
 * <p>Jobs rank by priority and then by age. The first never gives way, so one always ends.
 */
public final class Arbiter {
  static final Comparator<Tenant> BY_RANK =
      Comparator.comparingInt((Tenant job) -> -job.priority())
          .thenComparingLong(job -> Runs.jobOf(job.run()));

  // With a small share of the disks a job may be stuck for a while, and with less it never fails.
  // Twice the share halves that time, down to a moment.
  private static final double SMALL_SHARE = 0.01;
  private static final long WHILE_NANOS = Duration.ofSeconds(30).toNanos();
  static final long MOMENT_NANOS = Duration.ofSeconds(5).toNanos();

  /** Something else has taken a job's room if jobs hold less than one in so many of those bytes. */
  private static final int OUTWEIGHED = 5;

  private static final int FAR_MORE = 4;

  // How long an ended run's bytes take to leave the disks: those on its workers, those of its
  // files, and those that its attempts had not finished.
  private static final long LOCAL_NANOS = Duration.ofSeconds(10).toNanos();
  private static final long FILES_NANOS = Duration.ofMinutes(2).toNanos();
  static final long ABANDONED_NANOS = Duration.ofMinutes(15).toNanos();

  /**
   * What a job takes of the disks.
   *
   * @param localBytes the part that comes back at its end
   * @param share of all disks, or of one worker's that has refused it, whichever is more
   */
  private record Holding(Tenant job, long localBytes, long bytes, double share) {
    boolean getsOn() {
      return job.hasAttempts() && !job.refusals().isStuck();
    }
  }

  private final Ledgers ledgers;
  private long newestJob;

  /** A refusal from before this says nothing of the room that there is now. */
  private long trashGaveAt;

  // After a run has given its space back, the jobs that were there wait for it to come.
  private long newestThatWaits;
  private long nobodyYieldsUntil;
  private long nobodyFailsUntil;

  /** Of the runs involved in that, until the disks show that the ended ones' files have gone. */
  private final Set<Prospects> awaitingFiles = new HashSet<>();

  public Arbiter(Ledgers ledgers) {
    this.ledgers = ledgers;
  }

  /**
   * Call it each second.
   *
   * @param finished other jobs, which keep their space until their output has been repaired
   */
  public void decide(
      List<? extends Tenant> jobs, List<? extends Tenant> finished, Outlook outlook, long now) {
    Outlook.Trash trash = outlook.trash();
    trashGaveAt = trash == Outlook.Trash.GIVING ? now : trashGaveAt;
    Map<Ledgers.Volumes, Long> rooms = jobs.isEmpty() ? Map.of() : ledgers.rooms();
    for (Tenant job : jobs) {
      job.prospects().noteRooms(rooms, now);
      newestJob = Math.max(newestJob, Runs.jobOf(job.run()));
      job.refusals()
          .noteWriters(
              trash == Outlook.Trash.GIVING ? OptionalLong.empty() : job.waitingOutputBytes(), now);
    }
    if (jobs.stream().anyMatch(job -> job.refusals().isStuck())) {
      new Round(jobs, finished, outlook, now).judgeAll();
    }
  }

  /** One look at all jobs. */
  private final class Round {
    private final long diskBytes = Math.max(1, ledgers.diskBytes());
    private final List<Holding> ranked;
    private final List<? extends Tenant> finished;
    private final Outlook outlook;
    private final long now;
    private boolean runsEnded;

    Round(List<? extends Tenant> jobs, List<? extends Tenant> finished, Outlook outlook, long now) {
      this.finished = finished;
      this.outlook = outlook;
      this.now = now;
      ranked = jobs.stream().sorted(BY_RANK).map(this::weigh).toList();
    }

    private Holding weigh(Tenant job) {
      Map<String, Long> refused =
          job.refusals().isStuck() ? job.refusals().localBytes() : new HashMap<>();
      long local =
          SpaceUses.total(ledgers.useOf(job.run()))
              + refused.values().stream().mapToLong(Long::longValue).sum();
      long bytes = local + job.storedBytes();
      job.refusals()
          .stuckHomes()
          .forEach(
              home ->
                  refused.merge(home, SpaceUses.total(ledgers.useOf(job.run(), home)), Math::max));
      double share =
          refused.entrySet().stream()
              .filter(on -> ledgers.diskBytesOf(on.getKey()) > 0)
              .mapToDouble(on -> (double) on.getValue() / ledgers.diskBytesOf(on.getKey()))
              .reduce((double) bytes / diskBytes, Math::max);
      return new Holding(job, local, bytes, share);
    }

    void judgeAll() {
      if (now >= nobodyFailsUntil || (!awaitingFiles.isEmpty() && filesHaveGone())) {
        awaitingFiles.clear();
        nobodyFailsUntil = Math.min(nobodyFailsUntil, nobodyYieldsUntil);
      }
      for (int rank = 0; rank < ranked.size() && !runsEnded; rank++) {
        if (ranked.get(rank).job.refusals().isStuck()) {
          judge(ranked.get(rank), ranked.subList(rank + 1, ranked.size()));
        }
      }
    }

    /** They have if running jobs make use of all the room that was lost since those runs began. */
    private boolean filesHaveGone() {
      Map<Ledgers.Volumes, Long> rooms = ledgers.rooms();
      long filled = awaitingFiles.stream().mapToLong(run -> run.filledBytes(rooms)).max().orElse(0);
      long inUse =
          sum(
              ranked,
              each -> each.job.usefulBytes() + SpaceUses.total(ledgers.useOf(each.job.run())));
      return ranked.stream()
          .filter(each -> each.job.refusals().isStuck())
          .noneMatch(stuck -> matters(filled - inUse, stuck));
    }

    private void judge(Holding stuck, List<Holding> after) {
      Tenant job = stuck.job;
      Prospects prospects = job.prospects();
      boolean roomIsDue = Runs.jobOf(job.run()) <= newestThatWaits;
      boolean inItsOwnWay = matters(job.stoppedBytesInItsWay(ledgers.roomBytes()), stuck);
      OptionalDouble toCome = job.outputToCome();
      boolean lacksRoom = toCome.isEmpty() || !ledgers.couldStore((long) toCome.getAsDouble());
      job.refusals()
          .pauseWritersIf(
              lacksRoom && (inItsOwnWay || (roomIsDue && !awaitingFiles.isEmpty())), now);
      boolean excused =
          stuck.share < SMALL_SHARE
              || (roomIsDue && now < nobodyFailsUntil)
              || inItsOwnWay
              || prospects.filledBytes(ledgers.rooms()) > OUTWEIGHED * sum(ranked, Holding::bytes)
              || matters(
                  sum(ranked, each -> each.getsOn() ? each.localBytes : each.bytes) - stuck.bytes,
                  stuck);
      boolean excuseEnded = prospects.setExcused(excused);
      if (prospects.awaitsWorker(job, now) || excuseEnded) {
        job.refusals().startAgain();
      }
      long patience =
          Math.clamp((long) (WHILE_NANOS * SMALL_SHARE / stuck.share), MOMENT_NANOS, WHILE_NANOS);
      if (!job.refusals()
              .haveLasted(patience, Math.max(trashGaveAt, now - Refusals.RECENT_NANOS), now)
          || job.helpsItself()) {
        return;
      }
      List<Holding> yielding =
          after.stream()
              .filter(each -> each.job.priority() < job.priority() || !each.getsOn())
              .toList();
      if (outlook.trash() == Outlook.Trash.MAY_GIVE
          && job.refusals().couldGainFrom(outlook.trashBytes())) {
        job.askTheTrash(stuck.bytes);
      } else if (matters(sum(yielding, Holding::bytes), stuck)) {
        if (!roomIsDue || now >= nobodyYieldsUntil) {
          end(fewestOf(yielding, stuck.bytes), stuck, other -> other.yieldTo(job));
        }
      } else if (!excused) {
        end(List.of(stuck), stuck, _ -> giveUp(stuck));
      }
    }

    /** It must not wait in place for a finished job, whose repair may lack this very room. */
    private void giveUp(Holding stuck) {
      finished.stream()
          .filter(other -> matters(SpaceUses.total(ledgers.useOf(other.run())), stuck))
          .findFirst()
          .ifPresentOrElse(stuck.job::yieldTo, stuck.job::failForSpace);
    }

    /** Whether so much of other jobs' could well be what a stuck one lacks. */
    private boolean matters(long bytes, Holding stuck) {
      double small = SMALL_SHARE * diskBytes;
      return bytes >= Math.clamp(stuck.bytes / 4.0, small / 10, small);
    }

    private void end(List<Holding> ending, Holding stuck, Consumer<Tenant> how) {
      boolean files = matters(sum(ending, each -> each.bytes - each.localBytes), stuck);
      newestThatWaits = newestJob;
      nobodyYieldsUntil = now + (files ? FILES_NANOS : LOCAL_NANOS);
      // Far less than the stuck job has is seldom what it lacks, so it gets one try with that.
      boolean much = FAR_MORE * sum(ending, Holding::bytes) >= stuck.bytes;
      nobodyFailsUntil = files && much ? now + ABANDONED_NANOS : nobodyYieldsUntil;
      if (files && much) {
        ranked.forEach(each -> awaitingFiles.add(each.job.prospects()));
      }
      runsEnded = true;
      ending.forEach(each -> how.accept(each.job));
    }
  }

  /** From the last in rank, and without those that hold too little to be worth their lost work. */
  private static List<Holding> fewestOf(List<Holding> ranked, long wantedBytes) {
    long least = sum(ranked, Holding::bytes) / ranked.size() / 2;
    List<Holding> chosen = new ArrayList<>();
    for (Holding each : ranked.reversed()) {
      if (each.bytes > least && (chosen.isEmpty() || sum(chosen, Holding::bytes) < wantedBytes)) {
        chosen.add(each);
      }
    }
    return chosen;
  }

  private static long sum(List<Holding> holdings, ToLongFunction<Holding> bytes) {
    return holdings.stream().mapToLong(bytes).sum();
  }
}
