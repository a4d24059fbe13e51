package roost.runner.sort;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import roost.api.Bytes;

class RunWriterTest implements Chunk.Sink, Chunk.Source {
  private static final int RECORDS = 60_000;

  private final Queue<Chunk> chunks = new ArrayDeque<>();
  private final ByteBuffer stored = ByteBuffer.allocate(4 << 20);

  @Test
  void whatRecordsStartWithIsStoredOnceForEachPartition() throws IOException {
    RunWriter writer = new RunWriter(this);
    for (int i = 0; i < 2 * RECORDS; i++) {
      writer.accept(i / RECORDS, Bytes.of(key(i)), Bytes.of(value(i)));
    }
    writer.flush();
    assertThat(stored.flip().limit()).isLessThan(2 * RECORDS * 7);

    while (chunks.element().partition() == 0) {
      stored.position(stored.position() + chunks.remove().length());
    }
    RunReader reader = new RunReader(this, "The second partition");
    Bytes last = new Bytes();
    for (int i = RECORDS; i < 2 * RECORDS; i++) {
      assertThat(reader.next()).isTrue();
      assertThat(reader.key()).hasToString(key(i));
      assertThat(reader.value()).hasToString(value(i));
      assertThat(last).hasToString(i == RECORDS ? "" : value(i - 1));
      last.set(reader.value().array(), reader.value().offset(), reader.value().length());
      // A job may change the bytes that it is given.
      Bytes key = reader.key();
      Arrays.fill(key.array(), key.offset(), key.offset() + key.length(), (byte) 0);
    }
    assertThat(reader.next()).isFalse();
  }

  private static String key(int i) {
    return "chr20:" + (1_000_000 + i);
  }

  private static String value(int i) {
    return "/cohort/batch7.vcf " + i;
  }

  @Override
  public void write(Chunk chunk, byte[] bytes) {
    chunks.add(chunk);
    stored.put(bytes, 0, chunk.length());
  }

  @Override
  public @Nullable Chunk next() {
    return chunks.poll();
  }

  @Override
  public void read(byte[] into, int offset, int length) {
    stored.get(into, offset, length);
  }
}
