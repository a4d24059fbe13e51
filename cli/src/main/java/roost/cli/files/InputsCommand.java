package roost.cli.files;

import com.google.gson.stream.JsonWriter;
import java.io.IOException;
import java.util.HexFormat;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import roost.cli.options.Connection;
import roost.client.RoostClient;
import roost.wire.proto.Provenance;

/** {@code roost inputs}. */
@Command(
    name = "inputs",
    description = {"Show what the scan or job read that wrote a folder, as it was then."},
    footer = {"%nExample:", "  roost inputs /results/2027-01"})
public final class InputsCommand implements Callable<Integer> {
  @Mixin Connection connection = new Connection();

  @Option(
      names = "--json",
      description =
          "One object a line: job, time, path, bytes, files, folders, crc32c and snapshot.")
  boolean json;

  @Parameters(index = "0", paramLabel = "PATH", description = "A job's output.")
  String path = "";

  @Override
  public Integer call() throws IOException {
    try (RoostClient client = connection.open()) {
      Provenance record = client.provenance(path);
      if (record.getLeftOut() > 0) {
        System.err.println("The job named " + record.getLeftOut() + " more paths than were kept.");
      }
      return Stdout.lines(
          out -> {
            if (!json) {
              out.text(
                  "Job "
                      + record.getJob()
                      + " read, as of "
                      + Times.of(record.getSubmittedMillis())
                      + ":");
              out.endLine();
            }
            for (Provenance.Input input : record.getInputsList()) {
              if (json) {
                write(record, input, out.jsonLine());
              } else {
                out.text(
                    DuCommand.describe(input.getTotals())
                        + "  "
                        + input.getPath()
                        + (input.hasSnapshot()
                            ? "  (" + SnapshotCommand.describe(input.getSnapshot()) + ")"
                            : ""));
              }
              out.endLine();
            }
          });
    }
  }

  private static void write(Provenance record, Provenance.Input input, JsonWriter json)
      throws IOException {
    json.beginObject().name("job").value(Long.toString(record.getJob()));
    json.name("time").value(Times.of(record.getSubmittedMillis()));
    DuCommand.addTo(json.name("path").value(input.getPath()), input.getTotals());
    json.name("crc32c")
        .value(input.hasCrc32C() ? HexFormat.of().toHexDigits(input.getCrc32C()) : null);
    if (input.hasSnapshot()) {
      SnapshotCommand.write(input.getSnapshot(), json.name("snapshot"));
    }
    json.endObject();
  }
}
