package roost.faults.nemesis;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import roost.client.ClientConfig;
import roost.client.RoostClient;
import roost.faults.history.Op.Outcome;
import roost.faults.history.Result;
import roost.faults.workload.Cli;
import roost.faults.workload.Deaths;
import roost.wire.methods.MemberMethods;
import roost.wire.methods.MetaMethods;
import roost.wire.proto.Empty;
import roost.wire.proto.Health;
import roost.wire.proto.MemberStatus;
import roost.wire.proto.WorkerInfo;
import roost.wire.proto.WorkerList;
import roost.wire.proto.WorkerState;

/**
 * Five metadata nodes and three racks of workers, on a network that leads nowhere else. It must run
 * in the private network, mount and process namespaces that {@code bin/faults} makes, whose end
 * removes all of it.
 */
public final class Cluster implements AutoCloseable {
  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(2);

  interface Step {
    void on(Machine machine) throws IOException, InterruptedException;
  }

  final List<Machine> all = new ArrayList<>();
  final Cli cli;
  final RoostClient client;

  public Cluster(Cli cli, Path disks, Path logs, int workersPerRack)
      throws IOException, InterruptedException {
    this.cli = cli;
    Files.createDirectories(logs);
    Racks.build();
    List<String> metas =
        IntStream.range(0, 5)
            .mapToObj(i -> Racks.ip(rackOfMeta(i), i + 1) + ":" + Machine.PORT)
            .toList();
    Path keys = cli.conf().resolveSibling("keys");
    List<String> init =
        cli.command(List.of("init", "" + keys, "--meta=" + String.join(",", metas)));
    Shell.run("\"$@\"", init.toArray());
    ClientConfig config = ClientConfig.load(keys.resolve("admin.conf"));
    config.save(cli.conf());
    client = RoostClient.connect(config, null);
    String conf = "--conf=" + keys.resolve("node/node.conf");
    for (int i = 0; i < metas.size(); i++) {
      List<String> args =
          List.of("meta", conf, "--block-size=256k", "--repair-delay=4", "--delete-delay=3");
      String rack = rackOfMeta(i);
      all.add(
          new Machine(
              "meta" + (i + 1), rack, Racks.ip(rack, i + 1), cli.command(args), disks, logs));
    }
    for (String rack : Racks.NAMES) {
      for (int i = 1; i <= workersPerRack; i++) {
        String name = rack + "w" + i;
        String ip = Racks.ip(rack, 10 + i);
        String address = "--address=" + ip + ":" + Machine.PORT;
        List<String> args =
            List.of("worker", conf, address, "--rack=" + rack, "--machine=" + name, "--slots=2");
        Machine worker = new Machine(name, rack, ip, cli.command(args), disks, logs);
        // Small, so that shuffles reach the disks, and on half of the workers in many runs.
        worker.shuffleMib = i % 2 == 0 ? 4 : 64;
        all.add(worker);
      }
    }
  }

  private static String rackOfMeta(int index) {
    return Racks.NAMES.get(index % Racks.NAMES.size());
  }

  List<Machine> metas() {
    return all.stream().filter(Machine::isMeta).toList();
  }

  List<Machine> workers() {
    return all.stream().filter(machine -> !machine.isMeta()).toList();
  }

  public Deaths deaths() {
    return new KilledWorkers(this);
  }

  Optional<Machine> leader() {
    return metas().stream().filter(meta -> status(meta).getLeader()).findFirst();
  }

  /** Does something to all of the machines at once. */
  static void each(List<Machine> machines, Step step) throws InterruptedException {
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      List<Future<Machine>> results = new ArrayList<>();
      for (Machine machine : machines) {
        results.add(
            threads.submit(
                () -> {
                  step.on(machine);
                  return machine;
                }));
      }
      for (Future<Machine> result : results) {
        result.get();
      }
    } catch (ExecutionException e) {
      throw new IllegalStateException(e.getCause());
    }
  }

  /** Whether every node serves, and every block has its three copies. */
  Result whole() throws IOException {
    for (Machine meta : metas()) {
      MemberStatus status = status(meta);
      if (!status.getCaughtUp()) {
        return Result.of(Outcome.FAILED, meta + " waits for " + status.getWaitingFor());
      }
    }
    long serving =
        workerList().getWorkersList().stream()
            .filter(worker -> !worker.getWorker().getSilent() && !worker.getWorker().getCutOff())
            .filter(WorkerState::getCaughtUp)
            .count();
    return serving == workers().size()
        ? replicated()
        : Result.of(Outcome.FAILED, "only " + serving + " workers have caught up");
  }

  /** The workers that the leader takes for silent or cut off. */
  List<String> doubted() throws IOException {
    return peers().getWorkersList().stream()
        .map(WorkerState::getWorker)
        .filter(worker -> worker.getSilent() || worker.getCutOff())
        .map(WorkerInfo::getName)
        .toList();
  }

  Result allReport() throws IOException {
    return Result.unless(
        peers().getWorkersList().stream().anyMatch(worker -> worker.getWorker().getSilent()),
        "a worker is silent");
  }

  /** Whether no member leads, and one calls an operator for lack of this one alone. */
  Result awaitsOnly(Machine absent) {
    List<MemberStatus> members = metas().stream().map(this::status).toList();
    boolean waits =
        members.stream().allMatch(member -> member.getFollows().isEmpty())
            && members.stream()
                .anyMatch(
                    member ->
                        member.getNeedsOperator()
                            && member.getWaitingFor().startsWith(absent.name + " to start"));
    return Result.unless(
        !waits, members.stream().map(MemberStatus::getWaitingFor).toList().toString());
  }

  WorkerList workerList() throws IOException {
    return client.meta().call(MetaMethods.WORKERS, Empty.getDefaultInstance());
  }

  WorkerList peers() throws IOException {
    return client.meta().peers();
  }

  Result replicated() throws IOException {
    Health health = client.health();
    boolean healthy = health.getUnderReplicated() == 0 && health.getMissing() == 0;
    return Result.of(healthy ? Outcome.OK : Outcome.FAILED, health.toString().replace('\n', ' '));
  }

  /** Whether no worker keeps anything in these subfolders. */
  Result freeOf(List<String> subfolders) throws IOException, InterruptedException {
    List<Path> left = new ArrayList<>();
    for (Machine worker : workers()) {
      for (String subfolder : subfolders) {
        left.addAll(worker.disk.files(subfolder));
      }
    }
    return left.isEmpty()
        ? Result.OK
        : Result.of(Outcome.FAILED, left.size() + " files remain, such as " + left.getFirst());
  }

  /** What {@code roost cluster status} asks. */
  private MemberStatus status(Machine meta) {
    String address = meta.ip + ":" + Machine.PORT;
    try {
      Empty nothing = Empty.getDefaultInstance();
      return client.meta().rpc().call(address, MemberMethods.STATUS, nothing, STATUS_TIMEOUT);
    } catch (IOException e) {
      return MemberStatus.newBuilder().setWaitingFor("a start: " + e.getMessage()).build();
    }
  }

  @Override
  public void close() {
    client.close();
  }
}
