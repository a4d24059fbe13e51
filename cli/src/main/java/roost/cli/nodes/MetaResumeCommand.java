package roost.cli.nodes;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import roost.cli.options.ConfOption;
import roost.cli.terminal.Terminal;
import roost.client.RoostClient;
import roost.meta.blocks.CopyRanking;
import roost.meta.cluster.Setback;
import roost.wire.MetaClient;
import roost.wire.RoostException;
import roost.wire.methods.AccessMethods;
import roost.wire.methods.MetaMethods;
import roost.wire.methods.StoreMethods;
import roost.wire.proto.Empty;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.Health;
import roost.wire.proto.Relocate;
import roost.wire.proto.WorkerInfo;
import roost.wire.proto.WorkerState;

/** {@code roost meta resume}. */
@Command(
    name = "resume",
    description = {
      "After a restore or lost changes, find the data on the workers, and go on as usual.",
      "The workers then free all that the metadata doesn't name, for good."
    },
    footer = "%nExample:%n  roost meta resume --check")
public final class MetaResumeCommand implements Callable<Integer> {
  private static final Duration LISTING_TIMEOUT = Duration.ofMinutes(1);

  /** Workers look over their new groups meanwhile. Each answer takes about a second. */
  private static final int HEALTH_CHECKS = 10;

  private static final int CHECKS_WHILE_LOOKING = 30;

  @Mixin ConfOption conf = new ConfOption();

  @Option(names = "--check", description = "Only find the data, so that it can be read.")
  boolean check;

  @Option(names = "--anyway", description = "Resume though workers or blocks are missing.")
  boolean anyway;

  @Override
  public Integer call() throws IOException {
    try (RoostClient client = RoostClient.connect(conf.config(), null)) {
      requireAdmin(client.meta());
      List<String> absent = new ArrayList<>();
      Relocate.Builder relocate = inventories(client.meta(), absent);
      log(client.meta(), relocate);
      Health health = settledHealth(client);
      System.out.printf(
          "%d workers have %d of the metadata's %d blocks.%n",
          relocate.getInventoriesCount(),
          health.getBlocks() - health.getMissing(),
          health.getBlocks());
      printSteps();
      if (health.getFreed() > 0) {
        System.out.printf(
            "%d blocks lack bytes that were freed since. `roost fsck --files` lists the files that are unreadable.%n",
            health.getFreed());
      }
      if (!absent.isEmpty()) {
        System.out.println(Terminal.printable("No answer from " + String.join(", ", absent) + "."));
      }
      if (!anyway && health.getUnchecked() > 0) {
        throw new RoostException(
            ErrorCode.UNAVAILABLE,
            "Workers are still looking for %d blocks. Ask again shortly"
                .formatted(health.getUnchecked()));
      }
      if (!anyway && (!absent.isEmpty() || health.getMissing() > health.getFreed())) {
        throw new RoostException(
            ErrorCode.UNAVAILABLE,
            "Start every worker, also those added after the backup. Blocks that stay missing are"
                + " of files removed since, which `roost fsck --files` lists. Then use --anyway");
      }
      if (!check) {
        log(client.meta(), relocate.setResume(true));
        System.out.println("Resumed.");
      }
    }
    return 0;
  }

  private static void printSteps() {
    System.err.println("The metadata is that of an earlier moment. For what was done since:");
    for (Setback setback : EnumSet.complementOf(EnumSet.of(Setback.NONE))) {
      System.err.println("- " + setback.step());
    }
  }

  /** The workers would refuse others too, but they keep no audit trail. */
  private static void requireAdmin(MetaClient meta) throws IOException {
    try {
      meta.call(AccessMethods.MAY_RESUME, Empty.getDefaultInstance());
    } catch (RoostException e) {
      boolean olderNode = e.code() == ErrorCode.INVALID;
      if (!olderNode) {
        throw e;
      }
    }
  }

  private static Relocate.Builder inventories(MetaClient meta, List<String> absent)
      throws IOException {
    Empty nothing = Empty.getDefaultInstance();
    Relocate.Builder relocate = Relocate.newBuilder();
    for (WorkerState state : meta.call(MetaMethods.WORKERS, nothing).getWorkersList()) {
      WorkerInfo worker = state.getWorker();
      if (worker.getSilent()) {
        boolean retired = worker.getDraining() && state.getDrain().getGroupsLeft() == 0;
        if (!retired) {
          absent.add(worker.getName());
        }
        continue;
      }
      try {
        relocate.addInventories(
            meta.rpc().call(worker.getAddress(), StoreMethods.INVENTORY, nothing, LISTING_TIMEOUT));
      } catch (RoostException e) {
        if (e.code() == ErrorCode.DENIED) {
          throw e;
        }
        absent.add(worker.getName() + " (" + e.getMessage() + ")");
      }
    }
    CopyRanking.rank(relocate);
    return relocate;
  }

  private static void log(MetaClient meta, Relocate.Builder relocate) throws IOException {
    meta.mutate(roost.wire.proto.Command.newBuilder().setRelocate(relocate));
  }

  private static Health settledHealth(RoostClient client) throws IOException {
    Health health = client.health();
    for (int i = 1; i < checksFor(health); i++) {
      health = client.health();
    }
    return health;
  }

  private static int checksFor(Health health) {
    if (health.getUnchecked() > 0) {
      return CHECKS_WHILE_LOOKING;
    }
    return health.getMissing() > health.getFreed() ? HEALTH_CHECKS : 0;
  }
}
