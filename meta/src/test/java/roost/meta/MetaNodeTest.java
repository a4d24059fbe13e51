package roost.meta;

import static org.assertj.core.api.Assertions.assertThat;
import static roost.meta.Refusals.assertRefused;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import roost.consensus.View;
import roost.folders.Trees;
import roost.meta.node.MetaConfig;
import roost.meta.node.MetaNode;
import roost.meta.rules.Limits;
import roost.meta.tables.Table;
import roost.wire.Frames;
import roost.wire.MetaClient;
import roost.wire.Versions;
import roost.wire.access.Credential;
import roost.wire.access.Receipts;
import roost.wire.access.RevocationLists;
import roost.wire.access.Security;
import roost.wire.methods.AccessMethods;
import roost.wire.methods.MetaMethods;
import roost.wire.methods.StoreMethods;
import roost.wire.methods.UpgradeMethods;
import roost.wire.proto.BackupHeader;
import roost.wire.proto.ChangeGroup;
import roost.wire.proto.Command;
import roost.wire.proto.Empty;
import roost.wire.proto.EndedRight;
import roost.wire.proto.Entry;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.Extent;
import roost.wire.proto.FileData;
import roost.wire.proto.Heartbeat;
import roost.wire.proto.HeartbeatReply;
import roost.wire.proto.ListPage;
import roost.wire.proto.ListRequest;
import roost.wire.proto.Manifest;
import roost.wire.proto.ManifestRequest;
import roost.wire.proto.NamedFile;
import roost.wire.proto.OpenBlock;
import roost.wire.proto.OpenedBlock;
import roost.wire.proto.RecordResults;
import roost.wire.proto.RegisterWorker;
import roost.wire.proto.Reply;
import roost.wire.proto.Revocations;
import roost.wire.proto.StatReply;
import roost.wire.proto.StatRequest;
import roost.wire.proto.StatePage;
import roost.wire.proto.SubmitJob;
import roost.wire.proto.TaskResult;
import roost.wire.proto.Upkeep;
import roost.wire.proto.Withdraw;
import roost.wire.proto.WorkerInfo;
import roost.wire.proto.WriteReceipt;
import roost.wire.rpc.Exchange;
import roost.wire.rpc.Nonces;
import roost.wire.rpc.Rpc;
import roost.wire.rpc.RpcServer;

/** A real node, alone in its Raft group, called over loopback. */
@Timeout(60)
class MetaNodeTest {
  private static final String SECRET = "test secret";
  private static final Receipts RECEIPTS = new Receipts(Credential.parse(SECRET));

  private final Rpc rpc = new Rpc(SECRET);
  private final Map<String, Long> incarnations = new TreeMap<>();
  private final ExecutorService reporters = Executors.newVirtualThreadPerTaskExecutor();
  private MetaConfig config;
  private MetaNode node;
  private MetaClient meta;
  private RpcServer witness;

  private final Set<String> entrusted = ConcurrentHashMap.newKeySet();

  @BeforeEach
  void start(@TempDir Path folder) throws IOException {
    String address;
    try (ServerSocket free = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      address = free.getInetAddress().getHostAddress() + ":" + free.getLocalPort();
    }
    config =
        new MetaConfig(
            "m1",
            folder,
            address,
            new TreeMap<>(Map.of("m1", address)),
            Security.of(SECRET),
            8 << 20,
            Duration.ofMinutes(1),
            Duration.ofSeconds(7));
    witness = new RpcServer("127.0.0.1:0", SECRET);
    witness.handle(
        StoreMethods.WITNESS,
        applied -> {
          entrusted.addAll(applied.getRevocations().getWithdrawnList());
          return Empty.getDefaultInstance();
        });
    witness.start();
    node = MetaNode.start(config);
    meta = new MetaClient(rpc, List.of(address));
  }

  @AfterEach
  void stop() throws IOException {
    reporters.shutdownNow();
    rpc.close();
    witness.close();
    node.close();
  }

