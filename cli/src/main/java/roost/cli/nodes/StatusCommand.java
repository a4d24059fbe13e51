package roost.cli.nodes;

import static java.util.stream.Collectors.joining;

import com.google.gson.JsonObject;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import roost.cli.options.ConfOption;
import roost.cli.terminal.ProgressLine;
import roost.cli.terminal.SpaceText;
import roost.cli.terminal.Terminal;
import roost.client.ClientConfig;
import roost.web.WebAddresses;
import roost.wire.SpaceUses;
import roost.wire.WorkerStanding;
import roost.wire.members.Census;
import roost.wire.proto.MemberStatus;
import roost.wire.proto.WorkerInfo;
import roost.wire.proto.WorkerList;
import roost.wire.proto.WorkerState;
import roost.wire.rpc.Rpc;

/** {@code roost status}. */
@Command(
    name = "status",
    description = {
      "Show each node of any cluster. Exits 1 unless one leads, and all are well and caught up.",
      "Works without a quorum, but only a leader knows the workers."
    },
    footer = "%nExample:%n  roost status --conf client.conf")
public final class StatusCommand implements Callable<Integer> {
  private static final String LEADER = "leader";
  private static final String READY = WorkerStanding.READY.word();
  private static final String CATCHING_UP = WorkerStanding.CATCHING_UP.word();
  private static final String DRAINING = WorkerStanding.DRAINING.word();
  private static final String DRAINED = WorkerStanding.DRAINED.word();
  private static final String MAINTENANCE = WorkerStanding.MAINTENANCE.word();
  private static final String SILENT = WorkerStanding.SILENT.word();

  @Mixin ConfOption conf = new ConfOption();

  @Option(names = "--json", description = "One object a node: name, rack, address, state, remark.")
  boolean json;

  record Row(String name, @Nullable String rack, String address, String state, String remark) {}

  @Override
  public Integer call() throws IOException {
    ClientConfig config = conf.config();
    Census census;
    String upgrade;
    List<Row> workerRows;
    try (Rpc rpc = config.rpc()) {
      census = Census.take(MetaCommand.members(config), rpc);
      workerRows = workerRows(census.workers().values(), rpc);
      upgrade = json ? "" : UpgradeCommand.reminder(census, rpc);
    }
    Map<String, String> addresses = census.addresses();
    List<Row> rows = new ArrayList<>();
    addresses.forEach((name, address) -> rows.add(memberRow(name, address, census)));
    rows.addAll(workerRows);
    if (json) {
      rows.forEach(row -> System.out.println(json(row)));
    } else {
      printTable(rows);
      System.out.print(upgrade);
      System.out.println("\nThe web page, for which 'roost token' prints a token:");
      addresses
          .values()
          .forEach(at -> System.out.println("  " + WebAddresses.url(at, config.tls())));
    }
    List<String> states = rows.stream().map(Row::state).toList();
    WorkerList workers = census.workerList();
    return workers != null
            && workers.getFailingChore().isEmpty()
            && workers.getWorkersList().stream().noneMatch(StatusCommand::hasBadPart)
            && List.of(LEADER, READY, DRAINING, DRAINED, MAINTENANCE).containsAll(states)
        ? 0
        : 1;
  }

  private static Row memberRow(String name, String address, Census census) {
    MemberStatus member = census.members().get(name);
    if (member == null) {
      return new Row(name, null, address, SILENT, census.unanswered().getOrDefault(name, ""));
    }
    if (!member.getCaughtUp()) {
      return new Row(name, null, address, CATCHING_UP, member.getWaitingFor());
    }
    WorkerList workers = census.workerList();
    return member.getLeader()
        ? new Row(
            name,
            null,
            address,
            LEADER,
            workers == null ? "it did not list the workers" : unsettled(workers))
        : new Row(name, null, address, READY, "");
  }

