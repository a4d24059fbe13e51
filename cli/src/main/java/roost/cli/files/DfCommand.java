package roost.cli.files;

import com.google.gson.stream.JsonWriter;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import roost.cli.options.Connection;
import roost.cli.terminal.ProgressLine;
import roost.client.RoostClient;
import roost.wire.Frames;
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

  @Mixin Connection connection = new Connection();

  @Option(names = "--json", description = "One object: stored, trash, snapshots and free_bytes.")
  boolean json;

  @Override
  public Integer call() throws IOException {
    try (RoostClient client = connection.open()) {

      WorkerList workers = client.meta().call(MetaMethods.WORKERS, Empty.getDefaultInstance());
      Totals stored = workers.hasStored() ? workers.getStored() : client.totals("/");
      return Stdout.lines(out -> print(stored, workers, out));
    }
  }

  private void print(Totals stored, WorkerList workers, Stdout.Lines out) throws IOException {
    long onDisks =
        workers.getWorkersList().stream()
            .filter(state -> !state.getWorker().getSilent() && !state.getWorker().getDraining())
            .mapToLong(WorkerState::getFreeBytes)
            .sum();
    Totals trash = workers.getRemoved();
    long free = onDisks / Frames.COPIES + trash.getBytes() - workers.getRemovedButFrozenBytes();
    if (json) {
      JsonWriter line = out.jsonLine().beginObject();
      DuCommand.addTo(line.name("stored").beginObject(), stored).endObject();
      DuCommand.addTo(line.name("trash").beginObject(), trash).endObject();
      DuCommand.addTo(line.name("snapshots").beginObject(), workers.getFrozen()).endObject();
      line.name("free_bytes").value(free).endObject();
    } else {
      out.text("Stored " + DuCommand.describe(stored));
      out.endLine();
      out.text("Trash  " + DuCommand.describe(trash));
      out.endLine();
      if (workers.getFrozen().getFiles() > 0) {
        out.text(
            "Frozen " + DuCommand.describe(workers.getFrozen()) + "  that only snapshots hold");
        out.endLine();
      }
      out.text("Free   %10s  for new files, with the trash".formatted(ProgressLine.size(free)));
    }
    out.endLine();
  }
}
