package roost.each;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import roost.api.BadInputException;
import roost.api.Bytes;
import roost.api.Emitter;
import roost.api.Mapper;
import roost.api.Split;
import roost.api.TaskContext;
import roost.folders.DiskWatch;
import roost.runner.attempt.Attempt;
import roost.stream.Supervisors;
import roost.stream.WindowsLineEnds;
import roost.wire.EachJobs;
import roost.wire.FullDisk;
import roost.wire.JobInputs;
import roost.wire.RoostException;
import roost.wire.TaskTimeout;
import roost.wire.proto.Each;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.FoundInputFile;
import roost.wire.proto.JobSpec;

/**
 * Runs the program on a task's files, and saves what it leaves.
 *
 * <p>A run that fails is noted, and the task goes on, so that the job can name every bad file. Only
 * what may be the worker's fault fails the attempt, which is then tried elsewhere.
 */
final class EachMapper implements Mapper<Split, Bytes, Bytes>, AutoCloseable {
  private static final int LOOK_UPS_AT_ONCE = 16;
  private static final int LINES_OF_A_REASON = 3;

  private final Attempt attempt;
  private final TaskContext context;
  private final Each job;
  private final List<String> inputs;
  private final int patienceSeconds;
  private final Path staged;
  private final Set<String> references;
  private final String adviceOnFailure;
  private final RunRecords records;
  private final RunTally tally;
  private final Map<String, String> writers = new HashMap<>();
  private @Nullable Launcher launcher;
  private int runs;

  EachMapper(Attempt attempt) throws IOException {
    this.attempt = attempt;
    context = attempt.context();
    JobSpec spec = attempt.job().setup().getJob().getSpec();
    job = spec.getEach();
    if (job.getCommandCount() == 0) {
      throw new BadInputException("This job has no program. Submit it with `roost each`.");
    }
    MountedInputs.start();
    inputs = JobInputs.of(spec);
    patienceSeconds = TaskTimeout.secondsOf(spec);
    staged = Path.of(attempt.job().setup().getStagedFolder()).toAbsolutePath();
    references =
        context.referenceNames().stream()
            .map(name -> name.split("/", -1)[0])
            .collect(Collectors.toSet());
    adviceOnFailure = WindowsLineEnds.check(context);
    records = new RunRecords(attempt, job);
    tally = new RunTally(context);
    lookUpSiblings();
  }

  /** The attempt remembers them. Asked for together, they share the leader's checks of its term. */
  private void lookUpSiblings() throws IOException {
    List<Callable<?>> lookUps = new ArrayList<>();
    for (String path : context.inputs()) {
      for (String name : namesOf(path).siblings(job)) {
        lookUps.add(() -> attempt.inputFiles().beside(path, name));
      }
    }
    try (ExecutorService askers =
        Executors.newFixedThreadPool(LOOK_UPS_AT_ONCE, Thread.ofVirtual().factory())) {
      lookUps.forEach(
          lookUp -> {
            var _ = askers.submit(lookUp);
          });
    }
    attempt.faults().check();
  }

  private RunNames namesOf(String path) {
    return new RunNames(EachJobs.belowInput(inputs, path));
  }

  @Override
  public void map(Split file, Emitter<Bytes, Bytes> unused) throws IOException {
    RunNames names = namesOf(file.path());
    context.status(file.path());
    try {
      List<FoundInputFile> given = filesOfRun(file, names);
      String record = records.pathOf(names, given);
      Optional<SortedMap<String, Split>> earlier = records.earlierOutputs(record);
      Collection<String> outputs =
          earlier.isPresent() ? keep(file, earlier.get()) : run(file, names, given);
      records.write(record, outputs);
      tally.finished(outputs.size(), earlier.isPresent());
    } catch (BadRun bad) {
      tally.failed(file.path(), String.valueOf(bad.getMessage()));
    }
  }

  /** The matched file, and then its siblings. */
  private List<FoundInputFile> filesOfRun(Split file, RunNames names) throws IOException, BadRun {
    List<FoundInputFile> files = new ArrayList<>();
    files.add(attempt.inputFiles().withId(context.source()));
    for (String name : names.siblings(job)) {
      files.add(
          attempt
              .inputFiles()
              .beside(file.path(), name)
              .orElseThrow(() -> new BadRun("it lacks " + name)));
    }
    return files;
  }

