package roost.scan.fit;

import static java.lang.foreign.ValueLayout.JAVA_FLOAT_UNALIGNED;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static roost.scan.fit.Places.STRIP;

import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * One phenotype's columns from level 0, in strips of places with a row for each column. Strips lie
 * on the heap while there is room, and then in a file, which goes as soon as this is closed.
 */
final class Columns implements Closeable {
  private final int count;
  private final long mostOnHeap;
  private final List<float[]> onHeap = new ArrayList<>();
  private final List<Long> checksums = new ArrayList<>();
  private final FileChannel file;
  private final ByteBuffer bytes;
  private final MemorySegment asFloats;
  private final float[] fetched;

  Columns(int count, Path folder, long heapBytes) throws IOException {
    this.count = count;
    fetched = new float[count * STRIP];
    bytes = ByteBuffer.allocateDirect(Float.BYTES * fetched.length);
    asFloats = MemorySegment.ofBuffer(bytes);
    mostOnHeap = heapBytes / bytes.capacity();
    file = FileChannel.open(Files.createTempFile(folder, "fit", ""), READ, WRITE, DELETE_ON_CLOSE);
  }

  int count() {
    return count;
  }

  int strips() {
    return onHeap.size() + checksums.size();
  }

  /** Copies the next strip. */
  void add(float[] strip) throws IOException {
    if (onHeap.size() < mostOnHeap) {
      onHeap.add(strip.clone());
      return;
    }
    MemorySegment.copy(strip, 0, asFloats, JAVA_FLOAT_UNALIGNED, 0, strip.length);
    checksums.add(checksum());
    for (bytes.clear(); bytes.hasRemaining(); ) {
      file.write(bytes);
    }
  }

  /** Not to be changed, and valid until the next call. */
  float[] strip(int index) throws IOException {
    if (index < onHeap.size()) {
      return onHeap.get(index);
    }
    int inFile = index - onHeap.size();
    bytes.clear();
    for (int read = 0; read >= 0 && bytes.hasRemaining(); ) {
      read = file.read(bytes, (long) inFile * bytes.capacity() + bytes.position());
    }
    if (checksum() != checksums.get(inFile)) {
      throw new IOException("A temporary file of the fit was damaged on this worker's disk");
    }
    MemorySegment.copy(asFloats, JAVA_FLOAT_UNALIGNED, 0, fetched, 0, fetched.length);
    return fetched;
  }

  private long checksum() {
    CRC32C crc = new CRC32C();
    crc.update(bytes.clear());
    return crc.getValue();
  }

  @Override
  public void close() throws IOException {
    onHeap.clear();
    file.close();
  }
}
