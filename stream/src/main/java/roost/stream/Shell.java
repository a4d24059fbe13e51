package roost.stream;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import roost.api.TaskContext;
import roost.stream.bash.WatchedCommand;

/** Where one of a task's commands runs: its working folder and environment. */
final class Shell {
  private static final String SUPERVISOR = script("supervise.sh");
  private static final String WATCH = script("watch.sh");

  private final StreamSpec spec;
  private final TaskContext context;
  private final String role;
  private final Path folder;
  private final Path marker;
  private final Set<String> olderProcesses = ProcessFamily.processIds();
  private final Map<String, WatchedCommand> watched = new HashMap<>();

  /** The role is "mapper", "combiner" or "reducer". */
  Shell(StreamSpec spec, TaskContext context, String role) throws IOException {
    this.spec = spec;
    this.context = context;
    this.role = role;
    folder = context.workFolder().toAbsolutePath();
    marker = Files.createFile(folder.resolve(".roost-" + role)).toRealPath();
    for (String name : context.referenceNames()) {
      if (!Files.exists(folder.resolve(name), LinkOption.NOFOLLOW_LINKS)) {
        Files.createSymbolicLink(folder.resolve(name), context.reference(name).toAbsolutePath());
      }
    }
  }

  Path folder() {
    return folder;
  }

  /**
   * Describes a process.
   *
   * @param inputPath the one file in Roost that it reads, if there is just one
   */
  ProcessBuilder prepare(String command, List<String> args, @Nullable String inputPath) {
    List<String> line =
        new ArrayList<>(List.of("setsid", "setpriv", "--pdeathsig", "TERM", "bash", "-c"));
    WatchedCommand run =
        watched.computeIfAbsent(
            command, importsCode() ? WatchedCommand::asWritten : WatchedCommand::of);
    String watch = "roost_traps=" + run.traps() + "\n" + WATCH;
    line.addAll(List.of(SUPERVISOR, role, run.text(), marker.toString(), watch));
    line.addAll(args);
    ProcessBuilder process = new ProcessBuilder(line).directory(folder.toFile());
    boolean isMap = !role.equals("reducer");
    Map<String, String> environment = process.environment();
    // The same on every worker, and by the weakest variable, so that any --cmdenv overrides it.
    environment.keySet().removeIf(name -> name.startsWith("LC_") || name.equals("LANGUAGE"));
    environment.put("LANG", "C.UTF-8");
    environment.put("TMPDIR", folder.toString());
    environment.put("mapreduce_task_partition", Integer.toString(context.task()));
    environment.put("mapreduce_task_ismap", Boolean.toString(isMap));
    environment.put(isMap ? "mapreduce_job_maps" : "mapreduce_job_reduces", "" + context.tasks());
    if (inputPath != null) {
      environment.put("mapreduce_map_input_file", inputPath);
      environment.put("map_input_file", inputPath);
    }
    environment.putAll(spec.variables());
    return process;
  }

  /** Such code may give the command's text another meaning, as by aliases. */
  private boolean importsCode() {
    return spec.variables().keySet().stream()
        .anyMatch(name -> name.equals("BASH_ENV") || name.startsWith("BASH_FUNC_"));
  }

  /**
   * Starts a process.
   *
   * @param command as the user gave it
   * @param input what it reads, in words
   */
  RunningCommand start(
      ProcessBuilder process, String command, String input, RunningCommand.Consumer stdout)
      throws IOException {
    String description = "The %s `%s`, reading %s,".formatted(role, command, input);
    ProcessFamily family = new ProcessFamily(process, marker, olderProcesses);
    return new RunningCommand(family, description, stdout, context);
  }

  private static String script(String name) {
    try (InputStream script = Shell.class.getResourceAsStream(name)) {
      return new String(Objects.requireNonNull(script).readAllBytes(), UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