  private Collection<String> keep(Split file, SortedMap<String, Split> earlier) throws IOException {
    for (Map.Entry<String, Split> output : earlier.entrySet()) {
      save(file, output.getKey(), RunRecords.open(output.getValue()));
    }
    return earlier.keySet();
  }

  private Collection<String> run(Split file, RunNames names, List<FoundInputFile> given)
      throws IOException, BadRun {
    Path path = context.workFolder().toAbsolutePath().resolve("run" + ++runs);
    try (RunFolder folder = new RunFolder(attempt, path)) {
      Files.createDirectories(folder.out().resolve(names.folders()));
      for (String name : references) {
        folder.addReference(staged.resolve(name));
      }
      folder.addInput(names.name(), given.getFirst(), file);
      for (FoundInputFile sibling : given.subList(1, given.size())) {
        String name = new RunNames(sibling.getFile().getPath()).name();
        folder.addInput(name, sibling, attempt.openInput(sibling));
      }
      execute(names, folder);
      SortedMap<String, Path> outputs = folder.outputs();
      for (Map.Entry<String, Path> output : outputs.entrySet()) {
        try (InputStream content = Files.newInputStream(output.getValue())) {
          save(file, output.getKey(), content);
        }
      }
      return outputs.keySet();
    }
  }

  private void execute(RunNames names, RunFolder folder) throws IOException, BadRun {
    String stdout = "";
    if (!job.getStdout().isEmpty()) {
      Path file = folder.out().resolve(names.expand(job.getStdout()));
      Files.createDirectories(file.resolveSibling(""));
      stdout = file.toString();
    }
    if (launcher == null) {
      launcher = new Launcher(context, staged, environment());
    }
    List<String> command = folder.around(names.command(job));
    Launcher.Exit exit =
        launcher.run(
            folder.path,
            DiskWatch.of(folder.path),
            stdout,
            command,
            patienceSeconds,
            folder::isBeingRead);
    if (!exit.cutShort().isEmpty()) {
      close();
    }
    folder.verifyInputs();
    String ending =
        exit.cutShort().isEmpty() ? Supervisors.describeExit(exit.status()) : exit.cutShort();
    // A program may exit 0 though its writes have failed.
    if (exit.diskWasFull()) {
      throw new RoostException(
          ErrorCode.NO_SPACE,
          "The worker's disk ran full under `%s`, which %s. %s"
              .formatted(job.getCommand(0), ending, exit.output()));
    }
    folder.requireRoomForFiles();
    if (!folder.hasStarted()) {
      throw new IOException("The run's folder could not be set up. " + exit.output());
    }
    if (exit.status() == 0 && exit.cutShort().isEmpty()) {
      return;
    }
    // Only the program hears of a refused fallocate, which takes no space.
    if (Supervisors.mayBeTheMachinesFault(exit.status()) || FullDisk.isNamedIn(exit.output())) {
      throw new IOException(
          "`%s` %s. %s%s".formatted(job.getCommand(0), ending, adviceOnFailure, exit.output()));
    }
    throw new BadRun(ending + lastLines(exit));
  }

  private Map<String, String> environment() {
    String cpus = Integer.toString(Math.max(1, job.getCpus()));
    Map<String, String> variables = new HashMap<>(Map.of("OMP_NUM_THREADS", cpus));
    variables.putAll(job.getEnvironmentMap());
    return variables;
  }

  private static String lastLines(Launcher.Exit exit) {
    List<String> lines =
        exit.output().lines().map(String::strip).filter(line -> !line.isEmpty()).toList();
    return lines.stream()
        .skip(Math.max(0, lines.size() - LINES_OF_A_REASON))
        .map(line -> " | " + line)
        .collect(Collectors.joining());
  }

  /** The log refuses a name that another task has saved. */
  private void save(Split input, String name, InputStream content) throws IOException {
    String other = writers.putIfAbsent(name, input.path());
    if (other != null) {
      throw new BadInputException(
          "The runs on %s and %s both wrote out/%s. Give each its own name, as with out/{path}."
              .formatted(other, input.path(), name));
    }
    attempt.outputFiles().add(name, content);
  }

  @Override
  public void finish(Emitter<Bytes, Bytes> unused) {
    tally.leaveNote();
  }

  @Override
  public void close() throws IOException {
    Launcher running = launcher;
    launcher = null;
    if (running != null) {
      running.close();
    }
  }
}
