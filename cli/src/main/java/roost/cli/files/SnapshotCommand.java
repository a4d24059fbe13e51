package roost.cli.files;

import com.google.gson.stream.JsonWriter;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import roost.cli.options.Connection;
import roost.client.RoostClient;
import roost.wire.proto.SnapshotInfo;

/** {@code roost snapshot}. */
@Command(
    name = "snapshot",
    description = {
      "Freeze a folder: make a read-only tree with what it holds now, in one step that copies no bytes.",
      "With no paths, list the snapshots. `roost rm -r` removes one."
    },
    footer = {"%nExample:", "  roost snapshot /cohort /freezes/2027-01"})
public final class SnapshotCommand implements Callable<Integer> {
  @Mixin Connection connection = new Connection();

  @Option(
      names = "--json",
      description =
          "One object a line: id, path, source, time, by, bytes, files, folders, changed and purged_files.")
  boolean json;

  @Parameters(index = "0", arity = "0..1", paramLabel = "PATH", description = "A folder.")
  @Nullable String source;

  @Parameters(
      index = "1",
      arity = "0..1",
      paramLabel = "FROZEN",
      description = "Where its snapshot is to be. It must not exist.")
  @Nullable String frozen;

  @Override
  public Integer call() throws IOException {
    if (source != null && frozen == null) {
      throw new IllegalArgumentException(
          "Also name where the snapshot is to be, as in `roost snapshot /cohort /freezes/2027-01`");
    }
    try (RoostClient client = connection.open()) {
      List<SnapshotInfo> snapshots =
          source == null || frozen == null
              ? client.snapshots().list().getSnapshotsList()
              : List.of(client.snapshots().take(source, frozen));
      return Stdout.lines(
          out -> {
            for (SnapshotInfo snapshot : snapshots) {
              if (json) {
                write(snapshot, out.jsonLine());
              } else {
                out.text(DuCommand.describe(snapshot.getTotals()) + "  " + describe(snapshot));
              }
              out.endLine();
            }
          });
    }
  }

  static void write(SnapshotInfo snapshot, JsonWriter json) throws IOException {
    json.beginObject().name("id").value(Long.toString(snapshot.getId()));
    json.name("path").value(snapshot.getPath()).name("source").value(snapshot.getSource());
    json.name("time").value(Times.of(snapshot.getTakenMillis()));
    DuCommand.addTo(json.name("by").value(snapshot.getTakenBy()), snapshot.getTotals());
    json.name("changed").value(Times.of(snapshot.getChangedMillis()));
    json.name("purged_files").value(snapshot.getPurged().getFiles()).endObject();
  }

  static String describe(SnapshotInfo snapshot) {
    String change =
        snapshot.getChangedMillis() == 0
            ? "unchanged"
            : "CHANGED at %s (files purged: %s)"
                .formatted(Times.of(snapshot.getChangedMillis()), snapshot.getPurged().getFiles());
    return "%s: snapshot %s of %s at %s by %s, %s"
        .formatted(
            snapshot.getPath(),
            snapshot.getId(),
            snapshot.getSource(),
            Times.of(snapshot.getTakenMillis()),
            snapshot.getTakenBy(),
            change);
  }
}
