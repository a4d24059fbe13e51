package roost.scheduler.core;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A stage's waiting tasks, filed by where they should run. Choosing a worker's next task looks only
 * at the sites that the worker belongs to.
 */
final class Backlog {
  /** The tasks that have the same holders. With no holders, any worker will do. */
  static final class Site {
    final List<String> holders;
    final NavigableSet<Task> tasks = new TreeSet<>(Task.LONGEST_FIRST);
    private long cost;

    private Site(List<String> holders) {
      this.holders = holders;
    }

    /** The longest task that this worker may run. */
    @Nullable Task longestFor(Worker worker) {
      for (Task task : tasks) {
        if (task.suits(worker)) {
          return task;
        }
      }
      return null;
    }
  }

  private static final class Share {
    final Set<Site> sites = new LinkedHashSet<>();
    double cost;
  }

  private static final List<String> ANYWHERE = List.of();

  private final Roster roster;
  private final Function<Task, List<String>> holdersOf;
  private final Map<List<String>, Site> sites = new LinkedHashMap<>();
  private final Map<Task, Site> siteByTask = new HashMap<>();
  private final Map<String, Share> shareByHolder = new HashMap<>();

  Backlog(Roster roster, Function<Task, List<String>> holdersOf) {
    this.roster = roster;
    this.holdersOf = holdersOf;
  }

  int size() {
    return siteByTask.size();
  }

  /** Those that have tasks. */
  Collection<Site> sites() {
    return sites.values();
  }

  /** Where a task should run: on these of its holders, or anywhere if there are none. */
  List<String> placeOf(Task task) {
    List<String> holders = holdersOf.apply(task);
    if (task.avoided.isEmpty()) {
      return holders;
    }
    List<String> live = roster.findAll(holders).stream().map(Worker::name).toList();
    if (task.input != null && !holders.isEmpty()) {
      // A further try is worth less than a local read.
      if (task.avoided.containsAll(live)) {
        task.avoided.clear();
      }
      return holders;
    }
    if (roster.live().stream().allMatch(worker -> task.avoided.contains(worker.name()))) {
      task.avoided.clear();
    }
    return task.avoided.containsAll(holders) ? ANYWHERE : holders;
  }

  void add(Task task) {
    Site site = sites.computeIfAbsent(placeOf(task), Site::new);
    if (site.tasks.isEmpty() || !task.avoided.isEmpty() || !site.holders.isEmpty()) {
      wake(site);
    }
    site.tasks.add(task);
    siteByTask.put(task, site);
    account(site, task.cost);
  }

  private void wake(Site site) {
    if (site.holders.isEmpty()) {
      roster.wakeAll();
    }
    site.holders.forEach(name -> roster.wake(roster.find(name)));
  }

  void remove(Task task) {
    Site site = siteByTask.remove(task);
    if (site != null) {
      site.tasks.remove(task);
      account(site, -task.cost);
      if (site.tasks.isEmpty()) {
        sites.remove(site.holders);
      }
    }
  }

  private void account(Site site, long cost) {
    site.cost += cost;
    for (String holder : site.holders) {
      Share share = shareByHolder.computeIfAbsent(holder, _ -> new Share());
      share.cost += (double) cost / site.holders.size();
      if (site.tasks.isEmpty()) {
        share.sites.remove(site);
      } else {
        share.sites.add(site);
      }
    }
  }

  /** The cost that waits for a worker, if each site's tasks go evenly to its holders. */
  double shareOf(Worker worker) {
    Share share = shareByHolder.get(worker.name());
    Site anywhere = sites.get(ANYWHERE);
    return (share == null ? 0 : share.cost)
        + (anywhere == null ? 0 : (double) anywhere.cost / roster.live().size());
  }

  /** The worker's best local task, which stays in the backlog. */
  @Nullable Task choose(Worker worker) {
    Task best = null;
    double bestUrgency = -1;
    Share share = shareByHolder.get(worker.name());
    for (Site site : share == null ? Set.<Site>of() : share.sites) {
      Task task = site.longestFor(worker);
      double urgency = task == null ? -1 : urgency(site, task, worker);
      if (urgency > bestUrgency) {
        best = task;
        bestUrgency = urgency;
      }
    }
    Site anywhere = sites.get(ANYWHERE);
    return best == null && anywhere != null ? anywhere.longestFor(worker) : best;
  }

  /** How late the task would end if it were left to the least busy of its other holders. */
  private double urgency(Site site, Task task, Worker chooser) {
    double soonest = Double.MAX_VALUE;
    for (String name : site.holders) {
      Worker other = roster.find(name);
      if (other != null && !other.equals(chooser)) {
        soonest = Math.min(soonest, (shareOf(other) + other.load()) / other.slots());
      }
    }
    return soonest + task.cost;
  }

  /** Files the tasks again that may no longer be where they belong. */
  void refile() {
    for (Site site : new ArrayList<>(sites.values())) {
      if (!site.tasks.isEmpty() && !placeOf(site.tasks.first()).equals(site.holders)) {
        refile(site);
      }
    }
  }

  /** Files all tasks again that were counting on a worker. */
  void refileWithout(Worker worker) {
    for (Site site : new ArrayList<>(sites.values())) {
      if (site.holders.isEmpty() || site.holders.contains(worker.name())) {
        refile(site);
      }
    }
  }

  private void refile(Site site) {
    List<Task> tasks = List.copyOf(site.tasks);
    tasks.forEach(this::remove);
    tasks.forEach(this::add);
  }
}
