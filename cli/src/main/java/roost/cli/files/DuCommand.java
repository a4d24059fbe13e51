package roost.cli.files;

import com.google.gson.stream.JsonWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import roost.cli.options.Connection;
import roost.cli.terminal.ProgressLine;
import roost.client.RoostClient;
import roost.client.cluster.EntryStream;
import roost.client.cluster.Namespace;
import roost.client.cluster.RoostPaths;
import roost.wire.proto.Entry;
import roost.wire.proto.ListRequest;
import roost.wire.proto.Totals;

/** {@code roost du}. */
@Command(
    name = "du",
    description = {
      "Show the bytes and files below folders, without their copies. No tree is walked."
    },
    footer = {"%nExample:", "  roost du --each /"})
public final class DuCommand implements Callable<Integer> {
  @Mixin Connection connection = new Connection();

  @Option(names = "--each", description = "First show each entry of the folder.")
  boolean each;

  @Option(names = "--json", description = "One object a line: path, bytes, files and folders.")
  boolean json;

  @Parameters(arity = "0..*", paramLabel = "PATH", description = "Folders or files. Default: /.")
  List<String> paths = new ArrayList<>();

  @Override
  public Integer call() throws IOException {
    try (RoostClient client = connection.open()) {
      return Stdout.lines(
          out -> {
            for (String given : paths.isEmpty() ? List.of("/") : paths) {
              String path = RoostPaths.normalize(given);
              if (each && client.stat(path).folder()) {
                printEach(client, path, out);
              }
              print(path, client.totals(path), out);
            }
          });
    }
  }

  private void printEach(RoostClient client, String folder, Stdout.Lines out) throws IOException {
    ListRequest request = ListRequest.newBuilder().setPath(folder).setWithTotals(true).build();
    try (EntryStream entries = new EntryStream(client.meta(), request)) {
      for (Entry entry = entries.next(); entry != null; entry = entries.next()) {
        if (!entry.getRestricted()) {
          print(entry.getPath(), Namespace.totals(entry), out);
        }
      }
    }
  }

  private void print(String path, Totals totals, Stdout.Lines out) throws IOException {
    if (json) {
      addTo(out.jsonLine().beginObject().name("path").value(path), totals).endObject();
    } else {
      out.text(describe(totals) + "  " + path);
    }
    out.endLine();
  }

  static JsonWriter addTo(JsonWriter json, Totals totals) throws IOException {
    json.name("bytes").value(totals.getBytes()).name("files").value(totals.getFiles());
    return json.name("folders").value(totals.getFolders());
  }

  static String describe(Totals totals) {
    return "%10s  %,11d files".formatted(ProgressLine.size(totals.getBytes()), totals.getFiles());
  }
}
