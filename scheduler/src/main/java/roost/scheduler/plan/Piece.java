package roost.scheduler.plan;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import roost.wire.proto.InputSplit;
import roost.wire.proto.NamedFile;

/**
 * A range of a file that is placed by one group.
 *
 * @param block with {@code offset}, where its first extent lies
 * @param file a serialized {@link NamedFile}, which planning only carries along
 */
record Piece(long block, long offset, long fileIndex, long start, long end, ByteString file) {
  static final Comparator<Piece> BLOCK_ORDER =
      (a, b) ->
          a.block != b.block ? Long.compare(a.block, b.block) : Long.compare(a.offset, b.offset);

  /** Opening a file and reading its header cost about as much as this many bytes. */
  static final long FILE_COST = 32 << 10;

  private static final int MOST_HEADER_BYTES = 64;

  long bytes() {
    return end - start;
  }

  long cost() {
    return bytes() + FILE_COST;
  }

  Piece range(long from, long to) {
    return new Piece(block, offset, fileIndex, from, to, file);
  }

  InputSplit toSplit() throws IOException {
    return InputSplit.newBuilder()
        .setFile(NamedFile.parseFrom(file))
        .setFileIndex(fileIndex)
        .setStart(start)
        .setEnd(end)
        .build();
  }

  int mostPackedBytes() {
    return MOST_HEADER_BYTES + file.size();
  }

  /** Packs this piece at {@code at}, and returns where it ends. */
  int pack(byte[] into, int at) throws IOException {
    CodedOutputStream out = CodedOutputStream.newInstance(into, at, into.length - at);
    out.writeFixed64NoTag(block);
    out.writeInt64NoTag(offset);
    out.writeInt64NoTag(fileIndex);
    out.writeInt64NoTag(start);
    out.writeInt64NoTag(end);
    out.writeBytesNoTag(file);
    return at + out.getTotalBytesWritten();
  }

  static List<Piece> unpack(ByteString packed) throws IOException {
    CodedInputStream in = packed.newCodedInput();
    in.enableAliasing(true);
    List<Piece> pieces = new ArrayList<>();
    while (!in.isAtEnd()) {
      pieces.add(
          new Piece(
              in.readFixed64(),
              in.readInt64(),
              in.readInt64(),
              in.readInt64(),
              in.readInt64(),
              in.readBytes()));
    }
    return pieces;
  }
}
