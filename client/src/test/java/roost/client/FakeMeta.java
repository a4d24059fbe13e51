package roost.client;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import roost.client.cluster.RoostPaths;
import roost.wire.Frames;
import roost.wire.RoostException;
import roost.wire.methods.MetaMethods;
import roost.wire.proto.Command;
import roost.wire.proto.CreateFiles;
import roost.wire.proto.Entry;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.Extent;
import roost.wire.proto.Failure;
import roost.wire.proto.FileData;
import roost.wire.proto.KeepBlocks;
import roost.wire.proto.KeptBlocks;
import roost.wire.proto.ListPage;
import roost.wire.proto.ListRequest;
import roost.wire.proto.Locations;
import roost.wire.proto.NamedFile;
import roost.wire.proto.Occupants;
import roost.wire.proto.Paths;
import roost.wire.proto.Reply;
import roost.wire.proto.RoomReply;
import roost.wire.proto.StatReply;
import roost.wire.proto.WorkerList;
import roost.wire.proto.WorkerState;
import roost.wire.proto.WriteReceipt;
import roost.wire.rpc.Exchange;
import roost.wire.rpc.RpcServer;

/** A namespace in memory. */
final class FakeMeta {
  final RpcServer server = new RpcServer("127.0.0.1:0", FakeCluster.SECRET);
  final NavigableMap<String, Entry> entries = new ConcurrentSkipListMap<>();
  final Set<Long> sealed = ConcurrentHashMap.newKeySet();
  final BlockingQueue<Long> kept = new LinkedBlockingQueue<>();
  final BlockingQueue<Long> dropped = new LinkedBlockingQueue<>();

  /** The paths that a purge has marked. */
  final Set<String> purged = ConcurrentHashMap.newKeySet();

  /** The groups that have a silent holder. */
  final Set<Integer> unsafeGroups = ConcurrentHashMap.newKeySet();

  volatile Predicate<KeepBlocks> isInDoubt = _ -> false;

  /** Runs after the next listing's second page, whose connection is then cut. */
  final AtomicReference<Runnable> onListingBreak = new AtomicReference<>();

  final AtomicInteger commitsLeft = new AtomicInteger(Integer.MAX_VALUE);

  volatile Runnable beforeCommit = () -> {};

  /** Answers a writer that asks for the space of removed files. */
  volatile BooleanSupplier makeRoom = () -> false;

  volatile BooleanSupplier holdsBack = () -> false;

  volatile RpcServer.Handler<Command, Reply> onCommand = this::apply;

  private final FakeCluster cluster;

  FakeMeta(FakeCluster cluster) throws IOException {
    this.cluster = cluster;
    addFolder("/");
    server.handle(MetaMethods.LOG_CLOCK, _ -> Reply.newBuilder().setLogIndex(1).build());
    server.handle(MetaMethods.MUTATE, command -> onCommand.handle(command));
    server.handle(MetaMethods.STAT, request -> stat(request.getPath()));
    server.handle(MetaMethods.OCCUPANTS, this::occupants);
    server.stream(MetaMethods.LIST, this::list);
    server.handle(
        MetaMethods.MAKE_ROOM,
        _ -> RoomReply.newBuilder().setComing(makeRoom.getAsBoolean()).build());
    server.handle(MetaMethods.PEERS, _ -> workers());
    server.handle(
        MetaMethods.LOCATE,
        request ->
            Locations.newBuilder().addLocations(cluster.location(request.getGroups(0))).build());
    server.handle(
        MetaMethods.KEEP_BLOCKS,
        request -> {
          kept.addAll(request.getBlocksList());
          dropped.addAll(request.getDroppedList());
          return KeptBlocks.newBuilder()
              .addAllStranded(request.getBlocksList().stream().filter(this::refuses).toList())
              .setInDoubt(isInDoubt.test(request))
              .build();
        });
    server.start();
  }

  Reply apply(Command command) {
    return holdsBack.getAsBoolean()
        ? Reply.newBuilder().setOvertaken(true).build()
        : create(command.getCreateFiles());
  }

  String address() {
    return server.address();
  }

  boolean refuses(long block) {
    return sealed.contains(block) || unsafeGroups.contains(Frames.group(block));
  }

  FileData data(String path) {
    return entries.get(path).getData();
  }

  void addFolder(String path) {
    addParents(path);
    entries.putIfAbsent(path, Entry.newBuilder().setPath(path).setFolder(true).build());
  }

  private void addParents(String path) {
    if (path.lastIndexOf('/') > 0) {
      addFolder(path.substring(0, path.lastIndexOf('/')));
    }
  }

