package roost.faults.workload;

import java.io.Closeable;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileAlreadyExistsException;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import roost.faults.history.History;
import roost.faults.history.Op.Kind;
import roost.faults.history.Op.Outcome;
import roost.faults.history.Result;

/** Hadoop's {@code roost://}, whose calls go into the record. */
final class HadoopSession implements Closeable {
  private final History history;
  private final String base;
  private final FileSystem files;
  private final AtomicLong writes = new AtomicLong();

  HadoopSession(Session session) throws IOException {
    history = session.history();
    base = "roost://" + session.base();
    Configuration settings = new Configuration();
    settings.set("fs.roost.conf", session.cli().conf().toString());
    files = FileSystem.newInstance(URI.create(base), settings);
  }

  Result write(String path, byte[] bytes) {
    String value = Content.of(bytes) + "#h" + writes.incrementAndGet();
    List<OutputStream> opened = new ArrayList<>();
    Result created =
        record(
            Kind.CREATE,
            path,
            value,
            () -> {
              opened.add(files.create(new Path(base + path), false));
              return Result.OK;
            });
    if (!created.succeeded()) {
      return created;
    }
    return record(
        Kind.CLOSE,
        path,
        value,
        () -> {
          try (OutputStream out = opened.getFirst()) {
            out.write(bytes);
          }
          return Result.OK;
        });
  }

  Result read(String path) {
    return record(
        Kind.READ,
        path,
        "",
        () -> {
          try (InputStream in = files.open(new Path(base + path))) {
            return Result.ok(Content.of(in.readAllBytes()));
          }
        });
  }

  /** Hadoop doesn't say whether the source was missing or the target taken. */
  Result rename(String from, String to) {
    return record(
        Kind.MOVE,
        from,
        to,
        () ->
            files.rename(new Path(base + from), new Path(base + to))
                ? Result.OK
                : Result.of(Outcome.REFUSED, "rename returned false"));
  }

  @Override
  public void close() throws IOException {
    files.close();
  }

  private Result record(Kind kind, String path, String sent, History.Action call) {
    return history.record(
        kind,
        path,
        sent,
        () -> {
          try {
            return call.run();
          } catch (IOException e) {
            Outcome outcome =
                switch (e) {
                  case FileNotFoundException _ -> Outcome.NOT_FOUND;
                  case FileAlreadyExistsException _ -> Outcome.EXISTS;
                  default -> Outcome.UNKNOWN;
                };
            return Result.of(outcome, e.toString());
          }
        });
  }
}
