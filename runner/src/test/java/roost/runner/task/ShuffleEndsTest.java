package roost.runner.task;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import roost.api.Bytes;
import roost.api.Codec;
import roost.api.Combiner;
import roost.api.Emitter;
import roost.api.Mapper;
import roost.api.Pipeline;
import roost.client.RoostClient;
import roost.folders.WorkerFolder;
import roost.runner.attempt.Attempt;
import roost.runner.attempt.Machine;
import roost.runner.attempt.RunningJob;
import roost.runner.attempt.SharedHeap;
import roost.shuffle.records.KeyRange;
import roost.shuffle.records.Keys;
import roost.shuffle.records.Origin;
import roost.shuffle.records.SectionWriter;
import roost.shuffle.records.Slice;
import roost.shuffle.records.SortedRecords;
import roost.shuffle.streams.Payloads;
import roost.shuffle.task.CombinerBuffer;
import roost.throttle.Throttle;
import roost.wire.MetaClient;
import roost.wire.methods.RunnerMethods;
import roost.wire.proto.AttemptEnded;
import roost.wire.proto.AttemptFailure;
import roost.wire.proto.AttemptFailure.Blame;
import roost.wire.proto.AttemptId;
import roost.wire.proto.Empty;
import roost.wire.proto.Launch;
import roost.wire.proto.Phase;
import roost.wire.proto.PutPart;
import roost.wire.proto.RunnerJob;
import roost.wire.proto.SectionPiece;
import roost.wire.proto.WorkerInfo;
import roost.wire.rpc.Rpc;
import roost.wire.rpc.RpcServer;

/** A map's and a reduce's side of the shuffle, against a worker that only holds bytes. */
class ShuffleEndsTest {
  @TempDir Path scratch;
  private final Rpc rpc = new Rpc("secret");
  private final List<String> reduced = new ArrayList<>();
  private final Pipeline<Void, String, String> pipeline =
      Pipeline.<Void, String, String>map(
              (_, _) -> {}, Codec.STRING, Codec.STRING, _ -> (_, _) -> {})
          .reduce(_ -> this::reduceSwallowingErrors);
  private RpcServer worker;
  private volatile byte[] section;

  private void reduceSwallowingErrors(String key, Iterable<String> values) {
    try {
      values.forEach(value -> reduced.add(key + value));
    } catch (UncheckedIOException e) {
      reduced.add("swallowed");
    }
  }

  @BeforeEach
  void startWorker() throws IOException {
    worker = new RpcServer("127.0.0.1:0", "secret");
    worker.stream(
        RunnerMethods.PUT_MAP_OUTPUT,
        (_, runner) -> {
          PutPart part;
          do {
            part = runner.receive(PutPart.parser());
            runner.send(Empty.getDefaultInstance());
            Payloads.receive(runner, part.getBytes());
            runner.receive(Empty.parser());
          } while (part.hasBatch());
          runner.send(Empty.getDefaultInstance());
        });
    worker.stream(
        RunnerMethods.READ_PARTITION,
        (_, runner) -> {
          runner.send(SectionPiece.getDefaultInstance());
          runner.send(SectionPiece.getDefaultInstance(), ByteBuffer.wrap(section));
          runner.send(SectionPiece.newBuilder().setLast(true).build());
        });
    worker.start();
    Slice slice = new Slice();
    for (int i = 0; i < 20_000; i++) {
      slice.add(Origin.ofMap(0, 0), Bytes.of("k"), Bytes.of("" + i));
    }
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    SectionWriter.stream(SortedRecords.of(slice.stretches(0), KeyRange.ALL).getFirst(), out, 0);
    section = out.toByteArray();
  }

  @AfterEach
  void stopWorker() throws IOException {
    rpc.close();
    worker.close();
  }

  @Test
  void theDigestFollowsTheRecordsAndNotTheBatches() {
    long digest = digest(1 << 20, "b", "1", "a", "2", "a", "3");
    assertThat(digest(1, "b", "1", "a", "2", "a", "3")).isEqualTo(digest);
    assertThat(digest(1, "b", "1", "a", "3", "a", "2")).isNotEqualTo(digest);
    assertThat(digest(1, "b", "1", "a", "2", "a3", "")).isNotEqualTo(digest);
    assertThat(digest(1, "b", "1", "a", "2")).isNotEqualTo(digest);
  }

  @Test
  void aSoundSectionIsReduced() {
    assertThat(reduce().hasResult()).isTrue();
    assertThat(reduced).hasSize(20_000).startsWith("k0").endsWith("k19999");
  }

  @Test
  void aFlippedBitIsTheClustersFaultEvenIfTheReducerSwallowsIt() {
    section[section.length - 100] ^= 1;
    assertClusterFault("checksum");
    assertThat(reduced).endsWith("swallowed");
  }

  @Test
  void aSectionThatEndsEarlyIsTheClustersFault() {
    section = Arrays.copyOf(section, section.length - 8);
    assertClusterFault("cut short");
  }

