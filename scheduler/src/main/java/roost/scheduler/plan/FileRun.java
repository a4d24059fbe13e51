package roost.scheduler.plan;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import roost.wire.Frames;
import roost.wire.proto.Extent;
import roost.wire.proto.FileData;
import roost.wire.proto.NamedFile;

/**
 * Packs files that follow each other both in the walk and in a block, as a tree's put leaves them.
 * Each takes only its length and the part of its path that differs from the one before.
 */
final class FileRun {
  private FileRun() {}

  static boolean adjacent(NamedFile file, NamedFile next) {
    if (file.getData().getExtentsCount() != 1 || next.getData().getExtentsCount() != 1) {
      return false;
    }
    Extent first = file.getData().getExtents(0);
    Extent second = next.getData().getExtents(0);
    return first.getBlock() == second.getBlock() && Frames.storedEnd(first) == second.getOffset();
  }

  static Piece pack(List<NamedFile> files, long fileIndex) throws IOException {
    ByteString.Output packed = ByteString.newOutput(16 * files.size());
    CodedOutputStream out = CodedOutputStream.newInstance(packed, 256);
    byte[] previous = {};
    long bytes = 0;
    int weight = 0;
    for (NamedFile file : files) {
      byte[] path = file.getPathBytes().toByteArray();
      int shared = Math.max(0, Arrays.mismatch(previous, path));
      long length = file.getData().getExtents(0).getLength();
      out.writeInt32NoTag(shared);
      out.writeInt32NoTag(path.length - shared);
      out.writeRawBytes(path, shared, path.length - shared);
      out.writeInt64NoTag(length);
      previous = path;
      bytes += length;
      weight += Piece.weightOf(file);
    }
    out.flush();
    Extent first = files.getFirst().getData().getExtents(0);
    return new Piece(
        first.getBlock(),
        first.getOffset(),
        fileIndex,
        0,
        bytes,
        files.size(),
        weight,
        packed.toByteString());
  }

  static List<NamedFile> unpack(Piece run, int count) throws IOException {
    CodedInputStream in = run.packed().newCodedInput();
    List<NamedFile> files = new ArrayList<>(count);
    byte[] path = {};
    long offset = run.offset();
    while (files.size() < count) {
      int shared = in.readInt32();
      byte[] rest = in.readByteArray();
      path = Arrays.copyOf(path, shared + rest.length);
      System.arraycopy(rest, 0, path, shared, rest.length);
      long length = in.readInt64();
      Extent extent =
          Extent.newBuilder().setBlock(run.block()).setOffset(offset).setLength(length).build();
      files.add(
          NamedFile.newBuilder()
              .setPathBytes(ByteString.copyFrom(path))
              .setData(FileData.newBuilder().setSize(length).addExtents(extent))
              .build());
      offset = Frames.storedEnd(extent);
    }
    return files;
  }
}
