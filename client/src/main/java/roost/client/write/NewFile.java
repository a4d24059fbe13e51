package roost.client.write;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;
import roost.client.RoostOutputStream;
import roost.client.cluster.Namespace;

/** A file that its close commits. It stays in memory while it is small, and then gets a lane. */
public final class NewFile extends RoostOutputStream {
  private enum State {
    OPEN,
    FAILED,
    ENDED
  }

  private record Streaming(Batch batch, Lane lane) implements AutoCloseable {
    @Override
    public void close() {
      lane.close();
      batch.close();
    }
  }

  private final Namespace namespace;
  private final BlockWriter writer;
  private final String path;
  private final ByteArrayOutputStream start = new ByteArrayOutputStream();
  private @Nullable Streaming streaming;
  private State state = State.OPEN;

  public NewFile(Namespace namespace, BlockWriter writer, String path) {
    this.namespace = namespace;
    this.writer = writer;
    this.path = path;
  }

  @Override
  public synchronized void write(byte[] bytes, int offset, int length) throws IOException {
    if (state != State.OPEN) {
      throw new IOException(path + " is closed, or a write to it has failed");
    }
    // Stays so if anything is thrown.
    state = State.FAILED;
    if (streaming == null && length <= SmallFiles.LARGEST_BYTES - start.size()) {
      start.write(bytes, offset, length);
    } else {
      lane().write(ByteBuffer.wrap(bytes, offset, length));
    }
    state = State.OPEN;
  }

  /** Returns once the bytes are synced on three machines and the name is committed. */
  @Override
  public synchronized void close() throws IOException {
    try {
      if (state == State.FAILED) {
        throw new IOException(path + " was not saved, because a write to it failed");
      } else if (state == State.OPEN && streaming == null) {
        writer.smallFiles.save(path, start.toByteArray());
      } else if (state == State.OPEN && streaming != null) {
        streaming.batch().save(streaming.lane(), path);
      }
    } finally {
      abort();
    }
  }

  @Override
  public synchronized void abort() {
    state = State.ENDED;
    if (streaming != null) {
      streaming.close();
    }
  }

  private Lane lane() throws IOException {
    if (streaming == null) {
      namespace.checkFree(path);
      Batch batch = writer.batch();
      streaming = new Streaming(batch, batch.lane(null));
      streaming.lane().write(ByteBuffer.wrap(start.toByteArray()));
    }
    return streaming.lane();
  }
}
