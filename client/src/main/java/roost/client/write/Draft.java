package roost.client.write;

import roost.wire.Frames;
import roost.wire.proto.Extent;
import roost.wire.proto.FileData;
import roost.wire.proto.NamedFile;

/** The synced part of a file being written, which grows frame by frame. */
public final class Draft {
  private final FileData.Builder data = FileData.newBuilder();
  private long block;
  private long offset;
  private long length;

  /** Adds frames to the file's end, lengthening its last extent where that is possible. */
  void append(long nextBlock, long nextOffset, long nextLength) {
    boolean continues =
        length > 0
            && nextBlock == block
            && length % Frames.DATA_BYTES == 0
            && nextOffset == offset + Frames.storedLength(length);
    if (!continues) {
      endExtent();
      block = nextBlock;
      offset = nextOffset;
    }
    length += nextLength;
  }

  public void append(Extent extent) {
    append(extent.getBlock(), extent.getOffset(), extent.getLength());
  }

  public FileData build() {
    endExtent();
    return data.build();
  }

  public NamedFile named(String path) {
    return NamedFile.newBuilder().setPath(path).setData(build()).build();
  }

  private void endExtent() {
    if (length > 0) {
      data.addExtents(
          Extent.newBuilder().setBlock(block).setOffset(offset).setLength(length).build());
      data.setSize(data.getSize() + length);
      length = 0;
    }
  }
}
