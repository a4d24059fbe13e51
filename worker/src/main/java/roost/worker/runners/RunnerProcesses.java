package roost.worker.runners;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.function.Supplier;
import roost.folders.WorkerFolder;
import roost.throttle.PlatformThreads;
import roost.wire.RoostException;
import roost.wire.access.Caller;
import roost.wire.methods.RunnerMethods;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.RunnerAttach;
import roost.wire.proto.RunnerConfig;
import roost.wire.rpc.Exchange;
import roost.wire.rpc.RpcServer;

/** Starts runner JVMs, and joins each to the session that it opens. */
public final class RunnerProcesses implements AutoCloseable {
  /** Makes the command line of a runner that has these folders. */
  public interface Commands {
    List<String> of(List<Path> folders, Runner.Code code) throws IOException;
  }

  private final Commands commands;
  private final Predicate<Runner.Code> ownTemporaryFolders;
  private final long memoryBytes;
  private final Supplier<RunnerConfig> templates;
  private final Map<Long, RunnerProcess> live = new ConcurrentHashMap<>();
  private final ExecutorService lives = Executors.newThreadPerTaskExecutor(PlatformThreads.FACTORY);

  /** Starts from the clock, so that a dying runner of an earlier start matches no id. */
  private final AtomicLong ids = new AtomicLong(System.currentTimeMillis());

  /**
   * @param memoryBytes for all runners together
   */
  public RunnerProcesses(
      Commands commands,
      Predicate<Runner.Code> ownTemporaryFolders,
      long memoryBytes,
      Supplier<RunnerConfig> templates,
      RpcServer server) {
    this.commands = commands;
    this.ownTemporaryFolders = ownTemporaryFolders;
    this.memoryBytes = memoryBytes;
    this.templates = templates;
    server.streamWithCaller(
        RunnerMethods.ATTACH, caller -> (request, session) -> attach(request, caller, session));
  }

  public Runner start(Runner.Listener listener, Runner.Code code) {
    long id = ids.incrementAndGet();
    RunnerConfig template = templates.get();
    WorkerFolder worker = new WorkerFolder(template.getDisksList().stream().map(Path::of).toList());
    RunnerFolders folders = new RunnerFolders(worker.ofRunner(id));
    RunnerProcess runner =
        new RunnerProcess(
            template.toBuilder()
                .setRunner(id)
                .setOwnTemporaryFolders(ownTemporaryFolders.test(code))
                .build(),
            folders,
            memoryBytes,
            listener);
    live.put(id, runner);
    lives.execute(
        () -> {
          runner.live(() -> commands.of(folders.make(), code));
          live.remove(id);
          folders.remove();
        });
    return runner;
  }

  private void attach(RunnerAttach request, Caller caller, Exchange session) throws RoostException {
    RunnerProcess runner = live.get(request.getRunner());
    if (runner == null || runner.attached() || !runner.is(caller)) {
      throw new RoostException(
          ErrorCode.FENCED, "This worker is not waiting for runner " + request.getRunner());
    }
    runner.converse(session);
  }

  /** Kills the runners, and waits until they are gone. */
  @Override
  public void close() {
    live.values().forEach(Runner::kill);
    lives.close();
  }
}
