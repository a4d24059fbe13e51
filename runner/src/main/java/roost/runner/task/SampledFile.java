package roost.runner.task;

import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import roost.client.FileReader;
import roost.wire.Frames;

/**
 * Reads a file's windows for a sample, which no map can start without. A format steps to and fro to
 * find its first record, so each frame is loaded once, and none is loaded ahead.
 */
final class SampledFile {
  /** Past this many frames a window is reading long records, and read-ahead pays. */
  private static final int MOST_FRAMES = 6;

  private final long size;
  private final Supplier<FileReader> readers;
  private final Map<Long, byte[]> frames = new HashMap<>();
  private @Nullable FileReader straightOn;

  /** Each frame gets a new reader, since one that has been reading straight on reads ahead. */
  SampledFile(long size, Supplier<FileReader> readers) {
    this.size = size;
    this.readers = readers;
  }

  /** Keeps only the file's top, where formats look for their header. */
  void endWindow() {
    frames.keySet().removeIf(start -> start > 0);
  }

  int read(long position, byte[] into, int offset, int length) throws IOException {
    if (frames.size() >= MOST_FRAMES) {
      straightOn = straightOn == null ? readers.get() : straightOn;
      return straightOn.read(position, into, offset, length);
    }
    int total = Math.clamp(size - position, 0, length);
    for (int done = 0; done < total; ) {
      int within = (int) ((position + done) % Frames.DATA_BYTES);
      byte[] frame = frameAt(position + done - within);
      int count = Math.min(total - done, frame.length - within);
      System.arraycopy(frame, within, into, offset + done, count);
      done += count;
    }
    return total;
  }

  private byte[] frameAt(long start) throws IOException {
    byte[] frame = frames.get(start);
    if (frame == null) {
      frame = new byte[(int) Math.min(Frames.DATA_BYTES, size - start)];
      readers.get().read(start, frame, 0, frame.length);
      frames.put(start, frame);
    }
    return frame;
  }
}
