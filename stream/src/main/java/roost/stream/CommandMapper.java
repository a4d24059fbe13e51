package roost.stream;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import roost.api.BadInputException;
import roost.api.Bytes;
import roost.api.Emitter;
import roost.api.Mapper;
import roost.api.Split;
import roost.api.TaskContext;
import roost.formats.GzipStream;
import roost.formats.LineChunks;

/** Feeds a task's input to the mapper command. A task without input runs none. */
final class CommandMapper implements Mapper<Split, Bytes, Bytes>, AutoCloseable {
  private static final int FILES_NAMED = 3;

  private final StreamSpec spec;
  private final TaskContext context;
  private final Shell shell;
  private final List<String> stages;
  private final Part part;
  private final DiscardedFiles discarded;
  private final LineChunks lines = new LineChunks();
  private @Nullable RunningCommand command;

  CommandMapper(StreamSpec spec, TaskContext context) throws IOException {
    this.spec = spec;
    this.context = context;
    stages = PipeStages.of(spec.mapper());
    shell = new Shell(spec, context, "mapper");
    part = new Part(context);
    discarded = new DiscardedFiles(context);
  }

  @Override
  public void map(Split split, Emitter<Bytes, Bytes> out) throws IOException {
    switch (spec.feed()) {
      case LINES -> feed(split, context::inputs, out);
      case LINES_PER_FILE -> {
        feed(split, () -> List.of(split.path()), out);
        finishCommand();
      }
      case WHOLE_FILES -> {
        InputCopy copy = InputCopy.of(split, shell.folder());
        RunningCommand run = start(List.of(split.path()), copy.path(), out);
        finishCommand();
        copy.verifyAndDelete(discarded);
        if (run.wroteToStderr()) {
          requireWholeIfGzip(split);
        }
      }
    }
  }

  @Override
  public void finish(Emitter<Bytes, Bytes> out) throws IOException {
    finishCommand();
    discarded.findIn(shell.folder(), shell::isRoosts);
    discarded.report();
  }

  /** A script can hide its decompressor's failure from the exit status, but seldom from stderr. */
  private void requireWholeIfGzip(Split file) throws IOException {
    byte[] start = new byte[Signatures.GZIP.length];
    if (file.read(0, start, 0, start.length) < start.length
        || !Arrays.equals(start, Signatures.GZIP)) {
      return;
    }
    try (InputStream content = new GzipStream(file)) {
      byte[] passed = new byte[Lines.PIPE_BYTES];
      while (content.read(passed) >= 0) {
        context.progress();
      }
    } catch (BadInputException damaged) {
      throw new BadInputException(
          damaged.getMessage()
              + " The mapper succeeded on it all the same. If it is meant for such files, send its stderr elsewhere.",
          damaged);
    }
  }

  private void finishCommand() throws IOException {
    if (command != null) {
      command.finish();
      command = null;
    }
  }

  private RunningCommand start(List<String> paths, @Nullable Path copy, Emitter<Bytes, Bytes> out)
      throws IOException {
    ProcessBuilder process =
        shell.prepare(
            stages,
            copy == null ? List.of() : List.of(copy.toString()),
            paths.size() == 1 ? paths.getFirst() : null);
    if (copy != null) {
      process.redirectInput(copy.toFile());
    }
    RunningCommand.Consumer stdout =
        !spec.mapOnly()
            ? in -> Lines.emitText(in, copy != null, out)
            : copy == null ? part::addLines : part::addUnchanged;
    command = shell.start(process, spec.mapper(), describe(paths), stdout);
    return command;
  }

  private static String describe(List<String> paths) {
    String named = String.join(", ", paths.subList(0, Math.min(FILES_NAMED, paths.size())));
    return paths.size() <= FILES_NAMED
        ? named
        : "%s and %d more files (--per-file shows which one fails)"
            .formatted(named, paths.size() - FILES_NAMED);
  }

  /** A later split may own no line, as in a gzip file, and then starts no process. */
  private void feed(Split split, Supplier<List<String>> paths, Emitter<Bytes, Bytes> out)
      throws IOException {
    if (command != null && !command.wantsInput()) {
      return;
    }
    lines.openAnyCompression(split);
    boolean more = lines.next();
    if (!more && split.start() > 0) {
      return;
    }
    RunningCommand target = command != null ? command : start(paths.get(), null, out);
    for (; more; more = target.wantsInput() && lines.next()) {
      target.stdin().write(lines.array(), lines.start(), lines.end() - lines.start());
    }
  }

  @Override
  public void close() {
    if (command != null) {
      command.close();
    }
    lines.close();
  }
}
