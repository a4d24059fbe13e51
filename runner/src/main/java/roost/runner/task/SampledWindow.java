package roost.runner.task;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.List;
import roost.api.Bytes;
import roost.api.Mapper;
import roost.api.Pipeline;
import roost.runner.attempt.Attempt;
import roost.runner.attempt.StoredSplit;
import roost.wire.proto.InputSplit;

/** Takes the keys that a new mapper emits for one window, and stops it when they are enough. */
final class SampledWindow<R, K, V> implements UnpartitionedEmitter<K, V> {
  // A format may read far past a window: all of a gzip file, or a long header.
  private static final long ENOUGH_BYTES = 1 << 20;
  private static final long MOST_BYTES = 16 << 20;
  private static final long MOST_BYTES_READING_ON = 128 << 20;

  /** A window's keys, and the bytes of output for each stored byte that gave them. */
  record Keys(List<ByteString> keys, float outputPerByte) {
    static final Keys NONE = new Keys(List.of(), 0);
  }

  private final Attempt attempt;
  private final Pipeline<R, K, V> pipeline;
  private final InputSplit window;
  private final long enough;
  private final long mostBytes;
  private final KeySample sample = new KeySample(0);
  private long bytesRead;
  private long readTo;

  private boolean cutShort;

  /** Reading ends at position {@code enough}, if there has been a key by then. */
  SampledWindow(
      Attempt attempt,
      Pipeline<R, K, V> pipeline,
      InputSplit window,
      long enough,
      boolean readsOn) {
    this.window = window;
    this.attempt = attempt;
    this.pipeline = pipeline;
    this.enough = enough;
    mostBytes = readsOn ? MOST_BYTES_READING_ON : MOST_BYTES;
  }

  Keys keys(SampledFile file) throws IOException {
    attempt.reading(window);
    Mapper<R, K, V> mapper = attempt.create(pipeline.mapper());
    try {
      StoredSplit split =
          new StoredSplit(
              window,
              (position, into, offset, length) -> read(file, position, into, offset, length),
              attempt.faults(),
              this::beforeRead,
              window::getFileIndex);
      pipeline.input().read(split, record -> mapper.map(record, this));
    } catch (IOException | RuntimeException e) {
      if (!cutShort) {
        throw e;
      }
    }
    if (!cutShort || sample.isEmpty()) {
      mapper.finish(this);
    }
    attempt.closeJobObjects();
    file.endWindow();
    long mapped = (cutShort ? readTo : window.getEnd()) - window.getStart();
    return new Keys(
        sample.keys(KeySample.KEYS), (float) sample.weight() / (float) Math.max(1, mapped));
  }

  long bytesRead() {
    return bytesRead;
  }

  boolean wasCostly() {
    return bytesRead > ENOUGH_BYTES;
  }

  private void beforeRead(long position, int bytes) throws IOException {
    attempt.progress().step();
    if (sample.isEmpty()
        ? bytesRead > mostBytes
        : bytesRead > ENOUGH_BYTES || position >= enough - 1) {
      cutShort = true;
      throw new IOException("The sample is complete at byte " + position);
    }
  }

  private int read(SampledFile file, long position, byte[] into, int offset, int length)
      throws IOException {
    int read = file.read(position, into, offset, length);
    bytesRead += read;
    readTo = Math.max(readTo, position + read);
    return read;
  }

  @Override
  public void emit(K key, V value) throws IOException {
    attempt.progress().step();
    sample.add(pipeline.keys().encode(key), pipeline.values().encode(value));
  }

  @Override
  public void emitTo(int partition, K key, V value) {}

  @Override
  public void label(long label) {}

  @Override
  public void post(Bytes notice) {}
}
