package roost.system;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.reflect.Field;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.apache.commons.io.input.TeeInputStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import roost.client.ClientConfig;
import roost.folders.WorkerFolder;
import roost.runner.imports.ImportJob;
import roost.scan.ScanJob;
import roost.system.TestCluster.Outcome;
import roost.wire.Frames;
import roost.wire.JobTrust;
import roost.wire.MetaClient;
import roost.wire.RoostException;
import roost.wire.access.Role;
import roost.wire.access.Security;
import roost.wire.methods.MetaMethods;
import roost.wire.methods.SchedulerMethods;
import roost.wire.methods.StoreMethods;
import roost.wire.proto.Command;
import roost.wire.proto.Empty;
import roost.wire.proto.EndJob;
import roost.wire.proto.Entry;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.Extent;
import roost.wire.proto.FindInputFile;
import roost.wire.proto.JobRecord;
import roost.wire.proto.JobState;
import roost.wire.proto.NotesRequest;
import roost.wire.proto.PeersRequest;
import roost.wire.proto.ReadChunk;
import roost.wire.proto.ReadRequest;
import roost.wire.proto.StatRequest;
import roost.wire.rpc.Addresses;
import roost.wire.rpc.Exchange;
import roost.wire.rpc.Method;
import roost.wire.rpc.Rpc;

