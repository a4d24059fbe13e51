package roost.scheduler.core;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;

/** The waiting tasks that have the same holders. With no holders, any worker will do. */
final class Site {
  final List<String> holders;

  /** Longest first, as are the sets below. */
  final NavigableSet<Task> tasks = new TreeSet<>(Task.LONGEST_FIRST);

  private final Map<String, NavigableSet<Task>> earmarked = new HashMap<>();

  Site(List<String> holders) {
    this.holders = holders;
  }

  NavigableSet<Task> earmarkedFor(String holder) {
    return earmarked.computeIfAbsent(holder, _ -> new TreeSet<>(Task.LONGEST_FIRST));
  }
}
