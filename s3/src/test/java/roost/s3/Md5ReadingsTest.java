package roost.s3;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import roost.wire.Asker;

class Md5ReadingsTest {
  private static final ByteString MD5 = ByteString.copyFromUtf8("an MD5");

  private final Md5Readings readings = new Md5Readings();
  private final CompletableFuture<ByteString> disk = new CompletableFuture<>();
  private final AtomicInteger reads = new AtomicInteger();

  @Test
  void aCrowdForOneFileMakesOneReadingAndHoldsUpNoOther() throws Exception {
    List<FutureTask<ByteString>> crowd = new ArrayList<>();
    for (int i = 0; i < 3 * Md5Readings.AT_ONCE; i++) {
      crowd.add(ask("reference", Asker.CALLER));
    }
    assertThat(reads).hasValue(1);
    assertThat(readings.of("other", Asker.CALLER, () -> MD5)).isEqualTo(MD5);

    disk.complete(MD5);
    for (FutureTask<ByteString> answer : crowd) {
      assertThat(answer.get()).isEqualTo(MD5);
    }
    assertThat(reads).hasValue(1);
  }

  @Test
  void nothingIsReadForClientsThatHaveGoneButAllForOneThatWaits() throws Exception {
    AtomicBoolean gone = new AtomicBoolean();
    Asker leaving =
        () -> {
          if (gone.get()) {
            throw new IOException("gone");
          }
        };
    int last = 3 * Md5Readings.AT_ONCE;
    for (int file = 0; file <= last; file++) {
      var _ = ask("file" + file, leaving);
    }
    FutureTask<ByteString> staying = ask("file" + last, Asker.CALLER);

    gone.set(true);
    disk.complete(MD5);

    assertThat(staying.get()).isEqualTo(MD5);
    assertThat(reads).hasValue(Md5Readings.AT_ONCE + 1);
  }

  /** Returns once it waits. */
  private FutureTask<ByteString> ask(String etag, Asker client) throws InterruptedException {
    FutureTask<ByteString> answer = new FutureTask<>(() -> readings.of(etag, client, this::read));
    Thread thread = Thread.ofPlatform().daemon().start(answer);
    while (thread.getState() != Thread.State.WAITING) {
      Thread.sleep(1);
    }
    return answer;
  }

  private ByteString read() {
    reads.incrementAndGet();
    return disk.join();
  }
}
