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
import roost.client.FileLocation;
import roost.client.RoostClient;
import roost.wire.proto.WorkerInfo;

/** {@code roost locate}. */
@Command(
    name = "locate",
    description = {"Show which workers hold each part of a file."},
    footer = {"%nExample:", "  roost locate /cohorts/2027/chr1.vcf.gz --json"})
public final class LocateCommand implements Callable<Integer> {
  @Mixin Connection connection = new Connection();

  @Option(names = "--json", description = "One object a line: offset, length and replicas.")
  boolean json;

  @Parameters(index = "0", paramLabel = "PATH", description = "A file.")
  String path = "";

  @Override
  public Integer call() throws IOException {
    try (RoostClient client = connection.open()) {
      List<FileLocation> locations = client.locate(path);
      return Stdout.lines(
          out -> {
            for (FileLocation location : locations) {
              if (json) {
                print(location, out.jsonLine());
              } else {
                out.text(describe(location));
              }
              out.endLine();
            }
          });
    }
  }

  private static void print(FileLocation location, JsonWriter json) throws IOException {
    json.beginObject().name("offset").value(location.offset());
    json.name("length").value(location.length()).name("replicas").beginArray();
    for (WorkerInfo replica : location.replicas()) {
      json.beginObject().name("node").value(replica.getName());
      json.name("rack").value(replica.getRack()).endObject();
    }
    json.endArray().endObject();
  }

  private static String describe(FileLocation location) {
    List<String> replicas = new ArrayList<>();
    for (WorkerInfo replica : location.replicas()) {
      replicas.add(
          replica.getName() + " (" + replica.getRack() + (replica.getSilent() ? ", silent)" : ")"));
    }
    return "offset "
        + location.offset()
        + ", length "
        + location.length()
        + ": "
        + String.join(", ", replicas);
  }
}