  @Test
  void filesAreListedInPagesSurviveARestartAndAreReaped() throws Exception {
    OpenedBlock block = openBlock("a", "b", "c");
    incarnations.keySet().forEach(this::keepReporting);
    NamedFile[] files =
        IntStream.range(0, 20_000).mapToObj(i -> file(block, i)).toArray(NamedFile[]::new);
    WriteReceipt all = receipt(block.getBlock(), 0, files.length * Frames.storedLength(1));
    NamedFile[] vouched = files.clone();
    vouched[0] = with(files[0], all);
    meta.mutate(TestLog.createFiles(vouched));
    node.close();
    node = MetaNode.start(config);

    List<ListPage> pages = meta.retry(address -> list(address, "/in"));
    assertThat(pages).hasSizeGreaterThan(1);
    assertThat(pages.stream().flatMap(page -> page.getEntriesList().stream()).map(Entry::getData))
        .isEqualTo(List.of(files).stream().map(NamedFile::getData).toList());
    assertThat(pages.stream().flatMap(page -> page.getLocationsList().stream())).hasSize(1);
    assertThat(stat("/in/00007").getLocations(0).getHoldersList())
        .isEqualTo(block.getPipelineList());
    assertThat(manifest(block).getDeleteDelayMillis()).isEqualTo(7000);

    report("a");
    meta.mutate(TestLog.remove("/in", true));
    assertRefused(ErrorCode.NOT_FOUND, "/in/00007", () -> stat("/in/00007"));
    while (manifest(block).getBlocks(0).getLiveCount() > 0) {
      Thread.sleep(20);
    }
    assertThat(meta.call(MetaMethods.HEALTH, Empty.getDefaultInstance()).getBlocks()).isZero();
  }

  @Test
  void aWithdrawalThatOnlyAWorkerRemembersIsMadeAgainUnlessItWasUndone() throws Exception {
    register("a", witness.address());
    report("a");
    meta.mutate(
        Command.newBuilder().setWithdraw(Withdraw.newBuilder().setAnalyst("bob").setUndo(true)));
    Heartbeat.Builder beat =
        Heartbeat.newBuilder().setWorker("a").setIncarnation(incarnations.get("a"));
    long undone = meta.call(MetaMethods.HEARTBEAT, beat.build()).getRevocations().getIndex();

    List<String> withdrawn = List.of();
    for (int i = 0; i < 500 && withdrawn.isEmpty(); i++) {
      beat.setRemembered(Revocations.newBuilder().setIndex(undone - 1).addWithdrawn("bob"));
      meta.call(MetaMethods.HEARTBEAT, beat.build());
      beat.setRemembered(Revocations.newBuilder().setIndex(undone + 1).addWithdrawn("eve"));
      meta.call(MetaMethods.HEARTBEAT, beat.build());
      Thread.sleep(20);
      withdrawn = meta.call(AccessMethods.PEOPLE, Empty.getDefaultInstance()).getWithdrawnList();
    }
    assertThat(withdrawn).containsExactly("eve");
  }

  @Test
  void anOlderListThatComesFirstHidesNoLaterWithdrawal() throws Exception {
    register("a", witness.address());
    report("a");
    Heartbeat.Builder beat =
        Heartbeat.newBuilder().setWorker("a").setIncarnation(incarnations.get("a"));

    List<String> withdrawn = List.of();
    for (String analyst : List.of("bob", "eve")) {
      beat.getRememberedBuilder().addWithdrawn(analyst).setIndex(withdrawn.size() + 1);
      for (int i = 0; i < 500 && !withdrawn.contains(analyst); i++) {
        meta.call(MetaMethods.HEARTBEAT, beat.build());
        Thread.sleep(20);
        withdrawn = meta.call(AccessMethods.PEOPLE, Empty.getDefaultInstance()).getWithdrawnList();
      }
    }
    assertThat(withdrawn).containsExactly("bob", "eve");
  }

  @Test
  void aWorkerHasAWithdrawalBeforeItIsAcknowledged() throws IOException {
    register("a", witness.address());
    report("a");

    meta.mutate(Command.newBuilder().setWithdraw(Withdraw.newBuilder().setAnalyst("bob")));

    assertThat(entrusted).containsExactly("bob");
  }

