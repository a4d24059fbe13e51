package roost.client;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import roost.throttle.Throttle;
import roost.wire.Frames;
import roost.wire.MetaClient;
import roost.wire.proto.FileData;
import roost.wire.proto.GroupLocation;
import roost.wire.rpc.Rpc;

/** A metadata node and six workers in two racks, on real sockets. Worker n heads group n + 1. */
final class FakeCluster implements AutoCloseable {
  static final String SECRET = "secret";
  static final int BLOCK_BYTES = 8 << 20;

  final FakeMeta meta;
  final List<FakeWorker> workers = new ArrayList<>();
  final Rpc rpc = new Rpc(SECRET);
  private final List<RoostClient> clients = new ArrayList<>();

  FakeCluster(Path folder) throws IOException {
    meta = new FakeMeta(this);
    for (int i = 0; i < 6; i++) {
      workers.add(new FakeWorker(this, i, folder.resolve("w" + i)));
    }
  }

  static byte[] bytes(int length) {
    byte[] bytes = new byte[length];
    new Random(length).nextBytes(bytes);
    return bytes;
  }

  static void write(RoostClient client, String path, byte[] bytes) throws IOException {
    try (OutputStream out = client.create(path)) {
      out.write(bytes);
    }
  }

  static byte[] read(RoostClient client, String path) throws IOException {
    try (InputStream in = client.open(path)) {
      return in.readAllBytes();
    }
  }

  RoostClient client(String node) {
    clients.add(RoostClient.connect(new ClientConfig(List.of(meta.address()), SECRET), node));
    return clients.getLast();
  }

  RoostClient clientOn(int index) {
    FakeWorker worker = workers.get(index);
    MetaClient metaClient = new MetaClient(rpc, List.of(meta.address()));
    clients.add(RoostClient.onWorker(metaClient, worker.info, worker.folder, Throttle.NONE));
    return clients.getLast();
  }

  /** The head, a rack mate and a worker of the other rack. */
  List<FakeWorker> members(int group) {
    int head = group - 1;
    return List.of(
        workers.get(head), workers.get(head / 3 * 3 + (head + 1) % 3), workers.get((head + 3) % 6));
  }

  GroupLocation location(int group) {
    return GroupLocation.newBuilder()
        .setGroup(group)
        .addAllHolders(members(group).stream().map(worker -> worker.info).toList())
        .build();
  }

  List<GroupLocation> locations(FileData data) {
    return data.getExtentsList().stream()
        .map(extent -> location(Frames.group(extent.getBlock())))
        .distinct()
        .toList();
  }

  @Override
  public void close() throws IOException {
    clients.forEach(RoostClient::close);
    rpc.close();
    meta.server.close();
    for (FakeWorker worker : workers) {
      worker.close();
    }
  }
}
