package roost.scheduler.core.tasks;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;
import roost.scheduler.core.workers.Roster;
import roost.scheduler.core.workers.Worker;

/**
 * A phase's waiting tasks. Each is earmarked for the least busy of its holders, which tells how
 * much every worker has ahead of it. Another holder takes it if that evens the two out, so load
 * flows away from slow workers from the start. A choice looks only at the chooser's own sites.
 */
public final class Backlog {
  private static final List<String> ANYWHERE = List.of();
  private static final String NO_ONE = "";

  /** A fourth machine is worth less to a failing map than a local read. */
  private static final int ENOUGH_MACHINES = 3;

  private record Filing(HolderQueue queue, String holder) {}

  private static final class Share {
    final Set<HolderQueue> queues = new LinkedHashSet<>();
    long earmarkedCost;
  }

  private final Roster roster;
  private final Function<Task, List<String>> holdersOf;
  private final ToDoubleFunction<Worker> runningCost;
  private final Map<List<String>, HolderQueue> queues = new LinkedHashMap<>();
  private final Map<Task, Filing> filings = new HashMap<>();
  private final Map<String, Share> shares = new HashMap<>();

  /** {@code runningCost} is what remains of the phase's attempts on a worker. */
  Backlog(
      Roster roster, Function<Task, List<String>> holdersOf, ToDoubleFunction<Worker> runningCost) {
    this.roster = roster;
    this.holdersOf = holdersOf;
    this.runningCost = runningCost;
  }

  public boolean isEmpty() {
    return filings.isEmpty();
  }

  boolean contains(Task task) {
    return filings.containsKey(task);
  }

  /** False if {@link #choose} would find nothing. It costs less, and leaves nothing behind. */
  public boolean mayHaveTaskFor(Worker worker) {
    Share share = shares.get(worker.name());
    return (share != null && !share.queues.isEmpty()) || queues.containsKey(ANYWHERE);
  }

  /** Those that have tasks. */
  public Collection<HolderQueue> queues() {
    return queues.values();
  }

  /** The cost that waits for a worker. */
  public double shareOf(Worker worker) {
    return share(worker.name()).earmarkedCost
        + (double) share(NO_ONE).earmarkedCost / roster.live().size();
  }

  /** Adding the longest tasks first gives the most even shares. */
  void add(Task task) {
    HolderQueue queue = queues.computeIfAbsent(placeOf(task), HolderQueue::new);
    List<Worker> live = roster.findAll(queue.holders);
    String holder =
        live.stream()
            .filter(task::suits)
            .min(Comparator.comparingDouble(this::ahead))
            .map(Worker::name)
            .orElse(queue.holders.isEmpty() ? NO_ONE : queue.holders.getFirst());
    if (queue.tasks.isEmpty()) {
      queue.holders.forEach(name -> share(name).queues.add(queue));
    }
    queue.tasks.add(task);
    queue.cost += task.cost;
    queue.earmarkedFor(holder).add(task);
    share(holder).earmarkedCost += task.cost;
    filings.put(task, new Filing(queue, holder));
    live.forEach(roster::wake);
    if (queue.holders.isEmpty()) {
      roster.wakeAll();
    }
  }

  void remove(Task task) {
    Filing filing = filings.remove(task);
    if (filing != null) {
      HolderQueue queue = filing.queue;
      queue.tasks.remove(task);
      queue.cost -= task.cost;
      queue.earmarkedFor(filing.holder).remove(task);
      share(filing.holder).earmarkedCost -= task.cost;
      if (queue.tasks.isEmpty()) {
        queues.remove(queue.holders);
        queue.holders.forEach(name -> share(name).queues.remove(queue));
      }
    }
  }

  /**
   * The worker's best local task, which stays in the backlog. It gets none that would leave it with
   * more to do than the task's own holder has: attempts share a disk, so a free slot is not free
   * time.
   */
  public @Nullable Task choose(Worker worker) {
    double ahead = ahead(worker);
    Task own = null;
    Task relief = null;
    long mostUrgent = -1;
    double widestGap = 0;
    for (HolderQueue queue : share(worker.name()).queues) {
      for (String holder : queue.holders) {
        Task task = firstFor(worker, queue.earmarkedFor(holder));
        if (task != null && holder.equals(worker.name())) {
          own = queue.urgencyOf(task) > mostUrgent ? task : own;
          mostUrgent = Math.max(mostUrgent, queue.urgencyOf(task));
        } else if (task != null) {
          Worker other = roster.find(holder);
          double gap = other == null ? Double.MAX_VALUE : ahead(other) - ahead - task.cost;
          if (gap >= widestGap) {
            relief = task;
            widestGap = gap;
          }
        }
      }
    }
    if (relief != null) {
      return relief;
    }
    HolderQueue anywhere = queues.get(ANYWHERE);
    return own != null || anywhere == null ? own : firstFor(worker, anywhere.tasks);
  }

  private static @Nullable Task firstFor(Worker worker, Set<Task> tasks) {
    for (Task task : tasks) {
      if (task.suits(worker)) {
        return task;
      }
    }
    return null;
  }

  private double ahead(Worker worker) {
    return share(worker.name()).earmarkedCost + runningCost.applyAsDouble(worker);
  }

  private Share share(String holder) {
    return shares.computeIfAbsent(holder, _ -> new Share());
  }

  /** Where a task should run. One that has failed wherever it could go may go there again. */
  private List<String> placeOf(Task task) {
    List<String> holders = holdersOf.apply(task);
    if (task.avoided.isEmpty()) {
      return holders;
    }
    List<Worker> live = roster.findAll(holders);
    if (live.stream().anyMatch(task::suits)) {
      return holders;
    }
    boolean stored = task.input != null && !holders.isEmpty();
    boolean mayLeave = task.lackedRunner || task.lackedRoom;
    boolean bound = stored && (live.isEmpty() || (live.size() >= ENOUGH_MACHINES && !mayLeave));
    if (bound || roster.inService().stream().noneMatch(task::suits)) {
      task.avoided.clear();
      return holders;
    }
    return stored || task.avoided.containsAll(holders) ? ANYWHERE : holders;
  }

  /** Files the tasks again whose groups have moved. */
  public void refile() {
    for (HolderQueue queue : new ArrayList<>(queues.values())) {
      if (!placeOf(queue.tasks.first()).equals(queue.holders)) {
        refile(queue);
      }
    }
  }

  /** Files all tasks again that were counting on a worker. */
  public void refileWithout(Worker worker) {
    for (HolderQueue queue : new ArrayList<>(queues.values())) {
      if (queue.holders.isEmpty() || queue.holders.contains(worker.name())) {
        refile(queue);
      }
    }
  }

  private void refile(HolderQueue queue) {
    List<Task> tasks = List.copyOf(queue.tasks);
    tasks.forEach(this::remove);
    tasks.forEach(this::add);
  }
}
