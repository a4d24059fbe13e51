package roost.runner.attempt;

import java.io.IOException;
import java.util.Objects;
import java.util.function.LongSupplier;
import roost.api.FileId;
import roost.api.Split;
import roost.wire.EmptyFiles;
import roost.wire.proto.FileData;
import roost.wire.proto.InputSplit;

/** A split whose bytes come from the block store. */
public record StoredSplit(
    InputSplit split, Source source, ClusterFaults faults, Listener listener, LongSupplier rank)
    implements Split {
  /** In place of the rank of a kept pipeline's file, which is looked up only if it is wanted. */
  public static final long UNRANKED = -1;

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
    if (data.getExtentsCount() > 0) {
      return new FileId(data.getExtents(0).getBlock(), data.getExtents(0).getOffset());
    }
    long rank = split.getFileIndex();
    return new FileId(
        EmptyFiles.BLOCK, rank == UNRANKED ? EmptyFiles.offsetOf(split.getFile().getPath()) : rank);
  }

  @Override
  public String path() {
    return split.getFile().getPath();
  }

  @Override
  public long fileIndex() {
    return rank.getAsLong();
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
