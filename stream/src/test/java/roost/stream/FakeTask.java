package roost.stream;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import roost.api.Bytes;
import roost.api.Emitter;
import roost.api.FileId;
import roost.api.Split;
import roost.api.TaskContext;

/** A map task over files in memory. Text is Latin-1, so that a string can hold any bytes. */
final class FakeTask implements TaskContext, Emitter<Bytes, Bytes> {
  final Map<String, String> files = new LinkedHashMap<>();
  final Map<String, Path> references = new LinkedHashMap<>();
  final Map<String, Long> counters = new ConcurrentHashMap<>();
  final List<String> pairs = new ArrayList<>();
  final List<String> log = Collections.synchronizedList(new ArrayList<>());
  final CountDownLatch statusSet = new CountDownLatch(1);
  final AtomicLong progress = new AtomicLong();
  long splitStart;
  Duration stall = Duration.ZERO;
  volatile String status = "";
  private final ByteArrayOutputStream part =
      new ByteArrayOutputStream() {
        @Override
        public synchronized void write(byte[] bytes, int offset, int length) {
          LockSupport.parkNanos(size() == 0 ? stall.toNanos() : 0);
          super.write(bytes, offset, length);
        }
      };
  private final Path folder;

  FakeTask(Path scratch) throws IOException {
    folder = Files.createTempDirectory(scratch, "work");
  }

  /** Runs the mapper, and returns the task's part. */
  String map(StreamSpec spec) throws IOException {
    try (CommandMapper mapper = new CommandMapper(StreamSpec.fromArgs(spec.toArgs()), this)) {
      for (var file : files.entrySet()) {
        mapper.map(new TextSplit(file.getKey(), file.getValue(), splitStart), this);
      }
      mapper.finish(this);
    }
    return part.toString(ISO_8859_1);
  }

  private record TextSplit(String path, String text, long start) implements Split {
    @Override
    public long fileIndex() {
      return 0;
    }

    @Override
    public long fileSize() {
      return text.length();
    }

    @Override
    public long end() {
      return fileSize();
    }

    @Override
    public int read(long position, byte[] into, int offset, int length) {
      int from = (int) Math.min(position, text.length());
      byte[] bytes =
          text.substring(from, Math.min(from + length, text.length())).getBytes(ISO_8859_1);
      System.arraycopy(bytes, 0, into, offset, bytes.length);
      return bytes.length;
    }
  }

  @Override
  public void emit(Bytes key, Bytes value) {
    pairs.add(new String(key.copy(), ISO_8859_1) + "|" + new String(value.copy(), ISO_8859_1));
  }

  @Override
  public int partitionOf(Bytes key) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void emitTo(int partition, Bytes key, Bytes value) {
    throw new UnsupportedOperationException();
  }

  @Override
  public int task() {
    return 2;
  }

  @Override
  public int tasks() {
    return 5;
  }

  @Override
  public List<String> inputs() {
    return List.copyOf(files.keySet());
  }

  @Override
  public List<String> referenceNames() {
    return List.copyOf(references.keySet());
  }

  @Override
  public Path reference(String name) {
    return references.get(name);
  }

  @Override
  public <T> T shared(Class<T> type, Builder<T> builder) {
    throw new UnsupportedOperationException();
  }

  @Override
  public InputStream open(String path) {
    throw new UnsupportedOperationException();
  }

  @Override
  public OutputStream output() {
    return part;
  }

  @Override
  public OutputStream output(String folder) {
    throw new UnsupportedOperationException();
  }

  @Override
  public Path workFolder() {
    return folder;
  }

  @Override
  public void count(String counter, long amount) {
    counters.merge(counter, amount, Long::sum);
  }

  @Override
  public void status(String text) {
    status = text;
    statusSet.countDown();
  }

  @Override
  public void progress() {
    progress.incrementAndGet();
  }

  @Override
  public void log(String line) {
    log.add(line);
  }

  @Override
  public void note(byte[] note) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void post(Bytes notice) {
    throw new UnsupportedOperationException();
  }

  @Override
  public Split inputFile(FileId file) {
    throw new UnsupportedOperationException();
  }

  @Override
  public long label() {
    throw new UnsupportedOperationException();
  }

  @Override
  public FileId source() {
    throw new UnsupportedOperationException();
  }

  @Override
  public InputStream gathered() {
    throw new UnsupportedOperationException();
  }

  @Override
  public long memory() {
    throw new UnsupportedOperationException();
  }
}
