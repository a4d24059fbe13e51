package roost.faults.workload;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeoutException;
import roost.faults.history.Op.Outcome;
import roost.faults.history.Result;

/**
 * The {@code roost} command, aimed at one cluster.
 *
 * @param checkout holds {@code bin/roost} and its build
 */
public record Cli(Path checkout, Path conf) {
  public List<String> command(List<String> args) {
    List<String> command = new ArrayList<>(List.of(checkout.resolve("bin/roost").toString()));
    command.addAll(args);
    return command;
  }

  public Process start(List<String> args) throws IOException {
    return builder(args).start();
  }

  /** Starts a command that nobody waits for. */
  Process serve(List<String> args, Path log) throws IOException {
    return builder(args).redirectOutput(log.toFile()).start();
  }

  public Result run(String... args) throws IOException, InterruptedException {
    return finish(start(List.of(args)));
  }

  /** Like {@link #run}, but gives up on the command after a time. */
  Result runWithin(Duration limit, List<String> args) throws IOException, InterruptedException {
    Process process = start(args);
    FutureTask<Result> ending = new FutureTask<>(() -> finish(process));
    Thread.startVirtualThread(ending);
    try {
      return ending.get(limit.toSeconds(), SECONDS);
    } catch (TimeoutException e) {
      process.destroyForcibly();
      return Result.of(Outcome.HUNG, "no end in " + limit.toSeconds() + " s");
    } catch (ExecutionException e) {
      throw new IOException(e.getCause());
    }
  }

  /** Waits for a command. What it printed is the result's detail. */
  static Result finish(Process process) throws IOException, InterruptedException {
    String printed = new String(process.getInputStream().readAllBytes(), UTF_8).strip();
    return Result.ofExit(process.waitFor(), printed);
  }

  String examples() {
    return checkout.resolve("build/roost-examples.jar").toString();
  }

  private ProcessBuilder builder(List<String> args) {
    ProcessBuilder builder = new ProcessBuilder(command(args)).redirectErrorStream(true);
    builder.environment().put("ROOST_CONF", conf.toString());
    return builder;
  }
}
