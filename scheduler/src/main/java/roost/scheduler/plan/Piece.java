package roost.scheduler.plan;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import roost.wire.FileRuns;
import roost.wire.proto.Extent;
import roost.wire.proto.FileRun;
import roost.wire.proto.InputSplit;
import roost.wire.proto.NamedFile;

/**
 * A range of a file that is placed by one group, or a run of whole files. A run is only a shorter
 * form of its {@link #singles}: wherever a decision falls inside one, it is taken apart.
 *
 * @param block with {@code offset}, where its first extent lies
 * @param weight about how much it takes once unpacked
 * @param packed a serialized {@link NamedFile}, or for two or more files those of a {@link FileRun}
 */
record Piece(
    long block,
    long offset,
    long fileIndex,
    long start,
    long end,
    int files,
    int weight,
    ByteString packed) {
  static final Comparator<Piece> BLOCK_ORDER =
      (a, b) ->
          a.block != b.block ? Long.compare(a.block, b.block) : Long.compare(a.offset, b.offset);

  /** Opening a file and reading its header cost about as much as this many bytes. */
  static final long FILE_COST = 32 << 10;

  private static final int MOST_HEADER_BYTES = 64;
  private static final int SPLIT_WEIGHT = 30;
  private static final int EXTENT_WEIGHT = 22;

  /** A whole file, as if it lay at this place. */
  static Piece of(NamedFile file, long fileIndex, Extent place) {
    long size = file.getData().getSize();
    return new Piece(
        place.getBlock(),
        place.getOffset(),
        fileIndex,
        0,
        size,
        1,
        weightOf(file.getPathBytes().size(), file.getData().getExtentsCount()),
        file.toByteString());
  }

  static int weightOf(int pathBytes, int extents) {
    return SPLIT_WEIGHT + pathBytes + extents * EXTENT_WEIGHT;
  }

  long bytes() {
    return end - start;
  }

  long cost() {
    return costOf(bytes(), files);
  }

  static long costOf(long bytes, long files) {
    return bytes + files * FILE_COST;
  }

  /** Where its first file starts, in the terms of {@link FileStarts}. It must have that start. */
  Extent address(boolean splittable) throws IOException {
    Extent.Builder address = Extent.newBuilder();
    if (end == 0) {
      return address.setBlock(FileStarts.EMPTY_FILES).setOffset(fileIndex).build();
    }
    // Only a file that can't be cut may be placed by a later extent.
    return files > 1 || splittable
        ? address.setBlock(block).setOffset(offset).build()
        : NamedFile.parseFrom(packed).getData().getExtents(0);
  }

  /** The piece with the start of the file at this address, if this one is or includes it. */
  @Nullable Piece findFile(long firstBlock, long firstOffset) throws IOException {
    if (files == 1) {
      Extent address = start == 0 ? address(false) : null;
      return address != null
              && address.getBlock() == firstBlock
              && address.getOffset() == firstOffset
          ? this
          : null;
    }
    FileRuns.Cursor run = cursor();
    for (int place = 0; block == firstBlock && run.next() && run.offset() <= firstOffset; place++) {
      if (run.offset() == firstOffset) {
        return single(run, place);
      }
    }
    return null;
  }

  Piece range(long from, long to) {
    return new Piece(block, offset, fileIndex, from, to, files, weight, packed);
  }

  Piece at(Extent place) {
    return new Piece(
        place.getBlock(), place.getOffset(), fileIndex, start, end, files, weight, packed);
  }

  Piece after(long earlierFiles) {
    return new Piece(block, offset, earlierFiles + fileIndex, start, end, files, weight, packed);
  }

  List<NamedFile> firstFiles(int most) throws IOException {
    if (files == 1) {
      return List.of(NamedFile.parseFrom(packed));
    }
    List<NamedFile> first = new ArrayList<>();
    for (FileRuns.Cursor run = cursor(); first.size() < most && run.next(); ) {
      first.add(run.file());
    }
    return first;
  }

  /** One piece for each file of a run. */
  List<Piece> singles() throws IOException {
    List<Piece> singles = new ArrayList<>(files);
    for (FileRuns.Cursor run = cursor(); run.next(); ) {
      singles.add(single(run, singles.size()));
    }
    return singles;
  }

  /** Steps through the files of a run. */
  FileRuns.Cursor cursor() {
    return new FileRuns.Cursor(run());
  }

  /** The file that a {@link #cursor} is at, which has this place in the run. */
  Piece single(FileRuns.Cursor run, int place) {
    NamedFile file = run.file();
    return of(file, fileIndex + place, file.getData().getExtents(0));
  }

  InputSplit toSplit() throws IOException {
    InputSplit.Builder split = InputSplit.newBuilder().setFileIndex(fileIndex);
    return files == 1
        ? split.setFile(NamedFile.parseFrom(packed)).setStart(start).setEnd(end).build()
        : split.setRun(run()).build();
  }

  private FileRun run() {
    return FileRun.newBuilder().setBlock(block).setOffset(offset).setFiles(packed).build();
  }

  int mostPackedBytes() {
    return MOST_HEADER_BYTES + packed.size();
  }

  /** Packs this piece at {@code at}, and returns where it ends. */
  int pack(byte[] into, int at) throws IOException {
    CodedOutputStream out = CodedOutputStream.newInstance(into, at, into.length - at);
    out.writeFixed64NoTag(block);
    out.writeInt64NoTag(offset);
    out.writeInt64NoTag(fileIndex);
    out.writeInt64NoTag(start);
    out.writeInt64NoTag(end);
    out.writeInt32NoTag(files);
    out.writeInt32NoTag(weight);
    out.writeBytesNoTag(packed);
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
              in.readInt32(),
              in.readInt32(),
              in.readBytes()));
    }
    return pieces;
  }
}