  private static boolean hasReceipts(Set<WriteReceipt> offered, Extent extent) {
    return LongStream.iterate(
            extent.getOffset(), at -> at < Frames.storedEnd(extent), at -> at + Frames.FULL_BYTES)
        .allMatch(
            frame ->
                offered.stream()
                    .filter(receipt -> receipt.getBlock() == extent.getBlock())
                    .anyMatch(receipt -> receipt.getStart() <= frame && frame < receipt.getEnd()));
  }

  private synchronized Reply create(CreateFiles command) {
    beforeCommit.run();
    Failure.Builder failure = Failure.newBuilder();
    if (commitsLeft.getAndDecrement() <= 0) {
      failure.setCode(ErrorCode.UNAVAILABLE).setMessage("No quorum");
    }
    Set<WriteReceipt> offered = new HashSet<>();
    command.getFilesList().forEach(file -> offered.addAll(file.getData().getReceiptsList()));
    Set<String> paths = new HashSet<>();
    for (NamedFile file : command.getFilesList()) {
      if (entries.containsKey(file.getPath()) || !paths.add(file.getPath())) {
        failure.setCode(ErrorCode.ALREADY_EXISTS).setMessage(file.getPath() + " exists");
      }
      if (!command.getPurgedBelow().isEmpty() && purged.contains(file.getPath())) {
        failure.setCode(ErrorCode.ALREADY_EXISTS).setMessage(file.getPath() + " was purged");
      }
      for (Extent extent : file.getData().getExtentsList()) {
        if (!hasReceipts(offered, extent)) {
          failure.setCode(ErrorCode.INVALID).setMessage("No receipt for " + extent);
        }
        if (refuses(extent.getBlock())) {
          failure.setCode(ErrorCode.BLOCK_SEALED).addBlocks(extent.getBlock());
        }
      }
    }
    if (failure.getCode() != ErrorCode.INTERNAL) {
      return Reply.newBuilder().setFailure(failure).build();
    }
    command.getFoldersList().forEach(this::addFolder);
    for (NamedFile file : command.getFilesList()) {
      addParents(file.getPath());
      entries.put(
          file.getPath(),
          Entry.newBuilder()
              .setPath(file.getPath())
              .setData(file.getData())
              .setSavedMillis(System.currentTimeMillis())
              .build());
    }
    return Reply.getDefaultInstance();
  }

  private Occupants occupants(Paths paths) {
    Occupants.Builder reply = Occupants.newBuilder().setMarksPurges(true);
    for (int i = 0; i < paths.getPathsCount(); i++) {
      String path = paths.getPaths(i);
      if (!paths.getPurgedBelow().isEmpty() && purged.contains(path)) {
        reply.addPurged(i);
      }
      for (String at = path; !at.equals("/"); at = RoostPaths.parent(at)) {
        Entry entry = entries.get(at);
        if (entry != null && (at.equals(path) || !entry.getFolder())) {
          reply.putEntries(i, entry);
        }
      }
    }
    return reply.build();
  }

  private StatReply stat(String path) throws RoostException {
    Entry entry = entries.get(path);
    if (entry == null) {
      throw new RoostException(ErrorCode.NOT_FOUND, path + " does not exist");
    }
    return StatReply.newBuilder()
        .setEntry(entry)
        .addAllLocations(cluster.locations(entry.getData()))
        .build();
  }

  private void list(ListRequest request, Exchange exchange) throws RoostException {
    Entry root = stat(request.getPath()).getEntry();
    List<Entry> found = new ArrayList<>(List.of(root));
    if (root.getFolder()) {
      String prefix = root.getPath() + "/";
      found = new ArrayList<>(entries.subMap(prefix, root.getPath() + "0").values());
      found.removeIf(e -> !request.getRecursive() && e.getPath().indexOf('/', prefix.length()) > 0);
    }
    for (int i = 0; i < found.size(); i++) {
      Runnable hook = i == 2 ? onListingBreak.getAndSet(null) : null;
      if (hook != null) {
        hook.run();
        exchange.close();
      }
      exchange.send(ListPage.newBuilder().addEntries(found.get(i)).build());
    }
    exchange.send(ListPage.newBuilder().setLast(true).build());
  }

  private WorkerList workers() {
    WorkerList.Builder list = WorkerList.newBuilder().setBlockSize(FakeCluster.BLOCK_BYTES);
    for (FakeWorker worker : cluster.workers) {
      list.addWorkers(
          WorkerState.newBuilder()
              .setWorker(worker.info.toBuilder().setCutOff(worker.listedAsCutOff))
              .setUnsteady(worker.unsteady)
              .setHung(worker.listedAsHung)
              .setFull(worker.full));
    }
    return list.build();
  }
}
