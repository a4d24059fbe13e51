package roost.stream;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import roost.api.TaskContext;

/** Where one of a task's commands runs: its working folder and environment. */
final class Shell {
  /** Starts the names that Roost adds to the folder. */
  static final String OWN_PREFIX = ".roost-";

  private static final String SUPERVISOR = Supervisors.script(Shell.class, "supervise.sh");

  private final StreamSpec spec;
  private final TaskContext context;
  private final String role;
  private final Path folder;
  private final Set<String> olderProcesses = ProcessFamily.processIds();
  private final String adviceOnFailure;

  /** The role is "mapper", "combiner" or "reducer". */
  Shell(StreamSpec spec, TaskContext context, String role) throws IOException {
    this.spec = spec;
    this.context = context;
    this.role = role;
    adviceOnFailure = WindowsLineEnds.check(context);
    folder = context.workFolder().toAbsolutePath();
    for (String name : context.referenceNames()) {
      if (!Files.exists(folder.resolve(name), LinkOption.NOFOLLOW_LINKS)) {
        Files.createSymbolicLink(folder.resolve(name), context.reference(name).toAbsolutePath());
      }
    }
  }

  boolean isRoosts(Path path) {
    return folder.relativize(path).toString().startsWith(OWN_PREFIX);
  }

  Path folder() {
    return folder;
  }

  /**
   * Describes the process that runs a command's {@link PipeStages}.
   *
   * @param inputPath the one file in Roost that it reads, if there is just one
   */
  ProcessBuilder prepare(List<String> stages, List<String> args, @Nullable String inputPath) {
    List<String> line = new ArrayList<>(List.of(role, Integer.toString(stages.size())));
    line.addAll(stages);
    line.addAll(args);
    ProcessBuilder process = Supervisors.prepare(SUPERVISOR, line, folder);
    boolean isMap = !role.equals("reducer");
    Map<String, String> environment = process.environment();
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
    ProcessFamily family = new ProcessFamily(process, olderProcesses);
    return new RunningCommand(family, description, adviceOnFailure, stdout, context);
  }
}
