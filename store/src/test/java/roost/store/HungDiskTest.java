package roost.store;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import roost.client.read.Distance;
import roost.store.disk.Disk;
import roost.store.disk.ReadPacer;
import roost.store.read.ReadService;
import roost.store.read.ReadStream;
import roost.wire.methods.StoreMethods;
import roost.wire.proto.ReadChunk;
import roost.wire.proto.ReadRequest;
import roost.wire.proto.Traffic;
import roost.wire.rpc.Exchange;
import roost.wire.rpc.RpcServer;

/** A worker whose disk hangs must not look busy and well, or others wait for it without end. */
class HungDiskTest {
  private final CompletableFuture<Long> thawed = new CompletableFuture<>();

  @Test
  void aReadThatHangsInItsTurnShowsNoLife(@TempDir Path root) throws Exception {
    // Opening a named pipe blocks until somebody opens its other end.
    Path pipe = root.resolve("pipe");
    assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor()).isZero();
    try (TestCluster cluster = new TestCluster(root, "a1", "a2", "b1");
        RpcServer server = new RpcServer("127.0.0.1:0", TestCluster.SECRET)) {
      ReadService reads = new ReadService(cluster.node("a1").localWorker(), (_, _) -> {});
      server.stream(
          StoreMethods.READ,
          (request, exchange) -> {
            try (ReadStream stream = reads.answer(request, exchange);
                ReadPacer pacer = stream.pacer(pipe, 1, 0, Traffic.FOREGROUND)) {
              stream.sendFrom((_, _) -> {}, stream.end(), pacer::awaitBytesBefore, Distance.LOCAL);
            }
          });
      server.start();
      ReadRequest request = cluster.request("a2", cluster.write(100)).build();
      Duration patience = Duration.ofSeconds(2);
      try (Exchange exchange =
          cluster.rpc.open(server.address(), StoreMethods.READ, request, patience)) {
        assertThatThrownBy(() -> exchange.receive(ReadChunk.parser()))
            .hasMessageContaining("no answer in time");
      } finally {
        FileChannel.open(pipe, READ, WRITE).close();
      }
    }
  }

  @Test
  void aStuckProbeShowsThatAnIdleDiskHangs(@TempDir Path root) throws Exception {
    Path pipe = root.resolve("pipe");
    long later = System.nanoTime() + Duration.ofHours(1).toNanos();
    try (DiskSet disks = DiskSet.acquire(List.of(root), "w1", Map.of())) {
      assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor()).isZero();
      Path probe = Files.move(pipe, root.resolve(DiskProbe.FILE), ATOMIC_MOVE);

      TestCluster.await("the disk is hung", () -> disks.isHung(later));
      assertThat(disks.isHung(later - Duration.ofHours(1).toNanos())).isFalse();
      FileChannel.open(probe, READ, WRITE).close();
    }
  }

  @Test
  void aProbeWritesAWholePageSoThatItNeverReadsOne(@TempDir Path root) throws Exception {
    try (var _ = DiskSet.acquire(List.of(root), "w1", Map.of())) {
      assertThat(root.resolve(DiskProbe.FILE)).hasSize(FaultyDisk.PAGE_BYTES);
    }
  }

  @Test
  void oneStuckOperationMakesADiskHungUntilItEnds() throws Exception {
    Disk disk = new Disk();
    long later = System.nanoTime() + Duration.ofHours(1).toNanos();
    CompletableFuture<?> stuck = disk.start(thawed::join);
    TestCluster.await("the operation runs", () -> disk.isHung(later));
    assertThat(disk.isHung(later - Duration.ofHours(1).toNanos())).isFalse();
    disk.run(() -> {});
    assertThat(disk.isHung(later)).isTrue();

    thawed.complete(0L);
    stuck.join();
    assertThat(disk.isHung(later)).isFalse();
  }
}
