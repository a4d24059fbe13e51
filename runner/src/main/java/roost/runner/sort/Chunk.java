package roost.runner.sort;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * Describes a part of a sorted run, on disk or in the shuffle. Joined together, a partition's
 * chunks are its records, each as two varint lengths, a key and a value. The key's length is
 * doubled. If it is then odd, two bytes come before the key: how much of the last record's key and
 * value this one starts with. Those bytes are left out, also of the lengths.
 *
 * @param checksum the CRC32C of the chunk's bytes
 */
public record Chunk(int partition, int length, int checksum) {
  static final int MOST_BYTES = 256 << 10;

  /** Takes a run's chunks in order. */
  @FunctionalInterface
  public interface Sink {
    /** The bytes are the first {@link Chunk#length} of the array, and valid during the call. */
    void write(Chunk chunk, byte[] bytes) throws IOException;
  }

  /** Gives a run's chunks in order. */
  public interface Source {
    /** Returns null after the last chunk. */
    @Nullable Chunk next() throws IOException;

    /** Reads the bytes of the chunk that was last returned. */
    void read(byte[] into, int offset, int length) throws IOException;
  }
}
