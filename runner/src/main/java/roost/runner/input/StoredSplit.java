package roost.runner.input;

import java.io.IOException;
import java.util.Objects;
import roost.api.Split;
import roost.runner.attempt.ClusterFaults;
import roost.wire.proto.InputSplit;

/** A split whose bytes come from the block store. */
public record StoredSplit(InputSplit split, Source source, ClusterFaults faults, Listener listener)
    implements Split {

  /** Reads as {@link Split#read} does. */
  public interface Source {
    int read(long position, byte[] into, int offset, int length) throws IOException;
  }

  /** Hears of each read before it is made. */
  public interface Listener {
    void read(long position, int bytes) throws IOException;
  }

  @Override
  public String path() {
    return split.getFile().getPath();
  }

  @Override
  public long fileIndex() {
    return split.getFileIndex();
  }

  @Override
  public long fileSize() {
    return split.getFile().getData().getSize();
  }

  @Override
  public long start() {
    return split.getStart();
  }

  @Override
  public long end() {
    return split.getEnd();
  }

  @Override
  public int read(long position, byte[] into, int offset, int length) throws IOException {
    Objects.checkFromIndexSize(offset, length, into.length);
    if (position < 0) {
      throw new IllegalArgumentException("Cannot read " + path() + " at position " + position);
    }
    listener.read(position, length);
    return faults.call(() -> source.read(position, into, offset, length));
  }
}
