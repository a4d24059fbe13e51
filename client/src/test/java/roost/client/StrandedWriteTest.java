package roost.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static roost.client.FakeCluster.bytes;
import static roost.client.FakeCluster.read;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import roost.client.cluster.Namespace;
import roost.wire.Frames;
import roost.wire.proto.NamedFile;

/** Writes that stay open while their blocks lose workers. */
class StrandedWriteTest extends ClusterTestBase {
  private static final int SIZE = 30_000_001;

  /** The first stop leaves acknowledged pages in the window, and the second two full blocks too. */
  @ParameterizedTest
  @ValueSource(ints = {4_500_000, 21_000_000})
  void anIdleStreamOutlivesAllItsHolders(int stop) throws Exception {
    byte[] content = bytes(SIZE);
    try (OutputStream out = client.create("/f")) {
      out.write(content, 0, stop);
      loseGroup(1, Math.ceilDiv(stop, FakeCluster.BLOCK_BYTES));
      out.write(content, stop, SIZE - stop);
    }

    assertThat(read(client, "/f")).isEqualTo(content);
  }

  @Test
  void filesThatMoveTwiceAreHandedOverAtTheirLastPlace() throws Exception {
    List<Integer> sizes = List.of(100, 3_000_000, 0, 70_000);
    try (Upload upload = client.upload()) {
      for (int size : sizes) {
        try (OutputStream out = upload.create("/f" + size)) {
          out.write(bytes(size));
        }
      }
      loseGroup(groupOf(upload.finish()), 1);
      loseGroup(groupOf(upload.finish()), 1);

      for (NamedFile file : upload.finish()) {
        assertThat(file.getData().getExtentsList())
            .noneMatch(extent -> cluster.meta.refuses(extent.getBlock()));
      }
      upload.commit(files -> Namespace.create(files, List.of()));
    }

    for (int size : sizes) {
      assertThat(read(client, "/f" + size)).isEqualTo(bytes(size));
    }
  }

  @Test
  void aCloseWaitsForTheVerdictOnAHolderThatJustBrokeItsPipeline() throws IOException {
    AtomicInteger questions = new AtomicInteger();
    cluster.meta.isInDoubt =
        asked -> {
          if (!asked.getSuspectsList().contains("w1") || questions.incrementAndGet() != 3) {
            return questions.get() < 3;
          }
          cluster.meta.sealed.add(Frames.blockId(1, 1));
          return false;
        };
    worker(0).failAfter(9_000_000, FakeWorker.Fault.MATE_FAILS);

    FakeCluster.write(client, "/f", bytes(10_000_000));

    assertThat(cluster.meta.data("/f").getExtentsList())
        .noneMatch(extent -> extent.getBlock() == Frames.blockId(1, 1));
    assertThat(read(client, "/f")).isEqualTo(bytes(10_000_000));
  }

  @Test
  void aMoveThatIsRefusedIsTriedAgain() throws Exception {
    try (OutputStream out = client.create("/f")) {
      out.write(bytes(10_000_000));
      cluster.meta.kept.take();
      int before = sessionsAskedFor();
      cluster.workers.forEach(worker -> worker.refusal = "Only 2 machines are live");
      cluster.meta.unsafeGroups.add(1);
      // One try gives up after four.
      while (sessionsAskedFor() <= before + 4) {
        cluster.meta.kept.take();
      }
      cluster.workers.subList(1, 6).forEach(worker -> worker.refusal = null);
      destroyOnceDropped(Set.of(Frames.blockId(1, 1)));
    }

    assertThat(read(client, "/f")).isEqualTo(bytes(10_000_000));
  }

  @Test
  void aFileRecordsWhatAFailedMoveWrote() throws Exception {
    long block = Frames.blockId(1, 1);
    try (Upload upload = client.upload()) {
      try (OutputStream out = upload.create("/f")) {
        out.write(bytes(6_000_000));
      }
      upload.finish();
      worker(0).room.set(5_000_000);
      cluster.workers.subList(1, 6).forEach(worker -> worker.refusal = "A member is silent");
      cluster.meta.sealed.add(block);
      assertThatThrownBy(() -> upload.commit(files -> Namespace.create(files, List.of())))
          .hasMessageContaining("had to move");

      cluster.workers.subList(1, 6).forEach(worker -> worker.refusal = null);
      upload.commit(files -> Namespace.create(files, List.of()));
    }

    assertThat(cluster.meta.data("/f").getStraysList())
        .filteredOn(copy -> copy.getBlock() == Frames.blockId(1, 2))
        .anyMatch(copy -> copy.getStart() == 0)
        .anyMatch(copy -> copy.getEnd() >= 5_000_000);
    assertThat(read(client, "/f")).isEqualTo(bytes(6_000_000));
  }

  /** As after a pause that outlasts the writer's lease. Freed bytes read as zeros. */
  @Test
  void aStreamWhoseBytesWereFreedFailsAndSavesNothing() throws Exception {
    long block = Frames.blockId(1, 1);
    OutputStream out = client.create("/f");
    out.write(bytes(SIZE));
    for (FakeWorker member : cluster.members(1)) {
      Path copy = member.folder.block(block);
      Files.write(copy, new byte[(int) Files.size(copy)]);
    }
    cluster.meta.sealed.add(block);

    assertThatThrownBy(out::close).isInstanceOf(IOException.class);
    assertThat(client.exists("/f")).isFalse();
  }

  private static int groupOf(List<NamedFile> files) {
    return Frames.group(files.getFirst().getData().getExtents(0).getBlock());
  }

  /** Waits until the writer has let go of the group's blocks, and then destroys them. */
  private void loseGroup(int group, int blocks) throws IOException, InterruptedException {
    Set<Long> seen = new HashSet<>();
    while (seen.size() < blocks) {
      long block = cluster.meta.kept.take();
      if (Frames.group(block) == group) {
        seen.add(block);
      }
    }
    worker(group - 1).refusal = "A member is silent";
    cluster.meta.unsafeGroups.add(group);
    destroyOnceDropped(seen);
  }

  private void destroyOnceDropped(Set<Long> blocks) throws IOException, InterruptedException {
    Set<Long> held = new HashSet<>(blocks);
    while (!held.isEmpty()) {
      held.remove(cluster.meta.dropped.take());
    }
    for (long block : blocks) {
      for (FakeWorker member : cluster.members(Frames.group(block))) {
        Files.deleteIfExists(member.folder.block(block));
      }
    }
  }

  private int sessionsAskedFor() {
    return cluster.workers.stream().mapToInt(worker -> worker.writes.size()).sum();
  }
}
