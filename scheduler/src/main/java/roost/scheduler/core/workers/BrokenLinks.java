package roost.scheduler.core.workers;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import roost.wire.health.Cuts;

/**
 * What one job has seen of cuts between its workers.
 *
 * <p>A cut costs a job nothing until it holds the job up: a home keeps reporting a source that it
 * can't reach, or an attempt fails or stalls while the leader finds workers cut off. Those are then
 * to blame, and the fewest others that leave no reported link among the rest. See
 * journal/lasting-cuts.md.
 */
public final class BrokenLinks {
  /** A link is broken once it is reported again after this long. A death shows sooner. */
  private static final long LASTING_NANOS = Duration.ofSeconds(2).toNanos();

  /** A home reports each second, so after such a gap it has reached the source meanwhile. */
  private static final long GAP_NANOS = Duration.ofSeconds(4).toNanos();

  /** If the leader finds neither end cut off, the link is more likely full, and gets more time. */
  private static final int DOUBTS_IF_UNCONFIRMED = 3;

  private static final long FORGOTTEN_NANOS = Duration.ofSeconds(10).toNanos();

  /** The pauses between so many add up to three seconds. */
  private static final int FAILURES_ACROSS_A_CUT = 6;

  private record Link(Worker reader, Worker source) {}

  private record Reported(long first, long last, boolean certain) {}

  private final Context context;
  private final Roster roster;
  private final ToLongFunction<Worker> doubts;
  private final Map<Link, Reported> links = new LinkedHashMap<>();
  private final Map<Worker, Worker> unread = new HashMap<>();
  private boolean heldUp;

  BrokenLinks(Context context, Roster roster, ToLongFunction<Worker> doubts) {
    this.doubts = doubts;
    this.context = context;
    this.roster = roster;
  }

  public void unreachable(Worker reader, Worker source) {
    Reported now = new Reported(context.now(), context.now(), false);
    links.merge(
        new Link(reader, source),
        now,
        (old, _) ->
            now.last - old.last > GAP_NANOS ? now : new Reported(old.first, now.last, old.certain));
  }

  /** A reduce on this worker got nothing from one of its homes, and is about to fail. */
  public void unread(Worker reader, Worker home) {
    unread.put(reader, home);
  }

  /** One that keeps failing so, wherever it runs, has homes that are cut off from each other. */
  public void reduceFailed(Worker worker, int earlierFailures) {
    Worker home = unread.remove(worker);
    if (home != null && earlierFailures >= FAILURES_ACROSS_A_CUT) {
      // Reduces seldom fail twice at the same link, so no wait would show that it lasts.
      links.put(new Link(worker, home), new Reported(context.now(), context.now(), true));
      heldUp = true;
    }
  }

  /** An attempt has failed or stalled, which a cut would explain. */
  public void noteHeldUp() {
    heldUp |= roster.cutOff().stream().anyMatch(worker -> roster.staysCutOff(worker.name()));
  }

  /** Those of the job's workers that are to blame, if a cut holds it up. Call it at each tick. */
  public List<Worker> toBlame(Predicate<Worker> inJob) {
    long now = context.now();
    links.values().removeIf(reported -> now - reported.last > FORGOTTEN_NANOS);
    links.keySet().removeIf(link -> !inJob.test(link.reader) || !inJob.test(link.source));
    links
        .keySet()
        .removeIf(link -> roster.isWaitedFor(link.reader) || roster.isWaitedFor(link.source));
    // A quiet source may be dead, which the roster will tell.
    List<Link> broken =
        links.keySet().stream()
            .filter(link -> !roster.isQuiet(link.source) && hasLasted(link, 0))
            .toList();
    boolean due = heldUp || broken.stream().anyMatch(link -> hasLasted(link, LASTING_NANOS));
    heldUp = false;
    return due ? cover(broken).stream().filter(inJob).toList() : List.of();
  }

  /** For so long, beyond the doubt that a large cluster calls for. */
  private boolean hasLasted(Link link, long nanos) {
    Reported reported = Objects.requireNonNull(links.get(link));
    long doubt = reported.certain ? 0 : Math.min(doubtOf(link.reader), doubtOf(link.source));
    return reported.last - reported.first >= nanos + doubt;
  }

  private long doubtOf(Worker end) {
    boolean confirmed = roster.keepsBeingCutOff(end.name(), LASTING_NANOS);
    return doubts.applyAsLong(end) * (confirmed ? 1 : DOUBTS_IF_UNCONFIRMED);
  }

  /** Starts from the leader's choice, so that the job gathers where new blocks are placed. */
  private List<Worker> cover(List<Link> broken) {
    Set<String> names = new TreeSet<>();
    roster.cutOff().stream()
        .filter(worker -> roster.keepsBeingCutOff(worker.name(), doubts.applyAsLong(worker)))
        .map(Worker::name)
        .forEach(names::add);
    Map<String, List<String>> lostByReader = new TreeMap<>();
    for (Link link : broken) {
      if (!names.contains(link.reader.name()) && !names.contains(link.source.name())) {
        lostByReader
            .computeIfAbsent(link.reader.name(), _ -> new ArrayList<>())
            .add(link.source.name());
      }
    }
    names.addAll(Cuts.cutOff(lostByReader));
    return roster.findAll(List.copyOf(names));
  }
}
