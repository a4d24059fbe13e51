package roost.faults.nemesis;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * Confines a machine's processes to one core, beside a few busy rivals. Each rival counts as 68,
 * since the machine's threads get the least weight. Hundreds would also starve the other nodes that
 * come to that core.
 */
final class StarvedCore implements AutoCloseable {
  /** A second round gets the threads that began during the first. */
  private static final String CONFINE =
      """
      for _ in 1 2; do
        for pid in $(ip netns pids $1); do
          taskset --all-tasks --cpu-list --pid $2 $pid || true
          renice --priority $3 $(ls /proc/$pid/task) || true
        done
      done
      """;

  private final Machine machine;
  private final String allCores;
  private final List<Process> rivals = new ArrayList<>();

  StarvedCore(Machine machine, int count) throws IOException, InterruptedException {
    this.machine = machine;
    allCores = Shell.run("awk '/^Cpus_allowed_list/ { print $2 }' /proc/self/status");
    String core = allCores.replaceAll(".*\\D", "");
    Shell.run(CONFINE, machine.name, core, 19);
    for (int i = 0; i < count; i++) {
      rivals.add(
          new ProcessBuilder("taskset", "-c", core, "sh", "-c", "while :; do :; done").start());
    }
  }

  @Override
  public void close() throws IOException {
    rivals.forEach(Process::destroyForcibly);
    try {
      Shell.run(CONFINE, machine.name, allCores, 0);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
