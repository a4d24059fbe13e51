package roost.shuffle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import roost.wire.RoostException;
import roost.wire.access.Security;
import roost.wire.access.Tls;
import roost.wire.methods.ShuffleMethods;
import roost.wire.proto.ReadPartition;
import roost.wire.proto.SectionPiece;
import roost.wire.rpc.Exchange;
import roost.wire.rpc.Rpc;
import roost.wire.rpc.RpcServer;

@Timeout(60)
class ReadersTest {
  private static final Security SECURITY = new Security(TestCluster.SECRET, Tls.OFF, List.of());
  private static final Duration LONG = Duration.ofHours(1);

  /** The watcher asks for how long since this moment the reducer's worker has answered no ping. */
  private record Question(long sinceNanos, CompletableFuture<Duration> silence) {}

  private final BlockingQueue<Question> questions = new LinkedBlockingQueue<>();

  @Test
  void recordsThatAReducerTakesCountAsLifeButPulsesDoNot() throws Exception {
    CompletableFuture<Exchange> served = new CompletableFuture<>();
    try (Readers readers = new Readers((_, sinceNanos) -> ask(sinceNanos));
        RpcServer home = new RpcServer("127.0.0.1:0", SECURITY);
        Rpc rpc = new Rpc(SECURITY)) {
      home.stream(
          ShuffleMethods.READ_SECTION,
          (_, stream) -> {
            stream.timeout(LONG);
            try (var _ = readers.watch(stream, "reducer")) {
              served.complete(stream);
              stream.receive(SectionPiece.parser());
            }
          });
      home.start();
      try (Exchange reducer =
          rpc.open(
              home.address(),
              ShuffleMethods.READ_SECTION,
              ReadPartition.getDefaultInstance(),
              LONG)) {
        assertThat(countsAsLife(served.get(), reducer, 0)).isFalse();
        assertThat(countsAsLife(served.get(), reducer, 8 << 10)).isTrue();

        questions.take().silence.complete(LONG);
        assertThatThrownBy(() -> reducer.receive(SectionPiece.parser()))
            .isInstanceOf(RoostException.class);
      }
    }
  }

  /** Whether the watcher starts its clock again after sixteen messages of this size. */
  private boolean countsAsLife(Exchange home, Exchange reducer, int bytes) throws Exception {
    Question before = questions.take();
    long start = System.nanoTime();
    for (int i = 0; i < 16; i++) {
      home.send(SectionPiece.getDefaultInstance(), ByteBuffer.allocate(bytes));
      reducer.receive(SectionPiece.parser());
      reducer.readPayload();
    }
    before.silence.complete(Duration.ZERO);
    Question after = questions.take();
    after.silence.complete(Duration.ZERO);
    return after.sinceNanos - start >= 0;
  }

  private Duration ask(long sinceNanos) {
    Question question = new Question(sinceNanos, new CompletableFuture<>());
    questions.add(question);
    return question.silence.join();
  }
}
