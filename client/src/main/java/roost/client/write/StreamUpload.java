package roost.client.write;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import roost.client.RoostOutputStream;
import roost.client.Upload;
import roost.wire.RoostException;
import roost.wire.proto.Command;
import roost.wire.proto.NamedFile;
import roost.wire.proto.Reply;

/** Gives each open stream a lane, which the next stream goes on in. One failure fails them all. */
public final class StreamUpload implements Upload {
  private final Batch batch;
  private final List<Stream> streams = new ArrayList<>();
  private final Deque<StreamLane> idle = new ArrayDeque<>();
  private volatile @Nullable IOException failure;

  public StreamUpload(BlockWriter writer) {
    batch = writer.batch();
  }

  @Override
  public synchronized RoostOutputStream create(String path) throws IOException {
    checkSound();
    Stream stream =
        new Stream(path, idle.isEmpty() ? new StreamLane(batch.lane(null)) : idle.removeLast());
    streams.add(stream);
    return stream;
  }

  @Override
  public List<NamedFile> finish() throws IOException {
    return batch.handOver(sync());
  }

  private synchronized List<NamedFile> sync() throws IOException {
    checkSound();
    for (Stream stream : streams) {
      if (!stream.ended) {
        throw new IllegalStateException(stream.path + " must be closed or aborted first");
      }
    }
    try {
      for (StreamLane lane : idle) {
        lane.sync();
      }
    } catch (IOException e) {
      failure = e;
      throw e;
    }
    List<NamedFile> files = new ArrayList<>();
    for (Stream stream : streams) {
      if (stream.draft != null) {
        files.add(stream.draft.named(stream.path));
      }
    }
    return files;
  }

  @Override
  public Reply commit(Function<List<NamedFile>, Command.Builder> command) throws IOException {
    return batch.commit(sync(), command);
  }

  @Override
  public long crossRackBytes() {
    return batch.crossRackBytes();
  }

  @Override
  public Duration roomWait() {
    return batch.roomWait();
  }

  @Override
  public void close() {
    List<Stream> all;
    synchronized (this) {
      if (failure == null) {
        failure = new IOException("The upload is closed");
      }
      all = List.copyOf(streams);
    }
    all.forEach(Stream::abort);
    synchronized (this) {
      idle.forEach(StreamLane::close);
      idle.clear();
    }
    batch.close();
  }

  private void checkSound() throws IOException {
    IOException known = failure;
    if (known != null) {
      // Not the same object, which try-with-resources can't add to itself as suppressed.
      throw known instanceof RoostException e
          ? new RoostException(e.failure())
          : new IOException(known.getMessage(), known);
    }
  }

  private synchronized void takeBack(Stream stream, @Nullable Draft draft) {
    stream.draft = draft;
    stream.ended = true;
    idle.addLast(stream.lane);
  }

  private interface Step {
    void run() throws IOException;
  }

  private final class Stream extends RoostOutputStream {
    final String path;
    final StreamLane lane;
    volatile boolean ended;
    @Nullable Draft draft;

    Stream(String path, StreamLane lane) {
      this.path = path;
      this.lane = lane;
    }

    @Override
    public synchronized void write(byte[] bytes, int offset, int length) throws IOException {
      ByteBuffer source = ByteBuffer.wrap(bytes, offset, length);
      checkSound();
      if (ended) {
        throw new IOException(path + " is closed");
      }
      failAllUnless(() -> lane.write(source));
    }

    private void failAllUnless(Step step) throws IOException {
      try {
        step.run();
      } catch (IOException e) {
        failure = e;
        throw e;
      } catch (RuntimeException | OutOfMemoryError e) {
        failure = new IOException("A write to " + path + " failed", e);
        throw e;
      }
    }

    @Override
    public synchronized void close() throws IOException {
      if (!ended) {
        checkSound();
        failAllUnless(() -> takeBack(this, lane.endFile()));
      }
    }

    @Override
    public synchronized void abort() {
      if (!ended) {
        lane.dropFile();
        takeBack(this, null);
      }
    }
  }
}
