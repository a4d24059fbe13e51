package roost.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;
import static roost.store.TestCluster.frames;
import static roost.wire.methods.StoreMethods.FETCH;
import static roost.wire.methods.StoreMethods.READ;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import roost.store.TestCluster.Answer;
import roost.wire.Frames;
import roost.wire.proto.Extent;
import roost.wire.proto.ReadRequest;

class FetchTest {
  private static final List<String> HOLDERS = List.of("a1", "a2", "b1");
  private static final List<String> RACK_C = List.of("c1", "c2", "c3");

  @TempDir Path root;
  private TestCluster cluster;
  private Extent extent;
  private byte[] expected;

  @BeforeEach
  void start() throws IOException {
    cluster = new TestCluster(root, "a1", "a2", "b1", "b2", "b3", "c1", "c2", "c3", "d1", "e1");
    cluster.write(123);
    extent = cluster.write(7 << 20);
    expected = frames(extent);
  }

  @AfterEach
  void stop() throws IOException {
    cluster.close();
  }

  @Test
  void aReadPastTheEndOrOverABadFrameFailsRatherThanComesShort() throws IOException {
    ReadRequest.Builder tooLong = cluster.request("a1", extent).setStoredLength(8 << 20);
    assertThatThrownBy(() -> cluster.read("a1", READ, tooLong))
        .hasMessageContaining("no good frame of block 1.1 at byte " + Frames.storedEnd(extent));
    cluster.flipBit("a1", extent.getBlock(), 200_000);
    assertThatThrownBy(() -> cluster.read("a1", READ, cluster.request("a1", extent)))
        .hasMessageContaining("at byte " + Frames.frameOffset(extent, 3 * Frames.DATA_BYTES));
  }

  @Test
  void aFetchSaysHowFarItsBytesCame() throws IOException {
    assertThat(fetch("b1", false).cameFrom().getLocal()).isEqualTo(expected.length);
    assertThat(fetch("b2", false).cameFrom().getRack()).isEqualTo(expected.length);
    assertThat(fetch("c1", false).cameFrom().getRemote()).isEqualTo(expected.length);
    assertThat(fetch("c2", false).cameFrom().getRemote()).isZero();
  }

  @Test
  void aBadLocalFrameIsReadFromAnotherHolder() throws IOException {
    cluster.flipBit("a1", extent.getBlock(), 3 << 20);
    assertThat(fetch("a1", false).cameFrom().getRack()).isPositive();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aCrowdBringsEachByteIntoItsRackOnce(boolean shared) throws Exception {
    List<Future<Answer>> answers = new ArrayList<>();
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int i = 0; i < 12; i++) {
        String reader = RACK_C.get(i % 3);
        answers.add(threads.submit(() -> fetch(reader, shared)));
      }
    }
    long crossed = 0;
    for (Future<Answer> answer : answers) {
      crossed += answer.get().cameFrom().getRemote();
    }
    assertThat(crossed).isEqualTo(expected.length);
  }

  @Test
  void otherRacksGetASharedRangeFromCachesOnceTheRootsHaveIt() throws IOException {
    fetch("c1", true);
    fetch("d1", true);
    fetch("e1", true);
    removeEveryCopy();
    fetch("c2", true);
    fetch("b2", true);
  }

  @Test
  void aHoldersOwnReadOfASharedRangeFillsItsRacksCache() throws IOException {
    assertThat(fetch("b1", true).cameFrom().getRemote()).isZero();
    removeEveryCopy();
    fetch("b2", true);
  }

  @Test
  void aChunkThatTurnsHotIsCachedEvenBesideACopy() throws IOException {
    for (int i = 0; i < 3; i++) {
      fetch("b2", false);
    }
    removeEveryCopy();
    fetch("b3", false);
  }

  @Test
  void readersShareChunksWhateverRangesTheyAskFor() throws IOException {
    fetch("c1", true);
    removeEveryCopy();
    int from = 27 * Frames.FULL_BYTES;
    int to = 70 * Frames.FULL_BYTES;
    ReadRequest.Builder part =
        cluster
            .request("c2", extent)
            .setShared(true)
            .setOffset(extent.getOffset() + from)
            .setStoredLength(to - from);
    assertThat(cluster.read("c2", FETCH, part).frames())
        .isEqualTo(Arrays.copyOfRange(expected, from, to));
  }

  @Test
  void deadAndStalledOwnersAndHoldersCostOnlyTime() throws IOException {
    cluster.stall("c2");
    cluster.stop("c3");
    cluster.stop("a1");
    cluster.stall("b1");
    assertThat(fetch("c1", true).frames()).hasSize(expected.length);
  }

  @Test
  void aHolderWhoseDiskHangsFallsSilentAndIsPassedOver() throws Exception {
    Path file = cluster.folder("b1").block(extent.getBlock());
    Files.delete(file);
    // Opening a pipe blocks until somebody opens its other end.
    assertThat(new ProcessBuilder("mkfifo", file.toString()).start().waitFor()).isZero();
    try {
      ReadRequest.Builder once = cluster.request("b2", extent).clearExtent();
      Answer answer =
          assertTimeoutPreemptively(TestCluster.TIMEOUT, () -> cluster.read("b2", FETCH, once));
      assertThat(answer.cameFrom().getRemote()).isEqualTo(expected.length);
    } finally {
      FileChannel.open(file, StandardOpenOption.READ, StandardOpenOption.WRITE).close();
    }
  }

  @Test
  void withNoGoodCopyAFetchFailsWithEachReason() throws IOException {
    removeEveryCopy();
    assertThatThrownBy(() -> fetch("c1", true))
        .hasMessageContainingAll("a1 has no copy", "a2 has no copy", "b1 has no copy");
  }

  private void removeEveryCopy() throws IOException {
    for (String holder : HOLDERS) {
      Files.delete(cluster.folder(holder).block(extent.getBlock()));
    }
  }

  private Answer fetch(String reader, boolean shared) throws IOException {
    Answer answer = cluster.read(reader, FETCH, cluster.request(reader, extent).setShared(shared));
    assertThat(Arrays.mismatch(answer.frames(), expected)).isEqualTo(-1);
    return answer;
  }
}
