package roost.cli.files;

import com.google.gson.stream.JsonWriter;
import java.io.IOException;
import java.util.Objects;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import roost.cli.options.Connection;
import roost.client.FileStatus;
import roost.client.Listing;
import roost.client.RoostClient;

/** {@code roost ls}. */
@Command(
    name = "ls",
    description = {"List a folder, in bytewise name order. A file lists itself."},
    footer = {"%nExample:", "  roost ls -R /cohorts --json"})
public final class LsCommand implements Callable<Integer> {
  @Mixin Connection connection = new Connection();

  @Option(
      names = {"-R", "--recursive"},
      description = "List the whole tree.")
  boolean recursive;

  @Option(
      names = {"-l", "--long"},
      description = "Add each entry's owner, and when it was saved.")
  boolean detailed;

  @Option(
      names = "--json",
      description = "One object a line: path, type, size; with -l owner, time, crc32c, md5.")
  boolean json;

  @Parameters(index = "0", paramLabel = "PATH", description = "A folder or a file.")
  String path = "";

  @Override
  public Integer call() throws IOException {
    try (RoostClient client = connection.open();
        Listing listing = client.list(path, recursive)) {
      return Stdout.lines(
          out -> {
            for (FileStatus entry = listing.next(); entry != null; entry = listing.next()) {
              if (json) {
                print(entry, out.jsonLine());
              } else {
                out.text(describe(entry));
              }
              out.endLine();
            }
          });
    }
  }

  private void print(FileStatus entry, JsonWriter json) throws IOException {
    json.beginObject().name("path").value(entry.path());
    json.name("type").value(entry.folder() ? "dir" : "file");
    json.name("size").value(entry.size());
    if (detailed) {
      json.name("owner").value(entry.owner().isEmpty() ? null : entry.owner());
      json.name("time").value(Times.of(entry.savedMillis()));
      json.name("crc32c").value(entry.checksums().crc32c());
      json.name("md5").value(entry.checksums().md5());
    }
    json.endObject();
  }

  private String describe(FileStatus entry) {
    String size = entry.folder() ? "dir" : Long.toString(entry.size());
    String line = " ".repeat(Math.max(0, 14 - size.length())) + size + "  ";
    if (detailed) {
      String owner = entry.owner().isEmpty() ? "-" : entry.owner();
      line +=
          "%-12s  %-20s  "
              .formatted(owner, Objects.requireNonNullElse(Times.of(entry.savedMillis()), "-"));
    }
    return line + entry.path();
  }
}