  @Test
  void aLaterRevocationHidesNothingThatALateWorkerRemembers() throws Exception {
    register("a", witness.address());
    report("a");
    meta.mutate(
        Command.newBuilder().setChangeGroup(ChangeGroup.newBuilder().setName("lab").addAdd("dan")));
    meta.mutate(Command.newBuilder().setWithdraw(Withdraw.newBuilder().setAnalyst("carl")));

    Revocations logged =
        reportUntil(
            Revocations.newBuilder()
                .setIndex(1)
                .setFormat(RevocationLists.COMPARABLE_SINCE_FORMAT)
                .addWithdrawn("bob")
                .putSerials("ann", 5)
                .addEnded(EndedRight.newBuilder().setIndex(1).setGroup("lab").setWho("dan")),
            told -> told.getEndedCount() > 0);

    assertThat(logged.getWithdrawnList()).containsExactly("bob", "carl");
    assertThat(logged.getSerialsMap()).containsEntry("ann", 5L);
    assertThat(meta.call(AccessMethods.PEOPLE, Empty.getDefaultInstance()).getGroupsList())
        .isEmpty();
  }

  @Test
  void aRotationOutlastsABackupOfAFormatThatHasNone(@TempDir Path folder) throws Exception {
    restore(TestLog.withBlock(6), folder);

    Revocations logged =
        reportUntil(
            Revocations.newBuilder().setIndex(100).putSerials("ann", 5),
            told -> told.getSerialsCount() > 0);

    assertThat(logged.getSerialsMap()).containsEntry("ann", 5L);
    assertThat(activeFormat()).isEqualTo(7);
  }

  @Test
  void soDoesAFinishedUpgrade(@TempDir Path folder) throws Exception {
    restore(TestLog.withBlock(7), folder);

    reportUntil(
        Revocations.newBuilder().setIndex(100).setFormat(8).addWithdrawn("bob"),
        told -> told.getWithdrawnCount() > 0);

    assertThat(activeFormat()).isEqualTo(8);
  }

  private int activeFormat() throws IOException {
    return meta.call(UpgradeMethods.STATE, Empty.getDefaultInstance()).getActiveFormat();
  }

  /** Goes on from a backup of this state, with the worker "a". */
  private void restore(TestLog backedUp, Path folder) throws IOException {
    StatePage.Builder page = StatePage.newBuilder().setLast(true);
    for (Table table : Table.values()) {
      try (View.Cursor rows = table.scan(backedUp.store)) {
        while (rows.next()) {
          page.addKeys(ByteString.copyFrom(rows.key()))
              .addValues(ByteString.copyFrom(rows.value()));
        }
      }
    }
    Path backup = folder.resolve("backup.gz");
    try (OutputStream out = new GZIPOutputStream(Files.newOutputStream(backup))) {
      BackupHeader.newBuilder()
          .setFormat("roost metadata backup, format 1")
          .build()
          .writeDelimitedTo(out);
      page.build().writeDelimitedTo(out);
    }
    node.close();
    Trees.delete(config.folder().resolve("member"));
    MetaNode.restore(backup, config.folder(), List.of("m1"));
    node = MetaNode.start(config);
    register("a", witness.address());
  }

  /** Returns the list that the worker "a" was told last. */
  private Revocations reportUntil(Revocations.Builder remembered, Predicate<Revocations> done)
      throws Exception {
    Heartbeat beat =
        Heartbeat.newBuilder()
            .setWorker("a")
            .setIncarnation(incarnations.get("a"))
            .setRemembered(remembered)
            .build();
    Revocations told = Revocations.getDefaultInstance();
    for (int i = 0; i < 500 && !done.test(told); i++) {
      Thread.sleep(20);
      told = meta.call(MetaMethods.HEARTBEAT, beat).getRevocations();
    }
    return told;
  }

