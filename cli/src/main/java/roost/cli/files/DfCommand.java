package roost.cli.files;

import com.google.gson.stream.JsonWriter;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import roost.cli.Connection;
import roost.cli.ProgressLine;
import roost.client.RoostClient;
import roost.wire.methods.MetaMethods;
import roost.wire.proto.Empty;
import roost.wire.proto.Totals;
import roost.wire.proto.WorkerList;
import roost.wire.proto.WorkerState;

/** {@code roost df}. */
@Command(
    name = "df",
    description = {"Show how much is stored, and how much more fits. The trash counts as free."},
    footer = {"%nExample:", "  roost df --json"})
public final class DfCommand implements Callable<Integer> {
  private static final int COPIES = 3;

  @Mixin Connection connection = new Connection();

  @Option(names = "--json", description = "One object: stored, trash, free_bytes and disks.")
  boolean json;

  @Override
  public Integer call() throws IOException {
    try (RoostClient client = connection.open()) {
      Totals stored = client.totals("/");
      WorkerList workers = client.meta().call(MetaMethods.WORKERS, Empty.getDefaultInstance());
      return Stdout.lines(out -> print(stored, workers, out));
    }
  }

  private void print(Totals stored, WorkerList workers, Stdout.Lines out) throws IOException {
    long disksUsed = 0;
    long disksFree = 0;
    for (WorkerState state : workers.getWorkersList()) {
      if (!state.getWorker().getSilent()) {
        disksUsed += state.getUsedBytes();
        disksFree += state.getWorker().getDraining() ? 0 : state.getFreeBytes();
      }
    }
    Totals trash = workers.getRemoved();
    long free = disksFree / COPIES + trash.getBytes();
    if (json) {
      JsonWriter line = out.jsonLine().beginObject();
      DuCommand.addTo(line.name("stored").beginObject(), stored).endObject();
      DuCommand.addTo(line.name("trash").beginObject(), trash).endObject();
      line.name("free_bytes").value(free).name("disks").beginObject();
      line.name("used_bytes")
          .value(disksUsed)
          .name("free_bytes")
          .value(disksFree)
          .endObject()
          .endObject();
      out.endLine();
      return;
    }
    for (String line :
        List.of(
            "Stored " + DuCommand.describe(stored),
            "Trash  " + DuCommand.describe(trash),
            "Free   %10s  for new files, with the trash".formatted(ProgressLine.size(free)),
            "Disks  %10s  used by all copies, and %s free"
                .formatted(ProgressLine.size(disksUsed), ProgressLine.size(disksFree)))) {
      out.text(line);
      out.endLine();
    }
  }
}
