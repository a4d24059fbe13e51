package roost.runner.attempt;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import roost.client.RoostClient;
import roost.client.Upload;
import roost.wire.proto.NamedFile;
import roost.wire.proto.TaskResult;

/** The files that an attempt adds to its job's output. Nobody sees them until the job commits. */
public final class OutputFiles implements Closeable {
  private static final String PART = "part-";
  private static final int MOST_FILES = 25_000;

  /**
   * A file that is stored as it is written takes megabytes, and a block. Later ones are spooled.
   */
  private static final int STREAMED_FILES = 4;

  private static final int STREAMED_BUFFER_BYTES = 32 << 10;
  private static final int SPOOLED_BUFFER_BYTES = 512;

  /** A spool's buffers grow by doubling, so they take up to twice this. */
  private static final int SPOOL_BYTES =
      (int) Math.min(32 << 20, AttemptContext.taskHeapBytes() / 16);

  private static final int MOST_NAME_BYTES = 255;

  private final RoostClient client;
  private final ClusterFaults faults;
  private final Progress progress;
  private final Map<String, PartStream> files = new LinkedHashMap<>();
  private final Map<String, Spool.Held> spooled = new LinkedHashMap<>();
  private final Spool spool;
  private int added;

  private final AtomicLong written = new AtomicLong();
  private volatile @Nullable Upload upload;
  private @Nullable Recording recording;

  OutputFiles(RoostClient client, ClusterFaults faults, Progress progress, Path folder) {
    this.client = client;
    this.faults = faults;
    this.progress = progress;
    spool = new Spool(folder.resolve("spool"), SPOOL_BYTES);
  }

  /** All of a job's parts have as many digits, so that name order is task order. */
  static String partName(int task, int tasks) {
    String number = Integer.toString(task);
    int digits = Math.max(5, Integer.toString(tasks - 1).length());
    return PART + "0".repeat(digits - number.length()) + number;
  }

  /** Refuses a path that would leave the job's output, or could clash with a task's part. */
  static String checkPath(String path) {
    for (String name : path.split("/", -1)) {
      if (name.isEmpty()
          || name.equals(".")
          || name.equals("..")
          || name.indexOf('\0') >= 0
          || name.getBytes(UTF_8).length > MOST_NAME_BYTES
          || name.matches(PART + "[0-9]{5,}")) {
        throw new IllegalArgumentException(
            ("Cannot write \"%s\" in the job's output. Use a relative path with names of 1 to %d"
                    + " bytes, other than \".\", \"..\" and those of parts.")
                .formatted(LogTail.shorten(path, 300), MOST_NAME_BYTES));
      }
    }
    return path;
  }

  /** Starts a file of the job's own naming. */
  public synchronized OutputStream create(String path) throws IOException {
    if (files.containsKey(checkPath(path))) {
      throw new IllegalArgumentException("The job's output already has a file " + path);
    }
    return open(path);
  }

  /** Starts a part, or returns it if it is open. */
  public synchronized OutputStream open(String path) throws IOException {
    PartStream file = files.get(path);
    if (file == null) {
      requireRoom();
      if (recording != null) {
        int buffer = files.size() < STREAMED_FILES ? STREAMED_BUFFER_BYTES : SPOOLED_BUFFER_BYTES;
        file = new PartStream(recording.create(path), progress, buffer);
      } else if (files.size() < STREAMED_FILES) {
        file =
            new PartStream(faults.watch(store(path), this::count), progress, STREAMED_BUFFER_BYTES);
      } else {
        Spool.Held held = spool.create();
        spooled.put(path, held);
        file = new PartStream(faults.watch(held, this::count), progress, SPOOLED_BUFFER_BYTES);
      }
      files.put(path, file);
    }
    return file;
  }

  /** For a fragment: all its files go into this one. */
  public synchronized void recordIn(String path) throws IOException {
    recording =
        new Recording(
            new PartStream(
                faults.watch(store(path), this::count), progress, STREAMED_BUFFER_BYTES));
  }

  /** Ends a fragment's files, and returns whether they took these counters and this note too. */
  synchronized boolean endRecording(TaskResult.Builder countersAndNote) throws IOException {
    if (recording == null) {
      return false;
    }
    for (PartStream file : files.values()) {
      file.finish();
    }
    recording.end(countersAndNote.build());
    return true;
  }

  /** Stores a whole file at once. The caller answers for its path, and that it is new. */
  public synchronized void add(String path, InputStream content) throws IOException {
    requireRoom();
    added++;
    OutputStream stored = faults.watch(store(path), this::count);
    content.transferTo(stored);
    stored.close();
  }

  private void requireRoom() {
    if (files.size() + added == MOST_FILES) {
      throw new IllegalStateException("A task may write " + MOST_FILES + " files at most");
    }
  }

  private OutputStream store(String path) throws IOException {
    if (upload == null) {
      upload = client.upload();
    }
    Upload target = upload;
    return faults.call(() -> target.create(path));
  }

  private void count(int bytes) throws IOException {
    written.addAndGet(bytes);
    progress.step();
  }

  /** With the attempt's other local files, since they too may be what has filled a disk. */
  long bytesWritten() {
    return written.get();
  }

  /** It takes no lock, since a writer may hold that while it waits. */
  Duration roomWait() {
    Upload current = upload;
    return current == null ? Duration.ZERO : current.roomWait();
  }

  synchronized boolean isEmpty() {
    return files.isEmpty() && added == 0;
  }

  /** Closes the files, and returns them once they are synced. */
  synchronized List<NamedFile> finish() throws IOException {
    for (PartStream file : files.values()) {
      file.finish();
    }
    for (Map.Entry<String, Spool.Held> file : spooled.entrySet()) {
      OutputStream stored = faults.watch(store(file.getKey()), _ -> progress.step());
      faults.run(() -> file.getValue().copyTo(stored));
      stored.close();
    }
    return upload == null ? List.of() : faults.call(upload::finish);
  }

  synchronized long crossRackBytes() {
    return upload == null ? 0 : upload.crossRackBytes();
  }

  @Override
  public synchronized void close() throws IOException {
    if (upload != null) {
      upload.close();
    }
    spool.close();
  }
}