  @Test
  void aCommitNeedsGenuineReceiptsForAllItsBytes() throws IOException {
    OpenedBlock opened = openBlock("a", "b", "c");
    incarnations.keySet().forEach(this::keepReporting);
    long block = opened.getBlock();
    NamedFile file = file(opened, 1);
    Receipts analysts = new Receipts(Credential.parse(SECRET).issue("analyst:ann").orElseThrow());
    List<NamedFile> unwritten =
        List.of(
            file,
            with(file, receipt(block, 0, 17)),
            with(file, receipt(block, 10, 99)),
            with(file, receipt(block + 1, 0, 99)),
            with(file, receipt(block, 0, 12), receipt(block, 13, 99)),
            with(file, receipt(block, 0, 9).toBuilder().setEnd(18).build()),
            with(file, receipt(block, 0, 18).toBuilder().setShortFrameEnds(0, 8).build()),
            with(file, analysts.issue(block, 9, 18, List.of(18L))));

    for (NamedFile claim : unwritten) {
      SubmitJob.Builder job = SubmitJob.newBuilder().addAttachments(claim);
      RecordResults.Builder results = RecordResults.newBuilder();
      results.addResultsBuilder().addFiles(claim);
      for (Command.Builder command :
          List.of(
              TestLog.createFiles(claim),
              Command.newBuilder().setSubmitJob(job),
              Command.newBuilder().setRecordResults(results))) {
        assertRefused(ErrorCode.INVALID, "no receipt", () -> meta.mutate(command));
      }
    }

    meta.mutate(TestLog.createFiles(with(file, receipt(block, 12, 18), receipt(block, 9, 12))));
    assertThat(stat(file.getPath()).getEntry().getData()).isEqualTo(file.getData());
  }

  @Test
  void aClientOfFormat5IsRefusedAndALaterOneAsksAgain() throws IOException {
    openBlock("a", "b", "c");
    long logMillis = 0;
    while (logMillis == 0) {
      logMillis = meta.mutate(TestLog.makeFolder("/new")).getLogMillis();
    }
    Command.Builder undated =
        TestLog.makeFolder("/old")
            .setId(ByteString.copyFrom(Nonces.next()))
            .setLogMillis(logMillis);

    Reply refusal = meta.call(MetaMethods.MUTATE, undated.build());

    assertThat(refusal.getFailure().getMessage()).contains("too old for the cluster");
    assertThat(refusal.getOvertaken()).isTrue();
    assertRefused(ErrorCode.NOT_FOUND, "/old", () -> stat("/old"));
    meta.call(MetaMethods.MUTATE, undated.setWantedAt(refusal.getLogIndex()).build());
    assertThat(stat("/old").getEntry().getFolder()).isTrue();
  }

  @Test
  void aCommitOfTooManyFoldersIsNeverLogged() throws IOException {
    Command.Builder files = Command.newBuilder();
    Command.Builder task = Command.newBuilder();
    TaskResult.Builder result = task.getRecordResultsBuilder().addResultsBuilder();
    for (int i = 0; i <= Limits.MOST_NAMES / 8000; i++) {
      NamedFile file = NamedFile.newBuilder().setPath("/" + i + "/d".repeat(8000)).build();
      files.getCreateFilesBuilder().addFiles(file);
      result.addFiles(file);
    }

    assertRefused(ErrorCode.INVALID, "Use fewer folders", () -> meta.mutate(files));
    assertRefused(ErrorCode.INVALID, "Use fewer folders", () -> meta.mutate(task));
    assertRefused(ErrorCode.NOT_FOUND, "does not exist", () -> stat("/0"));
  }

  @Test
  void refusesBlocksWithTooFewMachinesAndUpkeepFromClients() {
    assertRefused(ErrorCode.UNAVAILABLE, "needs 3 machines", () -> openBlock("a", "b"));
    assertRefused(ErrorCode.INVALID, "no client", () -> meta.mutate(Command.newBuilder()));
    assertRefused(
        ErrorCode.INVALID,
        "no client",
        () -> meta.mutate(Command.newBuilder().setUpkeep(Upkeep.newBuilder().addSeal(1))));
  }

