package roost.wire;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import roost.wire.proto.Extent;
import roost.wire.proto.FileData;
import roost.wire.proto.FileRun;
import roost.wire.proto.InputSplit;
import roost.wire.proto.NamedFile;

/**
 * Packs files that follow each other both in the walk and in a block, as a tree's put leaves them.
 * Each takes only its length and the part of its path that differs from the one before. They stay
 * packed from the planner to the runner, so no node in between pays for each file.
 */
public final class FileRuns {
  private FileRuns() {}

  public static boolean adjacent(NamedFile file, NamedFile next) {
    if (file.getData().getExtentsCount() != 1 || next.getData().getExtentsCount() != 1) {
      return false;
    }
    Extent first = file.getData().getExtents(0);
    Extent second = next.getData().getExtents(0);
    return first.getBlock() == second.getBlock() && Frames.storedEnd(first) == second.getOffset();
  }

  /** Each file must be {@link #adjacent} to the next. */
  public static FileRun pack(List<NamedFile> files) throws IOException {
    ByteString.Output packed = ByteString.newOutput(16 * files.size());
    CodedOutputStream out = CodedOutputStream.newInstance(packed, 256);
    byte[] previous = {};
    for (NamedFile file : files) {
      byte[] path = file.getPathBytes().toByteArray();
      int shared = Math.max(0, Arrays.mismatch(previous, path));
      out.writeInt32NoTag(shared);
      out.writeInt32NoTag(path.length - shared);
      out.writeRawBytes(path, shared, path.length - shared);
      out.writeInt64NoTag(file.getData().getExtents(0).getLength());
      previous = path;
    }
    out.flush();
    Extent first = files.getFirst().getData().getExtents(0);
    return FileRun.newBuilder()
        .setBlock(first.getBlock())
        .setOffset(first.getOffset())
        .setFiles(packed.toByteString())
        .build();
  }

  /** Replaces each run by a split for each of its files. */
  public static List<InputSplit> expand(List<InputSplit> packed) throws IOException {
    List<InputSplit> splits = new ArrayList<>();
    for (InputSplit split : packed) {
      if (!split.hasRun()) {
        splits.add(split);
        continue;
      }
      long index = split.getFileIndex();
      for (Cursor run = new Cursor(split.getRun()); run.next(); ) {
        InputSplit.Builder whole = InputSplit.newBuilder().setEnd(run.length());
        splits.add(whole.setFile(run.file()).setFileIndex(index++).build());
      }
    }
    return splits;
  }

  /** Steps through a run, and makes no message of a file unless it is asked for. */
  public static final class Cursor {
    private final CodedInputStream in;
    private final Extent.Builder extent;
    private byte[] path = {};

    public Cursor(FileRun run) {
      in = run.getFiles().newCodedInput();
      extent = Extent.newBuilder().setBlock(run.getBlock()).setOffset(run.getOffset());
    }

    /** Moves to the next file, or returns false after the last. */
    public boolean next() throws IOException {
      if (in.isAtEnd()) {
        return false;
      }
      int shared = in.readInt32();
      byte[] rest = in.readByteArray();
      path = Arrays.copyOf(path, shared + rest.length);
      System.arraycopy(rest, 0, path, shared, rest.length);
      extent.setOffset(Frames.storedEnd(extent.build())).setLength(in.readInt64());
      return true;
    }

    public long length() {
      return extent.getLength();
    }

    public NamedFile file() {
      return NamedFile.newBuilder()
          .setPathBytes(ByteString.copyFrom(path))
          .setData(FileData.newBuilder().setSize(length()).addExtents(extent))
          .build();
    }
  }
}