  @Test
  void aCombinerThatBreaksTheOrderIsToBlame() {
    Combiner<String, String> backwards = (key, _, out) -> out.emit(key.equals("a") ? "z" : key, "");
    AttemptEnded ended =
        run(
            1,
            (attempt, _) -> {
              try (ShuffleWriter shuffle = new ShuffleWriter(attempt)) {
                var buffer =
                    new CombinerBuffer(
                        1, new Combining<>(backwards, pipeline, attempt.progress(), shuffle));
                buffer.add(0, Bytes.of("b"), Bytes.of(""));
                buffer.add(0, Bytes.of("a"), Bytes.of(""));
                buffer.drain();
              }
            });
    assertThat(ended.getFailure().getBlame()).isEqualTo(Blame.TASK);
    assertThat(ended.getFailure().getMessage()).contains("must keep keys in order");
  }

  @Test
  void aPairAfterTheMappersFinishFailsTheAttempt() {
    Late late = new Late();
    assertRefusesLatePair(
        Pipeline.<Void, String, String>map((_, _) -> {}, Codec.STRING, Codec.STRING, _ -> late));
  }

  @Test
  void soDoesOneAfterTheCombinersFinish() {
    assertRefusesLatePair(onePair(Codec.STRING).combine(_ -> new Late()));
  }

  @Test
  void aCodecMayEncodeAKeyAndItsValueIntoOneBuffer() {
    Bytes buffer = new Bytes();
    Codec<String> reusing =
        Codec.of(
            text -> {
              Keys.copy(Bytes.of(text), buffer);
              return buffer;
            },
            Bytes::toString);
    Combiner<String, String> same = (key, _, out) -> out.emit(key, "v");
    long digest = digest(1, "k", "v");

    for (var job : List.of(onePair(reusing), onePair(reusing).combine(_ -> same))) {
      AttemptEnded ended = run(1, (attempt, _) -> MapTask.runToShuffle(attempt, job));
      assertThat(ended.getResult().getDigest()).isEqualTo(digest);
    }
  }

  private static Pipeline<Void, String, String> onePair(Codec<String> codec) {
    Mapper<Void, String, String> mapper =
        new Mapper<>() {
          @Override
          public void map(Void record, Emitter<String, String> out) {}

          @Override
          public void finish(Emitter<String, String> out) throws IOException {
            out.emit("k", "v");
          }
        };
    return Pipeline.map((_, _) -> {}, codec, codec, _ -> mapper);
  }

  private void assertRefusesLatePair(Pipeline<Void, String, String> job) {
    AttemptEnded ended = run(1, (attempt, _) -> MapTask.runToShuffle(attempt, job));
    assertThat(ended.getFailure().getMessage()).contains("in finish(), not in close()");
  }

  /** Emits when it is closed. */
  private static final class Late
      implements Mapper<Void, String, String>, Combiner<String, String>, AutoCloseable {
    private Emitter<String, String> out;

    @Override
    public void map(Void record, Emitter<String, String> out) {}

    @Override
    public void combine(String key, Iterable<String> values, Emitter<String, String> out) {}

    @Override
    public void finish(Emitter<String, String> out) {
      this.out = out;
    }

    @Override
    public void close() throws IOException {
      out.emit("late", "");
    }
  }

  private void assertClusterFault(String message) {
    AttemptFailure failure = reduce().getFailure();
    assertThat(failure.getBlame()).isEqualTo(Blame.CLUSTER);
    assertThat(failure.getMessage()).contains(message);
  }

  private long digest(int batchBytes, String... pairs) {
    AttemptEnded ended =
        run(
            batchBytes,
            (attempt, _) -> {
              try (ShuffleWriter shuffle = new ShuffleWriter(attempt)) {
                for (int i = 0; i < pairs.length; i += 2) {
                  shuffle.add(0, Bytes.of(pairs[i]), Bytes.of(pairs[i + 1]));
                }
                shuffle.finish();
              }
            });
    assertThat(ended.hasResult()).isTrue();
    return ended.getResult().getDigest();
  }

  private AttemptEnded reduce() {
    return run(1, (attempt, _) -> ReduceTask.reduce(attempt, pipeline));
  }

  /** Always as a map, which leaves no part and so needs no block store. */
  private AttemptEnded run(int batchBytes, Attempt.Work work) {
    RunnerJob setup =
        RunnerJob.newBuilder()
            .setReduces(1)
            .setBatchBytes(batchBytes)
            .addScratchFolders("" + scratch)
            .build();
    AttemptId id = AttemptId.newBuilder().setPhase(Phase.MAP).build();
    MetaClient meta = new MetaClient(rpc, List.of(worker.address()));
    RoostClient client =
        RoostClient.onWorker(
            meta, WorkerInfo.getDefaultInstance(), new WorkerFolder(scratch), Throttle.NONE);
    return new Attempt(
            new Machine(client, meta, worker.address(), null),
            new RunningJob(setup, _ -> _ -> pipeline, SharedHeap.ofThisJvm()),
            Launch.newBuilder().setAttempt(id).build())
        .run(work);
  }
}
