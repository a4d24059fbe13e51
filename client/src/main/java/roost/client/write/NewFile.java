package roost.client.write;

import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;
import roost.client.RoostOutputStream;
import roost.client.cluster.Namespace;
import roost.wire.Asker;
import roost.wire.proto.NamedFile;

/** A file that its close commits. It stays in memory while it is small, and then gets a lane. */
public final class NewFile extends RoostOutputStream {
  private enum State {
    OPEN,
    FAILED,
    CLOSE_FAILED,
    ENDED
  }

  private record Streaming(Batch batch, StreamLane lane) implements AutoCloseable {
    @Override
    public void close() {
      lane.close();
      batch.close();
    }
  }

  private final Namespace namespace;
  private final BlockWriter writer;
  private final String path;
  private final NamedFile name;
  private final Description description;
  private final Asker asker;
  private final SmallStart start = new SmallStart();
  private @Nullable Streaming streaming;
  private State state = State.OPEN;

  public NewFile(
      Namespace namespace,
      BlockWriter writer,
      NamedFile name,
      Description description,
      Asker asker) {
    this.asker = asker;
    this.namespace = namespace;
    this.writer = writer;
    this.path = name.getPath();
    this.name = name;
    this.description = description;
  }

  @Override
  public synchronized void write(byte[] bytes, int offset, int length) throws IOException {
    if (state != State.OPEN) {
      throw new IOException(path + " is closed, or a write to it has failed");
    }
    // Stays so if anything is thrown.
    state = State.FAILED;
    description.update(bytes, offset, length);
    if (streaming != null || !start.add(bytes, offset, length)) {
      lane().write(ByteBuffer.wrap(bytes, offset, length));
    }
    state = State.OPEN;
  }

  /** Returns once the bytes are synced on three machines and the name is committed. */
  @Override
  public synchronized void close() throws IOException {
    switch (state) {
      case OPEN -> save();
      case FAILED -> {
        release();
        throw new IOException(path + " was not saved, because a write to it failed");
      }
      case CLOSE_FAILED ->
          throw new IOException(
              "An earlier close of %s failed, and a close can't be repeated. Create the file again."
                  .formatted(path));
      case ENDED -> {}
    }
  }

  private void save() throws IOException {
    // Stays so if anything is thrown.
    state = State.CLOSE_FAILED;
    try {
      NamedFile described = name.toBuilder().setData(description.finish()).build();
      if (streaming == null) {
        writer.smallFiles.save(described, start.bytes(), asker);
      } else {
        Draft draft = streaming.lane().endFile();
        streaming.lane().sync();
        streaming
            .batch()
            .save(draft, path, file -> file.toBuilder().mergeFrom(described).build(), asker);
      }
      state = State.ENDED;
    } finally {
      release();
    }
  }

  @Override
  public synchronized void abort() {
    state = State.ENDED;
    release();
  }

  private void release() {
    start.release();
    if (streaming != null) {
      streaming.close();
      streaming = null;
    }
  }

  private StreamLane lane() throws IOException {
    if (streaming == null) {
      if (!name.hasPart()) {
        namespace.checkFree(path, name.getReplaces());
      }
      Batch batch = writer.batch();
      streaming = new Streaming(batch, new StreamLane(batch.lane(null)));
      streaming.lane().write(ByteBuffer.wrap(start.bytes()));
      start.release();
    }
    return streaming.lane();
  }
}
