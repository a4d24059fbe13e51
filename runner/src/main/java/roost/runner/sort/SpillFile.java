package roost.runner.sort;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;
import roost.wire.RoostException;
import roost.wire.proto.ErrorCode;

/** A sorted run on disk: written once, then read once. */
final class SpillFile implements Closeable {
  // A disk moves about 1.5 MB in the time of a seek. Shorter reads would save a pass over the disk
  // no more than they cost, and longer ones gain little.
  private static final int SHORTEST_READ = 2 << 20;
  private static final int LONGEST_ACCESS = 4 << 20;

  /** Passes a run's records on. */
  interface Run {
    void writeTo(RunWriter writer) throws IOException;
  }

  private final SpillSpace space;
  private final int id;
  private long chunksLeft;
  private int largestRecord;
  private @Nullable DataInputStream input;

  SpillFile(SpillSpace space, int id, Run run) throws IOException {
    this.space = space;
    this.id = id;
    try (var out =
        new DataOutputStream(new BufferedOutputStream(space.create(id), LONGEST_ACCESS))) {
      RunWriter writer =
          RunWriter.withOrigins(
              (chunk, bytes) -> {
                out.writeInt(chunk.partition());
                out.writeInt(chunk.length());
                // Ties the partition to the bytes, so that damage to either shows.
                out.writeInt(chunk.checksum() ^ chunk.partition());
                out.write(bytes, 0, chunk.length());
                chunksLeft++;
              });
      run.writeTo(writer);
      writer.flush();
      largestRecord = writer.largestRecord();
    }
  }

  /** The least memory that reading it takes. */
  long weight() {
    return SHORTEST_READ + 2L * (Chunk.MOST_BYTES + largestRecord);
  }

  /** {@code spareBytes} is the memory that it may take beyond its weight. */
  RecordCursor open(long spareBytes) throws IOException {
    int readBytes = Math.clamp(SHORTEST_READ + spareBytes, SHORTEST_READ, LONGEST_ACCESS);
    DataInputStream in = new DataInputStream(new BufferedInputStream(space.open(id), readBytes));
    input = in;
    Chunk.Source chunks =
        new Chunk.Source() {
          @Override
          public @Nullable Chunk next() throws IOException {
            if (chunksLeft == 0) {
              return null;
            }
            chunksLeft--;
            ByteBuffer header = ByteBuffer.allocate(3 * Integer.BYTES);
            read(header.array(), 0, header.capacity());
            int partition = header.getInt();
            return new Chunk(partition, header.getInt(), header.getInt() ^ partition);
          }

          @Override
          public void read(byte[] into, int offset, int length) throws IOException {
            if (in.readNBytes(into, offset, length) < length) {
              throw new RoostException(ErrorCode.CORRUPT, "A spill file is damaged: it ends early");
            }
          }
        };
    return RunReader.withOrigins(chunks, "A spill file");
  }

  @Override
  public void close() throws IOException {
    if (input != null) {
      input.close();
      input = null;
    }
    space.delete(id);
  }
}
