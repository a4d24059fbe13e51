package roost.each;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.File;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeSet;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import roost.api.TaskContext;
import roost.folders.DiskWatch;
import roost.folders.Trees;
import roost.stream.ProcessFamily;
import roost.stream.StderrReader;
import roost.stream.Supervisors;

/**
 * Runs a task's programs one after another, through one {@code launch.sh}, so that each costs a
 * single fork. The task's thread only waits where it can be interrupted. No process outlives this.
 */
final class Launcher implements AutoCloseable {
  private static final String SCRIPT = Supervisors.script(Launcher.class, "launch.sh");

  private static final long LOOK_EVERY_MILLIS = 5;
  private static final long LOOKS_PER_SECOND = 1000 / LOOK_EVERY_MILLIS;
  private static final long LOOKS_BETWEEN_ORPHAN_CHECKS = LOOKS_PER_SECOND / 10;
  private static final AtomicLong LAUNCHERS = new AtomicLong();

  /**
   * How a run ended.
   *
   * @param status the program's, or if that is 0, that of a process that it left and a signal ended
   * @param cutShort why it had to be stopped, or empty. The launcher must then be closed
   * @param diskWasFull whether one of its writes may have failed, whatever its status
   * @param output the end of its stdout and stderr
   */
  record Exit(int status, String cutShort, boolean diskWasFull, String output) {}

