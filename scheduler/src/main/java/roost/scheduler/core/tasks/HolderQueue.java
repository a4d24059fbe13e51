package roost.scheduler.core.tasks;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;

/** The waiting tasks that have the same holders. With no holders, any worker will do. */
public final class HolderQueue {
  private static final int TASKS_LEFT_TO_THE_END = 4;

  public final List<String> holders;

  /** Longest first, as are the sets below. */
  public final NavigableSet<Task> tasks = new TreeSet<>(Task.LONGEST_FIRST);

  /** Of all its tasks. */
  public long cost;

  private final List<NavigableSet<Task>> earmarked = new ArrayList<>();

  HolderQueue(List<String> holders) {
    this.holders = holders;
    for (int i = 0; i < Math.max(1, holders.size()); i++) {
      earmarked.add(new TreeSet<>(Task.LONGEST_FIRST));
    }
  }

  /**
   * Long tasks go first, so that short ones are left to even out the end. So do those of a site
   * with much work, which no one but its few holders could help with then.
   */
  long urgencyOf(Task task) {
    return Math.max(task.cost, cost / TASKS_LEFT_TO_THE_END);
  }

  NavigableSet<Task> earmarkedFor(String holder) {
    return earmarked.get(holders.isEmpty() ? 0 : holders.indexOf(holder));
  }
}
