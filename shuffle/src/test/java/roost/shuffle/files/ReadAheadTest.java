package roost.shuffle.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ReadAheadTest {
  @Test
  void givesEachByteOnceInRequestsOfThreeQuartersOfItsBuffer() throws IOException {
    Random random = new Random(1);
    byte[] file = new byte[20_000];
    random.nextBytes(file);
    for (int round = 0; round < 200; round++) {
      int from = random.nextInt(file.length);
      int to = round == 0 ? from : random.nextInt(from, file.length + 1);
      int buffer = random.nextInt(100, 5000);
      List<Integer> requests = new CopyOnWriteArrayList<>();
      ReadAhead.Source source =
          (position, into, offset, length) -> {
            requests.add(length);
            System.arraycopy(file, (int) position, into, offset, length);
          };
      InputStream in = new ReadAhead(source, from, to, buffer, random.nextDouble());

      ByteArrayOutputStream read = new ByteArrayOutputStream();
      while (read.size() < to - from) {
        read.write(in.readNBytes(1 + random.nextInt(2 * buffer)));
      }

      assertThat(in.read()).isEqualTo(-1);
      assertThat(read.toByteArray()).isEqualTo(Arrays.copyOfRange(file, from, to));
      assertThat(requests.stream().mapToInt(length -> length).sum()).isEqualTo(to - from);
      assertThat(requests.stream().filter(length -> length < buffer * 3 / 4)).hasSizeLessThan(3);
    }
  }

  @Test
  void asksForMoreWhileAQuarterIsUnread() throws Exception {
    BlockingQueue<Long> asked = new LinkedBlockingQueue<>();
    InputStream in = new ReadAhead((position, _, _, _) -> asked.add(position), 0, 1000, 100, 1);

    in.readNBytes(75);

    assertThat(asked.take()).isZero();
    assertThat(asked.poll(1, TimeUnit.MINUTES)).isEqualTo(100);
  }

  @Test
  void aFailedRequestFailsEveryReadThatNeedsIt() throws IOException {
    IOException failure = new IOException("bad sector");
    ReadAhead.Source source =
        (position, _, _, _) -> {
          if (position > 0) {
            throw failure;
          }
        };
    InputStream in = new ReadAhead(source, 0, 1000, 100, 1);

    assertThat(in.readNBytes(100)).hasSize(100);
    assertThatThrownBy(in::read).isSameAs(failure);
    assertThatThrownBy(in::read).isSameAs(failure);
  }
}