  @Test
  void doesNotSendAWriterBackToAFailedWorkerThatNoLongerReports() throws IOException {
    openBlock("a", "b", "c");
    OpenBlock.Builder again =
        OpenBlock.newBuilder().setHead("a").setIncarnation(incarnations.get("a")).addAvoid("c");

    assertRefused(
        ErrorCode.UNAVAILABLE,
        "needs 3 machines",
        () -> meta.mutate(Command.newBuilder().setOpenBlock(again)));
  }

  @Test
  void aReportSinceAWorkerFailedAWriterNeedNotComeAgain() throws IOException {
    openBlock("a", "b", "c");
    OpenBlock.Builder again =
        OpenBlock.newBuilder().setHead("a").setIncarnation(incarnations.get("a")).addAvoid("c");

    Reply reply = meta.mutate(Command.newBuilder().setOpenBlock(again.setAvoidAgeMillis(60_000)));
    assertThat(reply.getOpenedBlock().getPipelineCount()).isEqualTo(3);
  }

  @Test
  void savesShareOneCallToAWitnessWhoseDiskHangs() throws Exception {
    Semaphore calls = new Semaphore(0);
    AtomicLong synced = new AtomicLong();
    CountDownLatch thawed = new CountDownLatch(1);
    try (RpcServer hung = new RpcServer("127.0.0.1:0", SECRET);
        RpcServer well = new RpcServer("127.0.0.1:0", SECRET)) {
      hung.handle(
          StoreMethods.WITNESS,
          _ -> {
            calls.release();
            thawed.await();
            return Empty.getDefaultInstance();
          });
      well.handle(
          StoreMethods.WITNESS,
          applied -> {
            synced.accumulateAndGet(applied.getIndex(), Math::max);
            return Empty.getDefaultInstance();
          });
      hung.start();
      well.start();
      register("hung", hung.address());
      register("well", well.address());

      for (int i = 0; i < 30; i++) {
        report("hung");
        report("well");
        long before = synced.get();
        meta.mutate(TestLog.createFiles(NamedFile.newBuilder().setPath("/" + i).build()));
        assertThat(synced).hasValueGreaterThan(before);
      }

      // A call that times out makes way for another.
      assertThat(calls.availablePermits()).isBetween(1, 4);
      thawed.countDown();
    }
  }

  @Test
  void noChangeIsAcknowledgedWithoutAWitness() throws Exception {
    meta.mutate(TestLog.makeFolder("/old"));
    register("late", witness.address());
    try (ExecutorService clients = Executors.newVirtualThreadPerTaskExecutor()) {
      List<Future<Reply>> changes =
          Stream.of(TestLog.makeFolder("/new"), TestLog.move("/old", "/moved"))
              .map(change -> clients.submit(() -> meta.mutate(change)))
              .toList();

      assertThat(changes)
          .allSatisfy(change -> assertThat(change).failsWithin(Duration.ofSeconds(1)));
      while (!changes.stream().allMatch(Future::isDone)) {
        report("late");
        Thread.sleep(20);
      }

      assertThat(changes).extracting(Future::state).containsOnly(Future.State.SUCCESS);
    }
    assertThat(meta.call(MetaMethods.WORKERS, Empty.getDefaultInstance()).getUnwitnessedSaves())
        .as("only the change from before there was a worker")
        .isEqualTo(1);
  }

  @Test
  void aWorkerThatTheLeaderCannotCallWitnessesThroughItsHeartbeats() throws Exception {
    witness.close();
    register("cut", witness.address());
    Heartbeat.Builder beat =
        Heartbeat.newBuilder().setWorker("cut").setIncarnation(incarnations.get("cut"));
    try (ExecutorService clients = Executors.newVirtualThreadPerTaskExecutor()) {
      Future<Reply> change = clients.submit(() -> meta.mutate(TestLog.makeFolder("/new")));

      while (!change.isDone()) {
        HeartbeatReply reply = meta.call(MetaMethods.HEARTBEAT, beat.build());
        if (reply.getWantsWitness()) {
          beat.setReign(reply.getReign()).setSyncedIndex(reply.getAppliedIndex());
        }
        Thread.sleep(20);
      }

      assertThat(change.state()).isEqualTo(Future.State.SUCCESS);
      assertThat(beat.getSyncedIndex()).isPositive();
    }
  }