  private final TaskContext context;
  private final Path pipe;
  private final boolean diskCountsPages;
  private final ProcessFamily processes;
  private final Orphans orphans;
  private final OutputStream orders;
  private final BufferedReader answers;
  private final ExecutorService talker =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().daemon().name("launcher").factory());

  /** The programs that go on after the run's own has exited. */
  private volatile String outliving = "";

  /**
   * @param programs a folder that is searched before the machine's
   */
  Launcher(TaskContext context, Path programs, Map<String, String> environment) throws IOException {
    this.context = context;
    Path folder = context.workFolder().toAbsolutePath();
    pipe = folder.resolve("launcher" + LAUNCHERS.incrementAndGet() + ".pipe");
    diskCountsPages = DiskWatch.countsPagesIn(folder);
    ProcessBuilder builder =
        Supervisors.prepare(SCRIPT, List.of("roost", "" + pipe, "" + programs), folder);
    builder.environment().remove(MountedInputs.VARIABLE);
    builder.environment().putAll(environment);
    builder.redirectError(ProcessBuilder.Redirect.DISCARD);
    processes = new ProcessFamily(builder, ProcessFamily.processIds());
    orphans = new Orphans(processes);
    orders = processes.leader().getOutputStream();
    answers = processes.leader().inputReader(UTF_8);
  }

  /**
   * Waits until the program and all that it started have ended. Time is counted in looks, so a
   * pause of the machine uses up no patience.
   *
   * @param disk watches the folder's
   * @param stdout a file, or empty to log it
   * @param waitsForTheCluster such time doesn't count against its patience
   */
  Exit run(
      Path folder,
      DiskWatch disk,
      String stdout,
      List<String> command,
      int patienceSeconds,
      BooleanSupplier waitsForTheCluster)
      throws IOException {
    List<String> words = new ArrayList<>(List.of(folder.toString(), stdout));
    words.addAll(command);
    StderrReader output = new StderrReader(context);
    long before = passingBytes(folder, stdout);
    outliving = "";
    Future<Integer> ended = talker.submit(() -> converse(words, output));
    int status = 0;
    String cutShort = "";
    try {
      status = await(ended, disk, patienceSeconds, waitsForTheCluster);
    } catch (BadRun stuck) {
      if (processes.isHeldUp()) {
        throw new IOException("The program was paused, or its disk hung", stuck);
      }
      cutShort = String.valueOf(stuck.getMessage());
    }
    boolean full = disk.mayHaveBeenFull(() -> passingBytes(folder, stdout) - before);
    Optional<Orphans.Killed> killed = orphans.takeKilled();
    if (status == 0 && cutShort.isEmpty() && killed.isPresent()) {
      String note =
          "%nroost: that is the status of %s, which it left running"
              .formatted(killed.get().program());
      return new Exit(killed.get().status(), "", full, output.tail() + note);
    }
    return new Exit(status, cutShort, full, output.tail());
  }

  /** What has been written and is not in the folder. */
  private long passingBytes(Path folder, String stdout) {
    ProcessHandle leader = processes.leader().toHandle();
    // Calls count pipes as well, and so stdout twice.
    long written =
        diskCountsPages
            ? DiskWatch.writtenBy(leader, DiskWatch.PAGES).orElse(0)
            : DiskWatch.writtenBy(leader, Math::max).orElse(0)
                - (stdout.isEmpty() ? 0 : new File(stdout).length());
    return written - Trees.bytesUnder(folder);
  }

  private int await(
      Future<Integer> status, DiskWatch disk, int patience, BooleanSupplier waitsForTheCluster)
      throws IOException, BadRun {
    long ticks = -1;
    int idleSeconds = 0;
    int outlivedSeconds = 0;
    for (long looks = 1; ; looks++) {
      try {
        return status.get(LOOK_EVERY_MILLIS, TimeUnit.MILLISECONDS);
      } catch (InterruptedException e) {
        throw new InterruptedIOException("Interrupted while waiting for the program");
      } catch (ExecutionException e) {
        throw new IOException("The program could not be served: " + e.getCause(), e);
      } catch (TimeoutException running) {
        disk.look();
      }
      if (looks % LOOKS_BETWEEN_ORPHAN_CHECKS == 0) {
        orphans.look();
      }
      if (looks % LOOKS_PER_SECOND != 0) {
        continue;
      }
      if (!processes.leader().isAlive()) {
        throw new IOException("The process that starts the program was killed");
      }
      long before = ticks;
      ticks = processes.cpuTicks();
      idleSeconds = ticks != before || waitsForTheCluster.getAsBoolean() ? 0 : idleSeconds + 1;
      context.progress();
      String left = outliving;
      if (!left.isEmpty() && ++outlivedSeconds >= patience) {
        throw new BadRun(
            "it left %s running for %d s. Have it end or wait for what it starts"
                .formatted(left, patience));
      }
      if (idleSeconds >= patience) {
        throw new BadRun(
            "it used no CPU for %d s, and was stopped. If it needs longer, raise --task-timeout"
                .formatted(patience));
      }
    }
  }

  private int converse(List<String> words, StderrReader output)
      throws IOException, InterruptedException {
    var _ = answer(); // It is ready, and the pipe exists.
    orders.write((words.size() + "\0" + String.join("\0", words) + "\0").getBytes(UTF_8));
    orders.flush();
    try (InputStream in = new FileInputStream(pipe.toFile())) {
      output.read(in);
    }
    int status = Integer.parseInt(answer());
    endLeftovers(status == 0);
    orders.write(0);
    orders.flush();
    return status;
  }

  /** Those of a run that has succeeded may still be writing its files. */
  private void endLeftovers(boolean succeeded) throws InterruptedException {
    long pauseMillis = 1;
    // Whatever is left is an orphan, or descends from one.
    while (orphans.look()) {
      Map<ProcessHandle, String> left = processes.leftovers();
      outliving = String.join(", ", new TreeSet<>(left.values()));
      if (!succeeded || ProcessFamily.onlySleep(left)) {
        left.keySet().forEach(orphans::dismiss);
      }
      Thread.sleep(pauseMillis);
      pauseMillis = Math.min(2 * pauseMillis, 100);
    }
  }

  private void collectKilled() {
    try {
      processes.leader().waitFor();
      endLeftovers(false);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private String answer() throws IOException {
    String line = answers.readLine();
    if (line == null) {
      throw new IOException("The process that starts it has ended");
    }
    return line;
  }

  @Override
  public void close() throws IOException {
    processes.kill();
    talker.shutdownNow();
    // One that waits for a disk may take long to die.
    Thread.ofPlatform().daemon().name("collector").start(this::collectKilled);
    // Releases the thread if it still waits for a program to open the pipe.
    new RandomAccessFile(pipe.toFile(), "rw").close();
    Files.delete(pipe);
    Files.deleteIfExists(Path.of(pipe + ".stdout"));
  }
}
