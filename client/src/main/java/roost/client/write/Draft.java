package roost.client.write;

import com.google.protobuf.ByteString;
import java.util.LinkedHashSet;
import java.util.Set;
import roost.wire.Checksums;
import roost.wire.Frames;
import roost.wire.proto.Extent;
import roost.wire.proto.FileData;
import roost.wire.proto.NamedFile;
import roost.wire.proto.StrayCopy;
import roost.wire.proto.WriteReceipt;

/** The synced part of a file being written, which grows frame by frame. */
public final class Draft {
  private final FileData.Builder data = FileData.newBuilder();
  private final Set<StrayCopy> strays = new LinkedHashSet<>();
  private long block;
  private long offset;
  private long length;

  /** Of all the file's bytes, synced or not. */
  synchronized void setChecksums(int crc32c, ByteString md5) {
    data.setCrc32C(crc32c).setMd5(md5);
  }

  /** Adds a frame that the receipt covers. A resting stream's are added by another thread. */
  synchronized void append(WriteReceipt receipt, long frameOffset, long frameLength) {
    append(receipt.getBlock(), frameOffset, frameLength);
    keep(receipt);
  }

  /** Adds a synced piece to the file's end. */
  public void append(FileData piece) {
    Checksums.extendCrc(data, data.getSize() + length, piece);
    piece.getExtentsList().forEach(this::append);
    piece.getReceiptsList().forEach(this::keep);
    strays.addAll(piece.getStraysList());
  }

  void add(StrayCopy stray) {
    strays.add(stray);
  }

  static StrayCopy stray(long block, long start, long end) {
    return StrayCopy.newBuilder().setBlock(block).setStart(start).setEnd(end).build();
  }

  static StrayCopy stray(Extent extent) {
    return stray(extent.getBlock(), extent.getOffset(), Frames.storedEnd(extent));
  }

  /** A later receipt covers an earlier one that has the same start. */
  void keep(WriteReceipt receipt) {
    int last = data.getReceiptsCount() - 1;
    WriteReceipt before = last < 0 ? WriteReceipt.getDefaultInstance() : data.getReceipts(last);
    if (before.getBlock() != receipt.getBlock() || before.getStart() != receipt.getStart()) {
      data.addReceipts(receipt);
    } else if (before.getEnd() < receipt.getEnd()) {
      data.setReceipts(last, receipt);
    }
  }

  /** Lengthens the file's last extent where that is possible. */
  private void append(long nextBlock, long nextOffset, long nextLength) {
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

  void append(Extent extent) {
    if (extent.getLength() > 0) {
      append(extent.getBlock(), extent.getOffset(), extent.getLength());
    }
  }

  public FileData build() {
    endExtent();
    return data.clearStrays().addAllStrays(strays).build();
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