  private void register(String name, String address) throws IOException {
    WorkerInfo.Builder worker =
        WorkerInfo.newBuilder().setName(name).setRack("r").setMachine(name).setAddress(address);
    Command.Builder register =
        Command.newBuilder()
            .setRegisterWorker(
                RegisterWorker.newBuilder().setWorker(worker).setSoftware(Versions.software()));
    incarnations.put(name, meta.mutate(register).getRegistration().getIncarnation());
  }

  private void report(String name) throws IOException {
    meta.call(MetaMethods.HEARTBEAT, beatOf(name));
  }

  private Heartbeat beatOf(String name) {
    return Heartbeat.newBuilder()
        .setWorker(name)
        .setIncarnation(incarnations.get(name))
        .setFreeBytes(1L << 40)
        .build();
  }

  /** A commit needs live holders, however long a busy machine takes to get to it. */
  private void keepReporting(String name) {
    Heartbeat beat = beatOf(name);
    reporters.execute(
        () -> {
          while (!reporters.isShutdown()) {
            try {
              meta.call(MetaMethods.HEARTBEAT, beat);
            } catch (IOException ignored) {
              // The node is restarting, or the test is over.
            }
            LockSupport.parkNanos(Duration.ofMillis(250).toNanos());
          }
        });
  }

  private OpenedBlock openBlock(String... workers) throws IOException {
    for (String name : workers) {
      register(name, name.equals(workers[0]) ? witness.address() : name);
    }
    for (String name : workers) {
      report(name);
    }
    OpenBlock.Builder request =
        OpenBlock.newBuilder().setHead(workers[0]).setIncarnation(incarnations.get(workers[0]));
    return meta.mutate(Command.newBuilder().setOpenBlock(request)).getOpenedBlock();
  }

  private static NamedFile file(OpenedBlock block, int number) {
    Extent.Builder extent =
        Extent.newBuilder()
            .setBlock(block.getBlock())
            .setOffset(number * Frames.storedLength(1))
            .setLength(1);
    return NamedFile.newBuilder()
        .setPath("/in/%05d".formatted(number))
        .setData(FileData.newBuilder().setSize(1).addExtents(extent))
        .build();
  }

  /** As if the block held files of one byte. */
  private static WriteReceipt receipt(long block, long start, long end) {
    List<Long> frameEnds =
        LongStream.rangeClosed(start + 1, end)
            .filter(offset -> offset % Frames.storedLength(1) == 0)
            .boxed()
            .toList();
    return RECEIPTS.issue(block, start, end, frameEnds);
  }

  private static NamedFile with(NamedFile file, WriteReceipt... receipts) {
    return file.toBuilder()
        .setData(file.getData().toBuilder().addAllReceipts(List.of(receipts)))
        .build();
  }

  private List<ListPage> list(String address, String path) throws IOException {
    ListRequest request = ListRequest.newBuilder().setPath(path).setWithExtents(true).build();
    List<ListPage> pages = new ArrayList<>();
    try (Exchange exchange = rpc.open(address, MetaMethods.LIST, request, Duration.ofSeconds(30))) {
      do {
        pages.add(exchange.receive(ListPage.parser()));
      } while (!pages.getLast().getLast());
    }
    return pages;
  }

  private StatReply stat(String path) throws IOException {
    return meta.call(MetaMethods.STAT, StatRequest.newBuilder().setPath(path).build());
  }

  private Manifest manifest(OpenedBlock block) throws IOException {
    int group = Frames.group(block.getBlock());
    return meta.call(MetaMethods.MANIFEST, ManifestRequest.newBuilder().setGroup(group).build());
  }
}
