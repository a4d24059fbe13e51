package roost.cli.nodes;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import roost.cli.nodes.Machines.Machine;
import roost.cli.terminal.Terminal;
import roost.wire.members.Census;
import roost.wire.proto.WorkerList;
import roost.wire.proto.WorkerState;

/**
 * Runs an operator's command for each machine, wave by wave. A wave begins when the cluster
 * consents, and ends when its nodes have restarted and caught up. So a bad version or a wrong
 * command stops the roll after one wave.
 */
final class Roll {
  private final Consent consent;
  private final Machines machines;
  private final String command;
  private final Duration time;
  private final List<Machine> passedOver = new ArrayList<>();
  private List<Machine> wave = List.of();

  /** From just before the wave was reserved. */
  private @Nullable Census latest;

  Roll(Consent consent, Machines machines, String command, Duration time) {
    this.consent = consent;
    this.machines = machines;
    this.command = command;
    this.time = time;
  }

  /** Returns the exit code. */
  int run() throws IOException, InterruptedException {
    try {
      for (int number = 1; reserveNext(); number++) {
        say("Wave %d: %s".formatted(number, names(wave)));
        try (Restarts restarts =
            new Restarts(
                Machines.nodesOf(wave), Objects.requireNonNull(latest), consent::answers)) {
          restart(restarts);
        }
        machines.remove(wave);
      }
    } catch (IOException e) {
      passedOver.addAll(machines.left());
      throw new IOException(e.getMessage() + "\nLeft to restart: " + names(passedOver), e);
    }
    say(
        passedOver.isEmpty()
            ? "All have restarted."
            : "Passed over, as silent or in maintenance: " + names(passedOver));
    return passedOver.isEmpty() ? 0 : 1;
  }

  /** Returns false if no machine is left. The plan is made anew, as data may have moved. */
  private boolean reserveNext() throws IOException, InterruptedException {
    wave = List.of();
    Consent.require(List.of(), true, this::tryNext);
    return !wave.isEmpty();
  }

  private String tryNext() throws IOException {
    Census census = consent.census();
    WorkerList list = census.workerList();
    if (list == null) {
      return "no metadata leader answers";
    }
    List<Machine> absent =
        machines.left().stream()
            .filter(
                machine ->
                    machine.workers().stream().anyMatch(name -> isSilent(name, census))
                        || machine.nodes().stream()
                            .anyMatch(name -> consent.isAnothers(name, list)))
            .toList();
    if (absent.size() == machines.left().size()) {
      passedOver.addAll(absent);
      machines.remove(absent);
      wave = List.of();
      return "";
    }
    wave = machines.waves(absent).getFirst();
    List<String> nodes = Machines.nodesOf(wave);
    for (Machine machine : wave) {
      for (String member : machine.members()) {
        // Its restart shows only beside an answer from before.
        if (!census.members().containsKey(member)) {
          return member + " is silent";
        }
      }
    }
    latest = census;
    return keepsMaintenance(list) ? consent.reserve(nodes, time) : consent.objections(nodes);
  }

  private static boolean isSilent(String worker, Census census) {
    WorkerState state = census.workers().get(worker);
    return state == null || state.getWorker().getSilent();
  }

  /** The leader of an earlier release neither does, nor tells incarnations. */
  private static boolean keepsMaintenance(WorkerList list) {
    return list.hasHolds()
        || list.getWorkersList().stream().anyMatch(worker -> worker.getIncarnation() != 0);
  }

  private void restart(Restarts restarts) throws IOException, InterruptedException {
    long deadline = System.nanoTime() + time.toNanos();
    Map<Machine, Process> running = new HashMap<>();
    try {
      for (Machine machine : wave) {
        running.put(machine, start(machine));
      }
      List<String> missing = Machines.nodesOf(wave);
      while (!missing.isEmpty() || running.values().stream().anyMatch(Process::isAlive)) {
        if (System.nanoTime() - deadline > 0) {
          throw new IOException(
              missing.isEmpty()
                  ? "The command has not ended in time."
                  : String.join(", ", missing) + " did not restart and catch up in time.");
        }
        Thread.sleep(Consent.POLL);
        if (running.values().stream().noneMatch(Process::isAlive)) {
          requireSuccess(running);
        }
        Census census = consent.census();
        missing =
            Machines.nodesOf(wave).stream().filter(name -> !restarts.isBack(name, census)).toList();
        renewIfForgotten(census, Duration.ofNanos(deadline - System.nanoTime()));
      }
      requireSuccess(running);
    } finally {
      running.values().forEach(Process::destroy);
    }
    if (keepsMaintenance(consent.workers())) {
      consent.release(Machines.nodesOf(wave));
    }
  }

  private Process start(Machine machine) throws IOException {
    ProcessBuilder shell =
        new ProcessBuilder("bash", "-c", command)
            .inheritIO()
            .redirectInput(ProcessBuilder.Redirect.PIPE);
    String units =
        (machine.members().isEmpty() ? "" : "roost-meta ")
            + (machine.workers().isEmpty() ? "" : "roost-worker");
    shell.environment().put("ROOST_HOST", machine.host());
    shell.environment().put("ROOST_NODES", String.join(" ", machine.nodes()));
    shell.environment().put("ROOST_UNITS", units.strip());
    Process process = shell.start();
    process.getOutputStream().close();
    return process;
  }

  /** The wave stays in maintenance until its time is up, since its machines may be going down. */
  private void requireSuccess(Map<Machine, Process> ended) throws IOException {
    List<Machine> failed =
        ended.entrySet().stream()
            .filter(each -> each.getValue().exitValue() != 0)
            .map(Map.Entry::getKey)
            .toList();
    if (!failed.isEmpty()) {
      throw new IOException("The command failed for " + names(failed) + ".");
    }
  }

  /** Until an upgrade is finished, a new leader may know nothing of a maintenance. */
  private void renewIfForgotten(Census census, Duration left) throws IOException {
    WorkerList list = census.workerList();
    if (list != null && keepsMaintenance(list) && left.toMillis() > 0) {
      List<String> forgotten =
          consent.reservable(Machines.nodesOf(wave), list).stream()
              .filter(name -> !Consent.isInMaintenance(name, list))
              .toList();
      if (!forgotten.isEmpty()) {
        var _ = consent.order(forgotten, left);
      }
    }
  }

  private static String names(List<Machine> some) {
    return String.join(" ", Machines.nodesOf(some));
  }

  private static void say(String line) {
    System.out.println(Terminal.printable(line));
  }
}