  /** Empty if writes are taken, and all data is where it should be. */
  private static String unsettled(WorkerList workers) {
    List<String> parts = new ArrayList<>();
    if (!workers.getWriteObstacle().isEmpty()) {
      parts.add(workers.getWriteObstacle());
    }
    if (!workers.getDeletionObstacle().isEmpty()) {
      parts.add(workers.getDeletionObstacle());
    }
    if (!workers.getRepairObstacle().isEmpty()) {
      parts.add(workers.getRepairObstacle());
    }
    if (!workers.getFailingChore().isEmpty()) {
      parts.add(workers.getFailingChore());
    }
    if (workers.getRepairing() > 0) {
      parts.add("repairing: " + workers.getRepairing() + " groups on the move");
    }
    if (workers.getUnevenBytes() > 0) {
      parts.add("rebalancing: up to " + ProgressLine.size(workers.getUnevenBytes()) + " to go");
    }
    return String.join("; ", parts);
  }

  private static boolean hasBadPart(WorkerState worker) {
    return worker.getLostDisksCount() + worker.getSlowPartsCount() > 0
        && !worker.getDrain().getDone();
  }

  static List<Row> workerRows(Collection<WorkerState> workers, Rpc rpc) {
    WorkerList.Builder seemWell = WorkerList.newBuilder();
    workers.stream()
        .filter(worker -> List.of(READY, DRAINING).contains(stateOf(worker)))
        .forEach(seemWell::addWorkers);
    Set<String> closed = Knocks.unanswered(seemWell.build(), List.of(), rpc).keySet();
    return workers.stream().map(worker -> workerRow(worker, closed)).toList();
  }

  private static Row workerRow(WorkerState worker, Set<String> closed) {
    WorkerInfo info = worker.getWorker();
    if (closed.contains(info.getName())) {
      return new Row(
          info.getName(),
          info.getRack(),
          info.getAddress(),
          WorkerStanding.CUT_OFF.word(),
          "it takes no connection from this machine");
    }
    return new Row(
        info.getName(), info.getRack(), info.getAddress(), stateOf(worker), remarkOn(worker));
  }

  static String stateOf(WorkerState worker) {
    return WorkerStanding.of(worker).word();
  }

  static String remarkOn(WorkerState worker) {
    WorkerInfo info = worker.getWorker();
    if (worker.getInMaintenance()) {
      return "%s; %d min left"
          .formatted(
              info.getSilent() ? "silent" : "running",
              Math.ceilDiv(worker.getMaintenanceLeftMillis(), 60_000));
    }
    if (worker.hasDrain()) {
      return DrainCommand.describe(worker.getDrain());
    }
    if (worker.getLosesLargePackets()) {
      return "it loses large packets: check the MTU of its link and its uplink";
    }
    if (info.getSilent()) {
      return "if it is gone for good: roost drain " + info.getName();
    }
    if (worker.getHung()) {
      return "a disk does not answer";
    }
    if (worker.getAwaited()) {
      return "it has yet to report to this leader";
    }
    return "%,d MiB free".formatted(worker.getFreeBytes() >> 20)
        + (SpaceUses.total(worker.getSpace()) > 0 ? "; " + SpaceText.of(worker.getSpace()) : "")
        + (worker.getUnsteady() ? "; keeps coming and going" : "")
        + (info.getCutOff() ? "; cut off from other workers" : "")
        + worker.getLostDisksList().stream().map(disk -> "; lost " + disk).collect(joining())
        + worker.getSlowPartsList().stream().map(part -> "; slow " + part).collect(joining());
  }

  private static JsonObject json(Row row) {
    JsonObject node = new JsonObject();
    node.addProperty("name", row.name());
    node.addProperty("rack", row.rack());
    node.addProperty("address", row.address());
    node.addProperty("state", row.state());
    node.addProperty("remark", row.remark());
    return node;
  }

  private static void printTable(List<Row> rows) {
    printRow(new Row("NAME", "RACK", "ADDRESS", "STATE", ""));
    rows.forEach(StatusCommand::printRow);
  }

  private static void printRow(Row row) {
    String rack = row.rack() == null ? "-" : row.rack();
    String line =
        "%-12s %-6s %-22s %-12s %s"
            .formatted(row.name(), rack, row.address(), row.state(), row.remark());
    System.out.println(Terminal.printable(line.stripTrailing()));
  }
}
