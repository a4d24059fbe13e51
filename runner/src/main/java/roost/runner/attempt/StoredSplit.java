package roost.runner.attempt;

import java.io.IOException;
import java.util.Objects;
import roost.api.FileId;
import roost.api.Split;
import roost.wire.proto.FileData;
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

  public static FileId fileOf(InputSplit split) {
    FileData data = split.getFile().getData();
    return data.getExtentsCount() == 0
        ? new FileId(-1, split.getFileIndex())
        : new FileId(data.getExtents(0).getBlock(), data.getExtents(0).getOffset());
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
