package roost.cli.nodes;

import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import roost.cli.options.ConfOption;
import roost.cli.terminal.ProgressLine;
import roost.cli.terminal.Terminal;
import roost.wire.MetaClient;
import roost.wire.RoostException;
import roost.wire.methods.MetaMethods;
import roost.wire.proto.Command;
import roost.wire.proto.Drain;
import roost.wire.proto.Empty;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.SetDraining;
import roost.wire.proto.WorkerState;

/** {@code roost drain}. */
@CommandLine.Command(
    name = "drain",
    description = {
      "Move all data off workers, give them no new tasks, and wait until they may be switched off.",
      "The drain goes on if this command is stopped. Run it again to follow it."
    },
    footer = "%nExample:%n  roost drain host41 host42")
public final class DrainCommand implements Callable<Integer> {
  private static final Duration POLL = Duration.ofMillis(500);

  @Mixin ConfOption conf = new ConfOption();

  @Parameters(arity = "1..*", paramLabel = "WORKER", description = "As `roost status` names it.")
  List<String> workers = List.of();

  @Option(names = "--undo", description = "Put the workers back in service.")
  boolean undo;

  @Option(names = "--detach", description = "Start the drain, and don't wait for it.")
  boolean detach;

  private final Map<String, String> blockersShown = new HashMap<>();
  private volatile String progress = "";
  private long mostBytes;

  @Override
  public Integer call() throws IOException, InterruptedException {
    return conf.onMeta(this::drain);
  }

  private int drain(MetaClient meta) throws IOException, InterruptedException {
    meta.mutate(
        Command.newBuilder()
            .setSetDraining(SetDraining.newBuilder().addAllWorkers(workers).setDraining(!undo)));
    if (undo || detach) {
      workers.forEach(name -> say(name, undo ? "is back in service" : "is draining"));
      return 0;
    }
    try (ProgressLine line = ProgressLine.start(() -> progress)) {
      while (look(meta, line)) {
        Thread.sleep(POLL);
      }
    }
    workers.forEach(name -> say(name, "is drained, and may be switched off"));
    return 0;
  }

  /** Such as {@code 12 groups (3.5 GiB) left; group 7 waits for r2w1, which is silent}. */
  static String describe(Drain drain) {
    if (drain.getDone()) {
      return "may be switched off";
    }
    String left = left(drain.getGroupsLeft(), drain.getBytesLeft());
    return drain.getBlocker().isEmpty() ? left : left + "; " + drain.getBlocker();
  }

  private static String left(int groups, long bytes) {
    return "%d %s (%s) left"
        .formatted(groups, groups == 1 ? "group" : "groups", ProgressLine.size(bytes));
  }

  /** Returns whether any worker is still needed. One that has been forgotten is not. */
  private boolean look(MetaClient meta, ProgressLine line) throws IOException {
    List<WorkerState> all;
    try {
      all = meta.call(MetaMethods.WORKERS, Empty.getDefaultInstance()).getWorkersList();
    } catch (RoostException e) {
      throw new RoostException(
          ErrorCode.OUTCOME_UNKNOWN,
          "The drain has begun, but can't be followed. Run the command again. " + e.getMessage());
    }
    int groups = 0;
    long bytes = 0;
    boolean needed = false;
    for (WorkerState worker : all) {
      String name = worker.getWorker().getName();
      Drain drain = worker.getDrain();
      if (workers.contains(name) && !drain.getDone()) {
        if (!worker.hasDrain()) {
          throw new IOException(name + " was put back in service. Don't switch it off.");
        }
        if (!drain.getBlocker().equals(blockersShown.put(name, drain.getBlocker()))) {
          line.println(Terminal.printable(name + ": " + describe(drain)));
        }
        needed = true;
        groups += drain.getGroupsLeft();
        bytes += drain.getBytesLeft();
      }
    }
    mostBytes = Math.max(mostBytes, bytes);
    progress = ProgressLine.bar(1 - (double) bytes / mostBytes) + " " + left(groups, bytes);
    return needed;
  }

  private static void say(String worker, String news) {
    System.out.println(Terminal.printable(worker + " " + news + "."));
  }
}
