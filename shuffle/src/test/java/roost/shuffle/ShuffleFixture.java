package roost.shuffle;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import roost.wire.proto.JobSetup;
import roost.wire.proto.MapOutputs;
import roost.wire.proto.WorkerInfo;

/** Workers, and map outputs whose bytes follow from their digests. */
@Timeout(60)
abstract class ShuffleFixture {
  static final int PARTITIONS = 4;
  static final long PLENTY = 64 << 20;
  static final long SCARCE = 100_000;

  @TempDir Path folder;
  final List<TestWorker> workers = new ArrayList<>();

  @AfterEach
  void stopWorkers() throws IOException {
    for (TestWorker worker : workers) {
      worker.close();
    }
  }

  TestWorker worker(String rack, long memoryBytes) throws IOException {
    String name = "w" + workers.size();
    TestWorker worker = new TestWorker(name, rack, folder.resolve(name), memoryBytes);
    worker.job.setUp(JobSetup.newBuilder().setReduces(PARTITIONS).build());
    workers.add(worker);
    return worker;
  }

  /** Slices of up to 40 KB, of which one in each output is empty. */
  static List<byte[]> output(long digest) {
    Random random = new Random(digest);
    return IntStream.range(0, PARTITIONS)
        .mapToObj(
            partition -> {
              boolean empty = partition == digest % PARTITIONS;
              byte[] slice = new byte[empty ? 0 : 1 + random.nextInt(40_000)];
              random.nextBytes(slice);
              return slice;
            })
        .toList();
  }

  static void put(TestWorker worker, int map, long digest) throws IOException {
    worker.put(map, digest, output(digest));
  }

  static byte[] expected(MapOutputs outputs, int partition) {
    ByteArrayOutputStream input = new ByteArrayOutputStream();
    outputs.getMapDigestsList().forEach(digest -> input.writeBytes(output(digest).get(partition)));
    return input.toByteArray();
  }

  /** Names map {@code i}'s output as {@code digests[i]} on {@code sources[i]}. */
  static MapOutputs outputs(long[] digests, WorkerInfo... sources) {
    List<WorkerInfo> distinct = Arrays.stream(sources).distinct().toList();
    MapOutputs.Builder outputs = MapOutputs.newBuilder().setDigest(Arrays.hashCode(digests));
    for (int map = 0; map < digests.length; map++) {
      outputs.addMapDigests(digests[map]).addSources(distinct.indexOf(sources[map]));
    }
    return outputs.addAllWorkers(distinct).build();
  }

  static <T> Future<T> inBackground(Callable<T> work) {
    FutureTask<T> task = new FutureTask<>(work);
    Thread.startVirtualThread(task);
    return task;
  }
}
