package roost.runner.task;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import roost.api.Bytes;
import roost.api.Codec;
import roost.api.Combiner;
import roost.api.Pipeline;
import roost.runner.attempt.Attempt;
import roost.runner.attempt.Machine;
import roost.runner.attempt.RunningJob;
import roost.runner.sort.ExternalSorter;
import roost.runner.sort.SortBuffer;
import roost.runner.sort.SortLimits;
import roost.throttle.Throttle;
import roost.wire.methods.RunnerMethods;
import roost.wire.proto.AttemptEnded;
import roost.wire.proto.AttemptFailure.Blame;
import roost.wire.proto.AttemptId;
import roost.wire.proto.Empty;
import roost.wire.proto.Launch;
import roost.wire.proto.Phase;
import roost.wire.proto.Piece;
import roost.wire.proto.RunnerJob;
import roost.wire.rpc.Rpc;
import roost.wire.rpc.RpcServer;

/** Both ends of the shuffle, against a worker that hands back the pieces that it was given. */
class ShuffleTest {
  private static final SortLimits LIMITS = new SortLimits(1 << 20, 1000, 8 << 20);

  private record Held(Piece piece, ByteBuffer payload) {}

  @TempDir Path scratch;
  private final Rpc rpc = new Rpc("secret");
  private final List<Held> held = new CopyOnWriteArrayList<>();
  private final List<String> reduced = new ArrayList<>();
  private final Pipeline<Void, String, String> pipeline =
      Pipeline.<Void, String, String>map(
              (_, _) -> {}, Codec.STRING, Codec.STRING, _ -> (_, _) -> {})
          .reduce(_ -> (key, values) -> values.forEach(value -> reduced.add(key + value)));
  private RpcServer worker;

  @BeforeEach
  void startWorker() throws IOException {
    worker = new RpcServer("127.0.0.1:0", "secret");
    worker.stream(
        RunnerMethods.PUT_MAP_OUTPUT,
        (_, exchange) -> {
          Piece piece = exchange.receive(Piece.parser());
          for (; !piece.getLast(); piece = exchange.receive(Piece.parser())) {
            held.add(new Held(piece, ByteBuffer.wrap(exchange.readPayload())));
          }
          exchange.send(Empty.getDefaultInstance());
        });
    worker.stream(
        RunnerMethods.READ_PARTITION,
        (_, exchange) -> {
          exchange.send(Piece.getDefaultInstance());
          for (Held one : held) {
            exchange.send(one.piece(), one.payload());
          }
          exchange.send(Piece.newBuilder().setLast(true).build());
        });
    worker.start();
  }

  @AfterEach
  void stopWorker() throws IOException {
    rpc.close();
    worker.close();
  }

  @Test
  void valuesOfFifteenThousandMapsArriveInMapAndEmissionOrderHoweverTheyAreDelivered() {
    int maps = 15_000;
    List<String> expected = new ArrayList<>();
    List<Held> variants = new ArrayList<>();
    for (int variant = 0; variant < 7; variant++) {
      map(0, null, "b", variant + "z", "a", "" + variant, "b", variant + "y");
      variants.add(held.removeLast());
    }
    held.addAll(
        IntStream.range(0, maps)
            .mapToObj(
                map -> {
                  Held one = variants.get(map % 7);
                  return new Held(one.piece().toBuilder().setMap(map).build(), one.payload());
                })
            .toList());
    Collections.shuffle(held, new Random(1));
    IntStream.range(0, maps).forEach(map -> expected.add("a" + map % 7));
    IntStream.range(0, maps)
        .forEach(map -> expected.addAll(List.of("b" + map % 7 + "z", "b" + map % 7 + "y")));

    assertThat(reduce().hasResult()).isTrue();
    assertThat(reduced).isEqualTo(expected);
    assertThat(scratch).isEmptyDirectory();
  }

  @Test
  void theDigestFollowsTheSortedOutput() {
    long digest = map(0, null, "a", "1", "b", "2", "b", "3").getResult().getDigest();
    assertThat(map(0, null, "b", "2", "b", "3", "a", "1").getResult().getDigest())
        .isEqualTo(digest);
    assertThat(map(0, null, "a", "1", "b", "3", "b", "2").getResult().getDigest())
        .isNotEqualTo(digest);
  }

  @Test
  void waitingForALostMapIsNotAHang() {
    AttemptEnded ended =
        run(
            0,
            (attempt, _) -> {
              attempt.progress().takeIfAdvanced();
              // The worker has nothing to send but a sign of life.
              ReduceTask.run(attempt, pipeline, new SortBuffer(LIMITS));
              assertThat(attempt.progress().takeIfAdvanced()).isNotNull();
            });
    assertThat(ended.getFailure().getMessage()).isEmpty();
  }

  @Test
  void aFlippedBitIsTheClustersFault() {
    map(0, null, "key", "value");
    held.getFirst().payload().put(3, (byte) '?');
    assertClusterFault("checksum");
  }

  @Test
  void aMapThatComesTwiceIsTheClustersFault() {
    map(0, null, "key", "first");
    map(1, null, "key", "second");
    held.add(held.getFirst());
    assertClusterFault("After map 1");
  }

  @Test
  void aMapThatEndsInsideARecordIsTheClustersFault() {
    map(0, null, "key", "v".repeat(300_000));
    held.removeLast();
    map(1, null, "key", "v".repeat(300_000));
    assertClusterFault("inside a record");
  }

  @Test
  void aCombinerThatBreaksTheOrderIsToBlame() {
    Combiner<String, String> swap = (key, _, out) -> out.emit(key.equals("a") ? "b" : "a", "");
    AttemptEnded ended = map(0, swap, "a", "", "b", "");
    assertThat(ended.getFailure().getMessage()).contains("keep keys in order");
    assertThat(ended.getFailure().getBlame()).isEqualTo(Blame.TASK);
  }

  private void assertClusterFault(String message) {
    AttemptEnded ended = reduce();
    assertThat(ended.getFailure().getBlame()).isEqualTo(Blame.CLUSTER);
    assertThat(ended.getFailure().getMessage()).contains(message);
    assertThat(reduced).isEmpty();
  }

  private AttemptEnded map(int task, Combiner<String, String> combiner, String... pairs) {
    return run(
        task,
        (attempt, _) -> {
          var filter =
              combiner == null ? null : new Combining<>(combiner, pipeline, attempt.progress());
          try (var sorter =
              new ExternalSorter(new SortBuffer(LIMITS), attempt.spillSpace(), filter)) {
            for (int i = 0; i < pairs.length; i += 2) {
              sorter.accept(0, Bytes.of(pairs[i]), Bytes.of(pairs[i + 1]));
            }
            MapOutput.send(attempt, sorter);
          }
        });
  }

  private AttemptEnded reduce() {
    return run(0, (attempt, _) -> ReduceTask.run(attempt, pipeline, new SortBuffer(LIMITS)));
  }

  /** Always as a map, which leaves no part and so needs no block store. */
  private AttemptEnded run(int task, Attempt.Work work) {
    RunnerJob setup = RunnerJob.newBuilder().setReduces(1).addScratchFolders("" + scratch).build();
    AttemptId id = AttemptId.newBuilder().setPhase(Phase.MAP).setTask(task).build();
    return new Attempt(
            new Machine(null, rpc, worker.address(), null, Throttle.NONE),
            new RunningJob(setup, _ -> _ -> pipeline),
            Launch.newBuilder().setAttempt(id).build())
        .run(work);
  }
}