/** The guards of a cluster from {@code roost init}. */
@Timeout(300)
class SecurityTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final String TEXT = "somebody's genotypes\n";

  @TempDir static Path scratch;
  private static RealCluster cluster;
  private static int jobs;

  @BeforeAll
  @Timeout(300)
  static void start() throws IOException {
    cluster = new RealCluster(scratch);
    for (String name : List.of("ann", "gone")) {
      assertThat(as("admin", "credential", name, cluster.keys.resolve(name + ".conf")).exitCode())
          .isZero();
    }
    Path nodeFile = cluster.nodeFile();
    Files.writeString(nodeFile, Files.readString(nodeFile).replace("withdrawn=", "withdrawn=gone"));
    Files.writeString(
        nodeFile, "meta.dir=" + scratch.resolve("apart") + "\n", StandardOpenOption.APPEND);
    cluster.start();
    assertThat(as("admin", "share", "/", "--read=@everyone", "--write=@everyone").exitCode())
        .isZero();
    Path text = Files.writeString(scratch.resolve("text"), TEXT);
    assertThat(as("ann", "put", text, "/kept/text").exitCode()).isZero();
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  void anAnalystRunsNoAdminCommand() {
    Path file = scratch.resolve("more.conf");
    assertThat(as("ann", "credential", "bob", file).exitCode()).isEqualTo(5);
    assertThat(file).doesNotExist();
    Outcome recover = as("ann", "meta", "recover");
    assertThat(recover.exitCode()).isEqualTo(5);
    assertThat(recover.err()).contains("'admin'", "'analyst'");
    assertThat(as("admin", "meta", "recover").out()).contains("No recovery was needed");
  }

  @Test
  void aWithdrawnForgedOrForeignCredentialGetsNothing() throws IOException {
    ClientConfig ann = cluster.config("ann.conf");
    String key = ann.secret().substring("analyst:ann:".length());
    String gone = cluster.config("gone.conf").secret();
    for (String secret :
        List.of(
            gone,
            gone.replace("gone", "back"),
            key,
            "admin:" + key,
            "task:1:0123456789abcdef:ann:" + key)) {
      try (Rpc rpc = new Rpc(secret)) {
        for (String node : List.of(cluster.metas.getFirst(), cluster.workers.getFirst())) {
          assertThatThrownBy(
                  () ->
                      rpc.call(node, MetaMethods.PEERS, PeersRequest.getDefaultInstance(), TIMEOUT))
              .hasMessageContaining("not accept");
        }
      }
    }
  }

  @Test
  void everyMethodAboveACallersRoleIsRefused() throws Exception {
    Map<Role, ClientConfig> callers =
        Map.of(
            Role.TASK, asATask(1, "ann"),
            Role.ANALYST, cluster.config("ann.conf"),
            Role.ADMIN, cluster.config("admin.conf"));
    for (Map.Entry<Role, ClientConfig> caller : callers.entrySet()) {
      try (Rpc rpc = caller.getValue().rpc()) {
        for (Map.Entry<String, Method<?, ?>> method : methods().entrySet()) {
          if (!caller.getKey().covers(method.getValue().least())) {
            assertThat(askEachKindOfNode(rpc, method.getValue(), 0))
                .as("%s calls %s", caller.getKey(), method.getKey())
                .containsExactlyInAnyOrder("DENIED", "INVALID");
          }
        }
      }
    }
    assertThat(methods())
        .extractingByKeys(
            "HEARTBEAT",
            "APPEND",
            "REPLICATE",
            "PULL",
            "READ_SECTION",
            "MIRROR",
            "ASK_OUTPUTS",
            "PUT_MAP_OUTPUT")
        .noneMatch(method -> Role.ADMIN.covers(method.least()));
  }

  @Test
  void anAnalystSmugglesNothingIntoTheLog() throws IOException {
    Set<String> allowed =
        Set.of(
            "create_files",
            "change_object",
            "remove",
            "purge",
            "restore",
            "move",
            "share",
            "take_snapshot",
            "submit_job");
    try (Rpc rpc = cluster.config("ann.conf").rpc()) {
      MetaClient meta = new MetaClient(rpc, cluster.metas);
      for (FieldDescriptor kind : Command.getDescriptor().getOneofs().getFirst().getFields()) {
        Command.Builder command = Command.newBuilder();
        command.setField(kind, command.newBuilderForField(kind).build());
        if (command.hasEndJob()) {
          command.setEndJob(EndJob.newBuilder().setState(JobState.SUCCEEDED));
        }
        if (!allowed.contains(kind.getName())) {
          assertThatThrownBy(() -> meta.mutate(command), kind.getName())
              .hasMessageContaining("takes a credential of role");
        }
      }
    }
  }

  @Test
  void noRequestOfAnAnalystHarmsANode() throws Exception {
    try (Rpc rpc = cluster.config("ann.conf").rpc()) {
      for (Method<?, ?> method : methods().values()) {
        int seeds = method.request().get().equals(Empty.parser()) ? 1 : 40;
        for (int seed = 1; seed <= seeds && Role.ANALYST.covers(method.least()); seed++) {
          askEachKindOfNode(rpc, method, seed);
        }
      }
      MetaClient meta = new MetaClient(rpc, cluster.metas);
      List<FieldDescriptor> kinds =
          Stream.of("create_files", "remove", "move", "share", "submit_job", "end_job")
              .map(Command.getDescriptor()::findFieldByName)
              .toList();
      for (int seed = 0; seed < 500; seed++) {
        Command.Builder command = Command.newBuilder();
        FieldDescriptor kind = kinds.get(seed % kinds.size());
        command.setField(kind, new RandomMessages(seed).fill(command.newBuilderForField(kind)));
        try {
          meta.mutate(command);
        } catch (RoostException refusal) {
          assertThat(refusal.code())
              .as("%s for %s", refusal, command)
              .isNotIn(ErrorCode.INTERNAL, ErrorCode.OUTCOME_UNKNOWN, ErrorCode.UNAVAILABLE);
        }
      }
    }
    assertThat(cluster.nodes).allMatch(Process::isAlive);
    assertThat(job("cat")).isEqualTo(TEXT);
  }

  @Test
  void whatPassesThroughARelayIsEncrypted() throws Exception {
    ByteArrayOutputStream seen = new ByteArrayOutputStream();
    try (ServerSocket relay = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        Socket node = new Socket();
        Rpc rpc = cluster.config("ann.conf").rpc()) {
      node.connect(Addresses.resolve(cluster.metas.getFirst()));
      var stat = StatRequest.newBuilder().setPath("/kept/text").build();
      var call =
          new FutureTask<>(
              () -> rpc.call("127.0.0.1:" + relay.getLocalPort(), MetaMethods.STAT, stat, TIMEOUT));
      Thread.startVirtualThread(call);
      try (Socket client = relay.accept()) {
        for (List<Socket> way : List.of(List.of(client, node), List.of(node, client))) {
          var in = new TeeInputStream(way.getFirst().getInputStream(), seen);
          Thread.startVirtualThread(
              new FutureTask<>(() -> in.transferTo(way.getLast().getOutputStream())));
        }
        assertThat(call.get().getEntry().getPath()).isEqualTo("/kept/text");
      }
    }
    assertThat(seen.toString(ISO_8859_1)).contains("Roos").doesNotContain("/kept", "analyst");
  }

  @Test
  void aTasksCredentialReadsNothingOnceItsJobHasEnded() throws IOException {
    long job = startSlowJob("ann");
    try (Rpc rpc = asATask(job, "ann").rpc()) {
      var stat = StatRequest.newBuilder().setPath("/kept/text").build();
      Entry file = new MetaClient(rpc, cluster.metas).call(MetaMethods.STAT, stat).getEntry();
      Extent extent = file.getData().getExtents(0);
      ReadRequest read =
          ReadRequest.newBuilder()
              .setBlock(extent.getBlock())
              .setOffset(extent.getOffset())
              .setStoredLength(Frames.HEADER_BYTES + TEXT.length())
              .addAllTickets(file.getData().getTicketsList())
              .build();
      for (String worker : cluster.workers) {
        assertThat(read(rpc, worker, read)).endsWith(TEXT);
      }

      assertThat(as("ann", "job", "cancel", job).exitCode()).isZero();

      for (String meta : cluster.metas) {
        assertThatThrownBy(() -> new MetaClient(rpc, List.of(meta)).call(MetaMethods.STAT, stat))
            .hasMessageContaining("has ended");
      }
      for (String worker : cluster.workers) {
        assertThatThrownBy(() -> read(rpc, worker, read)).hasMessageContaining("has ended");
      }
    }
  }

  @Test
  void aTaskActsForNoOtherJob() throws IOException {
    long anns = startSlowJob("ann");
    long own = startSlowJob("analyst");
    try (Rpc rpc = asATask(own, "first").rpc()) {
      MetaClient meta = new MetaClient(rpc, cluster.metas);
      Command.Builder create = Command.newBuilder();
      create.getCreateFilesBuilder().setJob(anns).addFolders("/forged");
      var notes = NotesRequest.newBuilder().setJob(anns).build();
      var input = FindInputFile.newBuilder().setJob(anns).build();

      assertThatThrownBy(() -> meta.mutate(create)).hasMessageContaining("acts for no other");
      assertThatThrownBy(() -> meta.call(SchedulerMethods.READ_NOTES, notes))
          .hasMessageContaining("acts for no other");
      assertThatThrownBy(() -> meta.call(SchedulerMethods.FIND_INPUT_FILE, input))
          .hasMessageContaining("acts for no other");

      create.getCreateFilesBuilder().setJob(own);
      meta.mutate(create);
      var stat = StatRequest.newBuilder().setPath("/forged").build();
      assertThat(meta.call(MetaMethods.STAT, stat).getEntry().getOwner()).isEqualTo("first");
    } finally {
      as("admin", "job", "cancel", anns);
      as("admin", "job", "cancel", own);
    }
  }

  @Test
  void twoAnalystsCodeNeverRunsInOneRunner() {
    assertThat(runnersOfAJob("ann"))
        .hasSize(3)
        .doesNotContainAnyElementsOf(runnersOfAJob("analyst"));
  }

  @Test
  void theScanAndTheImportAreKnownAsRoostsOwn() {
    for (Class<?> type : List.of(ScanJob.class, ImportJob.class)) {
      JobRecord.Builder job = JobRecord.newBuilder();
      job.getSpecBuilder().setJobClass(type.getName());
      assertThat(JobTrust.runsOnlyRoostsCode(job.build())).isTrue();
    }
  }

  @Test
  void aJobReachesNoOtherRunnersFolder() throws IOException {
    String script =
        """
        set -o pipefail
        tasks=${PWD%/tasks/*}/tasks
        ls "$tasks" | wc -l
        touch "$tasks/planted"
        """;

    assertThat(job(script)).as("runners' folders in sight").isEqualTo("1\n");

    for (String worker : List.of("w1", "w2", "w3")) {
      Path tasks = WorkerFolder.tasks(cluster.nodeFolders().resolve(worker));
      assertThat(tasks).isNotEmptyDirectory().isDirectoryNotContaining("glob:**/planted");
    }
  }

  @Test
  @Timeout(120)
  void aJobsTemporaryFoldersAreItsRunnersOwnAndGoWithIt() throws InterruptedException {
    String name = scratch.getFileName() + "-planted";
    String script =
        "touch {/tmp,/var/tmp,/dev/shm}/%s && find \"$(cd ../../..; pwd)\" -name %s"
            .formatted(name, name);

    List<Path> left = job(script).lines().map(Path::of).toList();

    for (String folder : List.of("/tmp", "/var/tmp", "/dev/shm")) {
      assertThat(Path.of(folder, name)).doesNotExist();
    }
    assertThat(left).as("one in each folder that lies on the worker's disk").hasSize(2);
    while (left.stream().anyMatch(Files::exists)) {
      Thread.sleep(100);
    }
  }

  @Test
  @Timeout(120)
  void whatAJobLeavesInSharedMemoryGoesWithIt() throws InterruptedException {
    Path runnersFolder = Path.of(job("echo left >/dev/shm/left; cd ../../..; pwd").strip());

    assertThat(job("ls /dev/shm")).isEmpty();
    while (Files.exists(runnersFolder)) {
      Thread.sleep(100);
    }
  }

  @ParameterizedTest
  @Timeout(120)
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          touch /dev/shm/marker; ls /dev/shm
          mkdir /tmp/hsperfdata_lock; ls /tmp | grep _lock
          chmod 500 /var/tmp; find /var/tmp -maxdepth 0 -perm 500
          ipcmk --semaphore 1 >/dev/null; tail -n +2 /proc/sysvipc/sem
          (ulimit -x 1 && env -i setsid --fork sleep 987 <&- >&- 2>&-) && sleep 1; grep -s '98[7]' /proc/*/cmdline
          """)
  void noLaterJobMeetsWhatATaskLeaves(String leave, String look) throws InterruptedException {
    Path runnersFolder = Path.of(job(leave + "; cd ../../..; pwd").strip());

    assertThat(job("set -o pipefail; " + look + " || true")).isEmpty();
    while (Files.exists(runnersFolder)) {
      Thread.sleep(100);
    }
  }

  @Test
  void whateverATaskLeavesBesideItsFolderGoesWithTheJob() throws InterruptedException {
    Path left = Path.of(job("cd ../..; mkdir left; touch left/file; chmod 0 left; pwd").strip());

    while (Files.exists(left)) {
      Thread.sleep(100);
    }
    assertThat(left.getParent()).as("the runner's folder").exists();
  }

  @Test
  void aJobCannotWriteToTheDisksBudget() {
    assertThat(job("find /dev/shm -name 'roost-devices-*' -writable")).isEmpty();
    String openAnywhere = "find /proc/[0-9]*/fd -lname '*roost-devices*' 2>/dev/null || true";
    String mapped = "grep -qs roost-devices /proc/[0-9]*/maps && echo mapped";
    assertThat(job(openAnywhere + "; " + mapped)).isEqualTo("mapped\n");
  }

  @Test
  void aJobReachesNeitherTheSecretNorTheWorker() throws IOException {
    Path nodeFile = cluster.nodeFile();
    long worker = cluster.nodes.getLast().pid();
    List<String> forbidden =
        List.of(
            "cat " + nodeFile,
            "cat " + nodeFile.resolveSibling("node.p12"),
            "umount " + nodeFile.getParent(),
            "cat /proc/*/cwd/node.conf",
            "grep -q roost.cli.Main /proc/" + worker + "/cmdline",
            "test -w " + TestCluster.CHECKOUT + "/build/current/lib",
            "test -w /etc",
            "test -w \"${PWD%/scratch/*}/blocks\"",
            "test -w \"${PWD%/tasks/*}\"");
    StringBuilder script = new StringBuilder("touch mine && echo own folder\n");
    forbidden.forEach(line -> script.append("if %s; then echo '%<s'; fi\n".formatted(line)));
    assertThat(job(script.toString())).isEqualTo("own folder\n");

    assertThat(as("ann", "import", nodeFile.getParent(), "/stolen").exitCode()).isNotZero();
    assertThat(as("ann", "ls", "/stolen/node.conf").exitCode()).isEqualTo(3);
  }

  /** By an import, since no other job sees the temporary folder that this cluster is in. */
  @Test
  void aJobReachesNoFolderOfAMetadataNode() throws IOException {
    Path apart = Files.createDirectories(scratch.resolve("apart"));
    for (Path folder : List.of(scratch, cluster.nodeFolders(), apart)) {
      Path names = Files.createDirectory(folder.resolve("names"));
      Files.writeString(names.resolve("all"), TEXT);
      String copy = "/from-" + folder.getFileName();

      var _ = as("ann", "import", names, copy);

      assertThat(as("ann", "cat", copy + "/all").out())
          .as(copy)
          .isEqualTo(folder.equals(scratch) ? TEXT : "");
    }
  }

  @Test
  void aDaemonEndsWithItsRunner() throws Exception {
    ServerSocket once = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
    String address = once.getInetAddress().getHostAddress() + "/" + once.getLocalPort();
    // The connection ends only when every process that has it open is gone.
    FutureTask<String> ended =
        new FutureTask<>(
            () -> {
              Socket accepted;
              try (once) {
                accepted = once.accept();
              }
              try (accepted) {
                return new String(accepted.getInputStream().readAllBytes(), ISO_8859_1);
              }
            });
    Thread.ofPlatform().daemon().start(ended);

    job(
        """
        if setsid --fork sh -c 'echo started; touch ready; exec sleep 1000' >/dev/tcp/%s <&- 2>&- 200<&-
        then
          until [[ -e ready ]]; do sleep 0.01; done
          kill -KILL $PPID
        fi"""
            .formatted(address));

    assertThat(ended.get()).isEqualTo("started\n");
  }

  @Test
  void secretsStayInTheirOwnersFiles() throws IOException {
    StringBuilder seen = new StringBuilder(job("env; cat /proc/*/cmdline /proc/*/environ || true"));
    for (Process node : cluster.nodes) {
      for (String part : List.of("cmdline", "environ")) {
        seen.append(Files.readString(Path.of("/proc/" + node.pid(), part), ISO_8859_1));
      }
    }
    try (Stream<Path> files = Files.list(cluster.nodeFolders())) {
      for (Path log : files.filter(Files::isRegularFile).toList()) {
        seen.append(Files.readString(log, ISO_8859_1));
      }
    }
    assertThat(seen).contains("TMPDIR").doesNotContainPattern("task:\\d+:|runner:[-0-9a-f]+:");
    for (String file : List.of("node/node.conf", "admin.conf", "analyst.conf", "ann.conf")) {
      assertThat(seen).doesNotContain(cluster.config(file).secret().replaceAll(".*:", ""));
      assertThat(Files.getPosixFilePermissions(cluster.keys.resolve(file)))
          .isEqualTo(PosixFilePermissions.fromString("rw-------"));
    }
    assertThat(Files.getPosixFilePermissions(cluster.nodeFolders().resolve("w1")))
        .isEqualTo(PosixFilePermissions.fromString("rwx------"));
  }

  /** Each worker gets a reduce, and each runner has a namespace of processes. */
  private static List<String> runnersOfAJob(String user) {
    String output = "/out" + ++jobs;
    String reducer = "--reducer=cat >/dev/null; readlink /proc/self/ns/pid";
    Outcome job =
        as(
            user,
            "stream",
            "--input=/kept",
            "--output",
            output,
            "--reduces=3",
            "--mapper=cat; seq 100",
            reducer);
    assertThat(job.exitCode()).as(job.err()).isZero();
    return as(user, "cat", output).out().lines().toList();
  }

  private static long startSlowJob(String user) {
    String output = "--output=/out" + ++jobs;
    return Long.parseLong(
        as(user, "stream", "--input=/kept", output, "--mapper=sleep 200", "--detach")
            .out()
            .strip());
  }

  private static String read(Rpc rpc, String worker, ReadRequest request) throws IOException {
    try (Exchange call = rpc.open(worker, StoreMethods.READ, request, TIMEOUT)) {
      byte[] bytes = {};
      while (bytes.length == 0) {
        call.receive(ReadChunk.parser());
        bytes = call.readPayload();
      }
      return new String(bytes, ISO_8859_1);
    }
  }

  /** As a worker gives it to its runners. */
  private static ClientConfig asATask(long job, String owner) throws IOException {
    ClientConfig node = cluster.config("node/node.conf");
    return node.with(Security.of(node.secret()).taskCredential(job, owner));
  }

  private static Outcome as(String user, Object... args) {
    List<Object> line = new ArrayList<>(List.of(args));
    line.add("--conf=" + cluster.keys.resolve(user + ".conf"));
    return cluster.commands.roost(line.toArray());
  }

  private static String job(String mapper) {
    String output = "/out" + ++jobs;
    Outcome job =
        as("ann", "stream", "--input=/kept", "--output", output, "--reduces=0", "--mapper", mapper);
    assertThat(job.exitCode()).as(job.err()).isZero();
    return as("ann", "cat", output + "/part-00000").out();
  }

  private static Map<String, Method<?, ?>> methods() throws ReflectiveOperationException {
    Map<String, Method<?, ?>> methods = new TreeMap<>();
    for (JavaClass holder : new ClassFileImporter().importPackagesOf(MetaMethods.class)) {
      for (Field field : holder.reflect().getFields()) {
        if (field.getType() == Method.class) {
          Method<?, ?> method = (Method<?, ?>) field.get(null);
          String name = field.getName();
          methods.put(methods.containsKey(name) ? name + method.id() : name, method);
        }
      }
    }
    return methods;
  }

  /** What a metadata node and a worker say first to a random request. */
  private static <Q extends Message> List<String> askEachKindOfNode(
      Rpc rpc, Method<Q, ?> method, int seed) throws IOException {
    var parser = method.request().get();
    Message filled = new RandomMessages(seed).fill(parser.parseFrom(new byte[0]).toBuilder());
    if (filled instanceof ReadRequest read && read.getStoredLength() == 0) {
      // An empty range is rightly answered with nothing.
      filled = read.toBuilder().setStoredLength(100).build();
    }
    List<String> answers = new ArrayList<>();
    for (List<String> nodes : List.of(cluster.metas, cluster.workers)) {
      Q request = parser.parseFrom(filled.toByteString());
      try (Exchange call = rpc.open(nodes.get(seed % nodes.size()), method, request, TIMEOUT)) {
        answers.add(call.receive(method.reply().get()).toString());
      } catch (RoostException refusal) {
        assertThat(refusal.code())
            .as("%s for method %d of %s", refusal, method.id(), request)
            .isNotIn(ErrorCode.CONNECTION_LOST, ErrorCode.UNREACHABLE, ErrorCode.INTERNAL);
        answers.add(refusal.code().name());
      }
    }
    return answers;
  }
}
