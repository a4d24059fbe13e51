package roost.faults.workload;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import roost.client.FileStatus;
import roost.client.Listing;
import roost.client.RoostClient;
import roost.client.RoostOutputStream;
import roost.faults.history.History;
import roost.faults.history.Op.Kind;
import roost.faults.history.Op.Outcome;
import roost.faults.history.Result;

/**
 * One client, whose calls go into the record.
 *
 * @param base the run's own folder, which recorded paths leave out
 */
record Session(RoostClient client, Cli cli, History history, String base) {
  interface Change {
    void make() throws IOException;
  }

  Result write(String path, byte[] bytes, boolean close) {
    return history.record(
        Kind.WRITE,
        path,
        Content.of(bytes),
        () -> {
          RoostOutputStream out = client.create(base + path);
          out.write(bytes);
          if (!close) {
            out.flush();
            out.abort();
            return Result.of(Outcome.ABANDONED, "");
          }
          out.close();
          return Result.OK;
        });
  }

  /** Writes with {@code roost put}, which is killed before its input ends unless {@code close}. */
  Result put(String path, byte[] bytes, boolean close) {
    return history.record(
        Kind.WRITE,
        path,
        Content.of(bytes),
        () -> {
          Process put = cli.start(List.of("put", "-", base + path));
          try {
            put.getOutputStream().write(bytes);
            put.getOutputStream().flush();
            if (!close) {
              put.toHandle().destroyForcibly();
              put.waitFor();
              return Result.of(Outcome.ABANDONED, "killed");
            }
            put.getOutputStream().close();
          } catch (IOException ignored) {
            // It has stopped reading, and its exit code says why.
          }
          return Cli.finish(put);
        });
  }

  Result read(String path) {
    return history.record(Kind.READ, path, "", () -> Result.ok(Content.of(bytes(base + path))));
  }

  Result list(String path) {
    return history.record(
        Kind.LIST,
        path,
        "",
        () -> Result.ok(entries(base + path).stream().map(this::describe).collect(joining(" "))));
  }

  Result move(String from, String to) {
    return change(Kind.MOVE, from, to, () -> client.move(base + from, base + to));
  }

  Result change(Kind kind, String path, String sent, Change change) {
    return history.record(
        kind,
        path,
        sent,
        () -> {
          change.make();
          return Result.OK;
        });
  }

  Result remove(String path) {
    return history.record(Kind.REMOVE, path, "", () -> discard(base + path));
  }

  /** Removes a tree without a record. */
  Result discard(String absolute) throws IOException {
    client.purge(absolute, true);
    return Result.OK;
  }

  byte[] bytes(String absolute) throws IOException {
    try (InputStream in = client.open(absolute)) {
      return in.readAllBytes();
    }
  }

  List<FileStatus> entries(String absolute) throws IOException {
    List<FileStatus> entries = new ArrayList<>();
    try (Listing listing = client.list(absolute, true)) {
      for (FileStatus entry = listing.next(); entry != null; entry = listing.next()) {
        entries.add(entry);
      }
    }
    return entries;
  }

  List<String> files(String absolute) throws IOException {
    return entries(absolute).stream().filter(e -> !e.folder()).map(FileStatus::path).toList();
  }

  private String describe(FileStatus entry) {
    return entry.path().substring(base.length()) + (entry.folder() ? "/" : "=" + entry.size());
  }
}
