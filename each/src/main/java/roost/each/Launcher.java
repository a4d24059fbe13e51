package roost.each;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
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
import java.util.OptionalInt;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import roost.api.TaskContext;
import roost.stream.ProcessFamily;
import roost.stream.StderrReader;
import roost.stream.Supervisors;

/**
 * Runs a task's programs one after another, through one {@code launch.sh}, so that each costs a
 * single fork. The task's thread only waits where it can be interrupted. No process outlives this.
 */
final class Launcher implements AutoCloseable {
  private static final String SCRIPT = Supervisors.script(Launcher.class, "launch.sh");

  /**
   * How a program ended.
   *
   * @param status empty if it made no progress. The launcher must then be closed
   * @param output the end of its stdout and stderr
   */
  record Exit(OptionalInt status, String output) {}

  private final TaskContext context;
  private final Path pipe;
  private final ProcessFamily processes;
  private final OutputStream orders;
  private final BufferedReader answers;
  private final ExecutorService talker =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().daemon().name("launcher").factory());

  /**
   * @param programs a folder that is searched before the machine's
   */
  Launcher(TaskContext context, Path programs, Map<String, String> environment) throws IOException {
    this.context = context;
    Path folder = context.workFolder().toAbsolutePath();
    Path marker = Files.createTempFile(folder, "launcher", "").toRealPath();
    pipe = Path.of(marker + ".pipe");
    ProcessBuilder builder =
        Supervisors.prepare(
            SCRIPT, List.of("roost", "" + marker, "" + pipe, "" + programs), folder);
    builder.environment().remove(MountedInputs.VARIABLE);
    builder.environment().putAll(environment);
    builder.redirectError(ProcessBuilder.Redirect.DISCARD);
    processes = new ProcessFamily(builder, marker, ProcessFamily.processIds());
    orders = processes.leader().getOutputStream();
    answers = processes.leader().inputReader(UTF_8);
  }

  /**
   * Waits until the program has exited, and no process has its output open.
   *
   * @param stdout a file, or empty to log it
   * @param waitsForTheCluster such time doesn't count against its patience
   */
  Exit run(
      Path folder,
      String stdout,
      List<String> command,
      int patienceSeconds,
      BooleanSupplier waitsForTheCluster)
      throws IOException {
    List<String> words = new ArrayList<>(List.of(folder.toString(), stdout));
    words.addAll(command);
    StderrReader output = new StderrReader(context);
    Future<Integer> status = talker.submit(() -> converse(words, output));
    long ticks = -1;
    for (int idleSeconds = 0; idleSeconds < patienceSeconds; ) {
      try {
        return new Exit(OptionalInt.of(status.get(1, TimeUnit.SECONDS)), output.tail());
      } catch (InterruptedException e) {
        throw new InterruptedIOException("Interrupted while waiting for the program");
      } catch (ExecutionException e) {
        throw new IOException("The program could not be served: " + e.getCause(), e);
      } catch (TimeoutException running) {
        if (!processes.leader().isAlive()) {
          throw new IOException("The process that starts the program was killed", running);
        }
        long before = ticks;
        ticks = processes.cpuTicks();
        idleSeconds = ticks != before || waitsForTheCluster.getAsBoolean() ? 0 : idleSeconds + 1;
        context.progress();
      }
    }
    return new Exit(OptionalInt.empty(), output.tail());
  }

  private int converse(List<String> words, StderrReader output) throws IOException {
    var _ = answer(); // It is ready, and the pipe exists.
    orders.write((words.size() + "\0" + String.join("\0", words) + "\0").getBytes(UTF_8));
    orders.flush();
    try (InputStream in = new FileInputStream(pipe.toFile())) {
      output.read(in);
    }
    int status = Integer.parseInt(answer());
    orders.write(0);
    orders.flush();
    return status;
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
    talker.shutdown();
    // Releases the thread if it still waits for a program to open the pipe.
    new RandomAccessFile(pipe.toFile(), "rw").close();
    Files.delete(pipe);
    Files.deleteIfExists(Path.of(pipe + ".stdout"));
  }
}
