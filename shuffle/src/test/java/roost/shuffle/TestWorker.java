package roost.shuffle;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import roost.throttle.Throttle;
import roost.wire.methods.RunnerMethods;
import roost.wire.proto.AttemptId;
import roost.wire.proto.Empty;
import roost.wire.proto.Piece;
import roost.wire.proto.PutMapOutput;
import roost.wire.proto.ReadPartition;
import roost.wire.proto.WorkerEvent;
import roost.wire.proto.WorkerInfo;
import roost.wire.rpc.Exchange;
import roost.wire.rpc.Rpc;
import roost.wire.rpc.RpcServer;

/** A shuffle service on a real socket, with the calls that its runners would make. */
final class TestWorker implements AutoCloseable {
  static final long JOB = 7;
  static final String SECRET = "secret";
  private static final Duration PATIENCE = Duration.ofSeconds(30);
  private static final int PIECE_BYTES = 10_000;

  final WorkerInfo info;
  final Shuffle shuffle;
  final JobShuffle job;
  final Path folder;
  final BlockingQueue<WorkerEvent> events = new LinkedBlockingQueue<>();
  private final Rpc rpc = new Rpc(SECRET);
  private final RpcServer server = new RpcServer("127.0.0.1:0", SECRET);

  TestWorker(String name, String rack, Path folder, long memoryBytes) throws IOException {
    this.folder = folder;
    info =
        WorkerInfo.newBuilder()
            .setName(name)
            .setRack(rack)
            .setMachine(name)
            .setAddress(server.address())
            .build();
    shuffle = new Shuffle(info, List.of(folder), memoryBytes, rpc, Throttle.NONE);
    shuffle.serveOn(server);
    job = shuffle.open(JOB, events::add);
    server.start();
  }

  /** Hands over a map's output, which has one slice for each partition. */
  void put(int map, long digest, List<byte[]> slices) throws IOException {
    try (Exchange exchange = openPut(map)) {
      for (int partition = 0; partition < slices.size(); partition++) {
        byte[] slice = slices.get(partition);
        for (int from = 0; from < slice.length; from += PIECE_BYTES) {
          byte[] payload =
              Arrays.copyOfRange(slice, from, Math.min(slice.length, from + PIECE_BYTES));
          Piece.Builder piece = Piece.newBuilder().setMap(map).setPartition(partition);
          exchange.send(piece.setChecksum(checksum(payload)).build(), ByteBuffer.wrap(payload));
        }
      }
      exchange.send(Piece.newBuilder().setLast(true).setDigest(digest).build());
      exchange.receive(Empty.parser());
      exchange.finish();
    }
  }

  Exchange openPut(int map) throws IOException {
    PutMapOutput request = PutMapOutput.newBuilder().setAttempt(attempt(map)).build();
    return rpc.open(info.getAddress(), RunnerMethods.PUT_MAP_OUTPUT, request, PATIENCE);
  }

  /** Returns a reducer's whole input in map order, and checks that no slice is broken up. */
  byte[] read(int partition, long digest) throws IOException {
    var request = ReadPartition.newBuilder().setAttempt(attempt(partition)).setDigest(digest);
    Map<Integer, ByteArrayOutputStream> slices = new TreeMap<>();
    int map = -1;
    try (Exchange exchange =
        rpc.open(info.getAddress(), RunnerMethods.READ_PARTITION, request.build(), PATIENCE)) {
      Piece piece = exchange.receive(Piece.parser());
      for (; !piece.getLast(); piece = exchange.receive(Piece.parser())) {
        byte[] payload = exchange.readPayload();
        assertThat(checksum(payload)).isEqualTo(piece.getChecksum());
        if (payload.length > 0 && piece.getMap() != map) {
          map = piece.getMap();
          assertThat(slices.put(map, new ByteArrayOutputStream())).isNull();
        }
        if (payload.length > 0) {
          slices.get(map).write(payload);
        }
      }
    }
    ByteArrayOutputStream input = new ByteArrayOutputStream();
    slices.values().forEach(slice -> input.writeBytes(slice.toByteArray()));
    return input.toByteArray();
  }

  WorkerEvent awaitEvent(Predicate<WorkerEvent> kind) throws InterruptedException {
    while (true) {
      WorkerEvent event = events.poll(PATIENCE.toSeconds(), TimeUnit.SECONDS);
      assertThat(event).as("an event from " + info.getName()).isNotNull();
      if (kind.test(event)) {
        return event;
      }
    }
  }

  List<Path> spills() throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      return files.sorted().toList();
    }
  }

  static int checksum(byte[] bytes) {
    CRC32C crc = new CRC32C();
    crc.update(bytes);
    return (int) crc.getValue();
  }

  private static AttemptId attempt(int task) {
    return AttemptId.newBuilder().setJob(JOB).setTask(task).build();
  }

  @Override
  public void close() throws IOException {
    server.close();
    job.close();
    rpc.close();
  }
}
