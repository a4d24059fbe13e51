package roost.cli.files;

import com.google.gson.stream.JsonWriter;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import roost.cli.options.Connection;
import roost.client.RoostClient;
import roost.wire.proto.Removed;
import roost.wire.proto.RemovedPart;

/** {@code roost trash}. */
@Command(
    name = "trash",
    description = {"List what has been removed and can be restored, oldest first."},
    footer = {"%nExample:", "  roost trash /results"})
public final class TrashCommand implements Callable<Integer> {
  @Mixin Connection connection = new Connection();

  @Option(
      names = "--json",
      description = "One object a line: id, path, type, bytes, files, folders, time and by.")
  boolean json;

  @Parameters(
      arity = "0..1",
      paramLabel = "PATH",
      description = "Only what was at or below this path.")
  String path = "/";

  @Override
  public Integer call() throws IOException {
    try (RoostClient client = connection.open()) {
      return Stdout.lines(out -> client.trash().list(path, removed -> print(removed, out)));
    }
  }

  private void print(Removed removed, Stdout.Lines out) throws IOException {
    RemovedPart part = removed.getPart();
    String time = Times.of(removed.getRemovedMillis());
    if (json) {
      JsonWriter line = out.jsonLine().beginObject().name("id").value(Long.toString(part.getId()));
      line.name("path")
          .value(part.getPath())
          .name("type")
          .value(removed.getFolder() ? "dir" : "file");
      if (removed.hasTotals()) {
        DuCommand.addTo(line, removed.getTotals());
      }
      line.name("time").value(time).name("by").value(removed.getRemovedBy()).endObject();
    } else {
      String size =
          removed.hasTotals() ? DuCommand.describe(removed.getTotals()) : "not counted yet";
      out.text(
          "%-10d  %s  %-12s %s  %s"
              .formatted(part.getId(), time, removed.getRemovedBy(), size, part.getPath()));
    }
    out.endLine();
  }
}
