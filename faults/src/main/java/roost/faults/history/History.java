package roost.faults.history;

import com.google.gson.Gson;
import com.google.gson.GsonBuilder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import roost.faults.history.Op.Kind;
import roost.faults.history.Op.Outcome;

/** Times operations on one clock, and writes each as a line of JSON. Thread-safe. */
public final class History implements AutoCloseable {
  private static final Gson JSON = new GsonBuilder().disableHtmlEscaping().create();
  private static final Duration POLL = Duration.ofMillis(250);

  private final long origin = System.currentTimeMillis() * 1000 - System.nanoTime() / 1000;
  private final Writer file;
  private final List<Op> ended = new ArrayList<>();
  private final Map<Object, Op> running = new HashMap<>();

  public interface Action {
    Result run() throws IOException, InterruptedException;
  }

  public History(Path path) throws IOException {
    file = Files.newBufferedWriter(path);
  }

  public static List<Op> load(Path path) throws IOException {
    try (Stream<String> lines = Files.lines(path)) {
      return lines.map(line -> JSON.fromJson(line, Op.class)).toList();
    }
  }

  public long now() {
    return origin + System.nanoTime() / 1000;
  }

  public Result record(Kind kind, String path, String sent, Action action) {
    Object ticket = new Object();
    long start = now();
    synchronized (this) {
      running.put(ticket, new Op(start, Long.MAX_VALUE, kind, path, sent, Outcome.HUNG, ""));
    }
    Result result = attempt(action);
    String value = sent.isEmpty() ? result.received() : sent;
    Op op = new Op(start, now(), kind, path, value, result.outcome(), result.detail());
    synchronized (this) {
      if (running.remove(ticket) != null) {
        append(op);
      }
    }
    return result;
  }

  /** Tries until it succeeds or the limit has passed, and records which. */
  public boolean require(String condition, Duration limit, Action test) {
    return record(Kind.CONDITION, condition, "", () -> retry(limit, test)).succeeded();
  }

  public static Result retry(Duration limit, Action action) {
    long deadline = System.nanoTime() + limit.toNanos();
    Result result = attempt(action);
    while (!result.succeeded() && System.nanoTime() < deadline) {
      LockSupport.parkNanos(POLL.toNanos());
      result = attempt(action);
    }
    return result;
  }

  /** Everything so far. What is still running counts as hung. */
  public synchronized List<Op> ops() {
    return Stream.concat(ended.stream(), running.values().stream()).toList();
  }

  @Override
  public synchronized void close() throws IOException {
    running.values().forEach(this::append);
    running.clear();
    file.close();
  }

  /** Runs an action without a record. */
  public static Result attempt(Action action) {
    try {
      return action.run();
    } catch (IOException e) {
      return Result.of(e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return Result.of(Outcome.HUNG, "interrupted");
    }
  }

  private void append(Op op) {
    ended.add(op);
    try {
      file.append(JSON.toJson(op)).append('\n').flush();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
