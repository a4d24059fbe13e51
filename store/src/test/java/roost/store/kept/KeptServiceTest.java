package roost.store.kept;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import roost.store.disk.Disk;
import roost.store.disk.Site;
import roost.throttle.Throttle;
import roost.wire.Checksums;
import roost.wire.Frames;
import roost.wire.KeptFile;
import roost.wire.RoostException;
import roost.wire.WorkerFolder;
import roost.wire.methods.StoreMethods;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.KeptCell;
import roost.wire.proto.KeptPack;
import roost.wire.proto.WorkerInfo;
import roost.wire.rpc.Rpc;
import roost.wire.rpc.RpcServer;

class KeptServiceTest {
  private static final int MIB = 1 << 20;
  private static final long LARGE = 1L << 40;
  private static final ByteString CONTENT = ByteString.copyFrom(new byte[MIB]);

  private final Rpc rpc = new Rpc("test");
  private final List<Integer> reported = new CopyOnWriteArrayList<>();
  private WorkerFolder folder;
  private RpcServer server;
  private KeptService kept;

  @BeforeEach
  void start(@TempDir Path root) throws IOException {
    folder = new WorkerFolder(root);
    Files.createFile(root.resolve(WorkerFolder.IDENTITY));
    server = new RpcServer("127.0.0.1:0", "test");
    Site site = new Site(WorkerInfo.getDefaultInstance(), folder, new Disk(), Throttle.NONE);
    kept = new KeptService(site, rpc, reported::add);
    kept.serveOn(server);
    server.start();
    kept.fitTo(LARGE, LARGE, LARGE);
  }

  @AfterEach
  void stop() throws IOException {
    server.close();
    rpc.close();
  }

  /** Offers packs of a MiB. */
  private void offer(String form, int packs) throws IOException {
    for (int offset = 0; offset < packs; offset++) {
      send(form, offset);
      kept.write();
    }
  }

  private void send(String form, int offset) throws IOException {
    KeptCell.Builder cell =
        KeptCell.newBuilder().setOffset(offset).setLength(MIB).setChecksum(Checksums.of(CONTENT));
    KeptPack.Builder pack = KeptPack.newBuilder().addContents(CONTENT).setFromRunner(true);
    pack.getIndexBuilder().setForm(form).setBlock(Frames.blockId(1, 0)).addCells(cell);
    rpc.call(server.address(), StoreMethods.KEEP, pack.build(), Duration.ofMinutes(1));
  }

  private void ask(boolean asRunner) throws IOException {
    KeptPack question = KeptPack.newBuilder().setFromRunner(asRunner).build();
    rpc.call(server.address(), StoreMethods.KEEP, question, Duration.ofMinutes(1));
  }

  private static void assertRefused(ErrorCode code, ThrowingCallable call) {
    assertThatThrownBy(call)
        .isInstanceOfSatisfying(RoostException.class, e -> assertThat(e.code()).isEqualTo(code));
  }

  private List<KeptFile> files() {
    return KeptFile.list(folder, 1);
  }

  @Test
  void aBusyWorkerWritesNothingAndRefusesWhatItCannotHold() throws IOException {
    offer("a", 16);
    assertRefused(ErrorCode.UNAVAILABLE, () -> send("a", 16));
    assertRefused(ErrorCode.UNAVAILABLE, () -> ask(true));
    assertThat(files()).isEmpty();

    kept.setIdle(true);
    ask(true);
    assertThat(files()).hasSize(16);
  }

  @Test
  void aRunnerThatAsksFirstIsNeverRefusedUntilAJobComes() throws IOException {
    kept.setIdle(true);
    for (int offset = 0; offset < 50; offset++) {
      send("a", offset);
      ask(true);
    }
    assertThat(files()).hasSize(50);
    kept.setIdle(false);
    assertRefused(ErrorCode.UNAVAILABLE, () -> ask(true));
  }

  @Test
  void aWorkerAtItsLimitAsksForNoMoreUntilThatRises() throws IOException {
    kept.setIdle(true);
    kept.fitTo(130 * MIB, LARGE, LARGE);
    offer("a", 20);
    assertRefused(ErrorCode.INVALID, () -> ask(false));
    assertRefused(ErrorCode.INVALID, () -> ask(true));
    kept.fitTo(LARGE, LARGE, LARGE);
    ask(true);
  }

  @Test
  void aWorkerThatIsNeverIdleWritesInTheEnd() {
    PackBacklog backlog = new PackBacklog();
    backlog.offer(KeptPack.getDefaultInstance(), 0);
    assertThat(backlog.take(false, PackBacklog.LONGEST_WAIT.toNanos() - 1)).isNull();
    assertThat(backlog.take(false, PackBacklog.LONGEST_WAIT.toNanos())).isNotNull();
  }

  @Test
  void aNewFilesGroupIsReportedInCaseItsSourceHasGone() throws IOException {
    kept.setIdle(true);
    offer("a", 1);
    kept.write();
    assertThat(reported).containsExactly(1);
  }

  @Test
  void cellsAreKeptOnce() throws IOException {
    kept.setIdle(true);
    offer("a", 2);
    long bytes = kept.bytes();
    offer("a", 2);
    assertThat(kept.bytes()).isEqualTo(bytes);
  }

  @Test
  void aDamagedCellIsReplacedWhenItIsOfferedAgain() throws IOException {
    kept.setIdle(true);
    offer("a", 1);
    Path file = files().getFirst().path();
    byte[] sound = Files.readAllBytes(file);
    byte[] flipped = sound.clone();
    flipped[sound.length - 1] ^= 1;
    for (byte[] damaged : List.of(flipped, Arrays.copyOf(sound, sound.length / 2))) {
      Files.write(file, damaged);
      offer("a", 1);
      assertThat(Arrays.mismatch(Files.readAllBytes(file), sound)).isEqualTo(-1);
    }
  }

  @Test
  void atTheLimitOnlyOtherFormsGiveWay() throws IOException {
    kept.setIdle(true);
    kept.fitTo(130 * MIB, LARGE, LARGE);
    offer("old", 10);
    offer("new", 30);
    assertThat(files())
        .hasSize(19)
        .allMatch(file -> file.form() == "new".hashCode() && file.last() < 19);
  }

  @Test
  void aDiskThatFillsUpGetsItsSpaceBack() throws IOException {
    kept.setIdle(true);
    offer("a", 5);
    kept.fitTo(LARGE, 1L << 30, LARGE);
    offer("a", 5);
    assertThat(files()).isEmpty();
  }
}
