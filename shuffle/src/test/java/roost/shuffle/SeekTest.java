package roost.shuffle;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import roost.wire.proto.JobSetup;
import roost.wire.proto.MapOutputs;
import roost.wire.proto.PartitionHome;
import roost.wire.proto.WorkerInfo;
import roost.wire.rpc.RpcServer;

/**
 * Takes each read of a spill for a seek. A reader may have one for each spill and one for each 256
 * KiB, however many slices there are. Spills vary with timing, but none is under 3/4 of the memory.
 */
class SeekTest extends ShuffleFixture {
  private static final int MEMORY = 2_000_000;
  private static final int READ_BYTES = 256 << 10;

  @AutoClose private final RpcServer silent = new RpcServer("127.0.0.1:0", TestWorker.SECRET);

  SeekTest() throws IOException {}

  /** A reducer away from its home wants one partition, and the home all of its 40. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aSenderSeeksOnceInEachSpill(boolean atHome) throws Exception {
    int maps = 100;
    int partitions = 120;
    int sliceBytes = 1000;
    TestWorker source = worker("a", MEMORY);
    TestWorker home = worker("a", PLENTY);
    // Homes that can't be pushed to, so that everything is read back from the disk.
    source.job.setUp(dealt(partitions, unreachable("x"), unreachable("y"), unreachable("z")));
    home.job.setUp(
        dealt(
            partitions, atHome ? home.info : unreachable("x"), unreachable("y"), unreachable("z")));
    MapOutputs outputs = putShuffled(source, maps, partitions, sliceBytes);
    home.job.sources(outputs);

    for (int partition = 0; partition < (atHome ? partitions : 1); partition += 3) {
      assertThat(home.read(partition, outputs.getDigest())).hasSize(maps * sliceBytes);
    }

    long bytes = (long) maps * partitions * sliceBytes;
    assertThat(source.shuffle.spillReads()).isBetween(4L, mostSeeks(bytes, bytes / 3));
  }

  @Test
  void aReducerSeeksOnceInEachSpillThoughItsMapsCameInAnyOrder() throws Exception {
    int maps = 1000;
    int sliceBytes = 8000;
    TestWorker home = worker("a", MEMORY);
    home.job.setUp(dealt(2, home.info));
    MapOutputs outputs = putShuffled(home, maps, 2, sliceBytes);
    home.job.sources(outputs);

    assertThat(home.read(1, outputs.getDigest())).hasSize(maps * sliceBytes);

    long bytes = 2L * maps * sliceBytes;
    assertThat(home.shuffle.spillReads()).isBetween(4L, mostSeeks(bytes, bytes / 2));
  }

  /** Twice for each spill, since a slice may begin in the one before. */
  private static long mostSeeks(long bytesHeld, long bytesRead) {
    long spills = bytesHeld / (MEMORY * 7 / 10) + 1;
    return 2 * spills + bytesRead / READ_BYTES + 1;
  }

  private static MapOutputs putShuffled(TestWorker worker, int maps, int partitions, int sliceBytes)
      throws IOException {
    List<Integer> order = new ArrayList<>(IntStream.range(0, maps).boxed().toList());
    Collections.shuffle(order, new Random(1));
    for (int map : order) {
      worker.put(map, 0, Collections.nCopies(partitions, new byte[sliceBytes]));
    }
    return outputs(
        new long[maps], Collections.nCopies(maps, worker.info).toArray(WorkerInfo[]::new));
  }

  /** Deals the partitions out in turn, so that no home's are neighbours. */
  private static JobSetup dealt(int partitions, WorkerInfo... homes) {
    JobSetup.Builder setup = JobSetup.newBuilder().setReduces(partitions);
    for (int i = 0; i < homes.length; i++) {
      PartitionHome.Builder home = PartitionHome.newBuilder().setWorker(homes[i]);
      IntStream.iterate(i, p -> p < partitions, p -> p + homes.length).forEach(home::addPartitions);
      setup.addHomes(home);
    }
    return setup.build();
  }

  /** Its server is never started. */
  private WorkerInfo unreachable(String name) {
    return WorkerInfo.newBuilder().setName(name).setAddress(silent.address()).build();
  }
}
