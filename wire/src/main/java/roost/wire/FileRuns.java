package roost.wire;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import roost.wire.proto.Extent;
import roost.wire.proto.FileData;
import roost.wire.proto.FileRun;
import roost.wire.proto.InputSplit;
import roost.wire.proto.NamedFile;
import roost.wire.proto.ReadTicket;

/**
 * Packs files that follow each other both in the walk and in a block, as a tree's put leaves them.
 * Each takes only its length and the part of its path that differs from the one before. They stay
 * packed from the planner to the runner, so no node in between pays for each file.
 */
public final class FileRuns {
  private FileRuns() {}

  /** Makes a run, with no message for any of its files. */
  public static final class Packer {
    private static final int MOST_NUMBER_BYTES = 20;

    private final long block;
    private final long start;
    private long end;
    private byte[] packed = new byte[256];
    private int size;
    private byte[] lastPath = {};
    private long lastLength;

    public Packer(long block, long offset) {
      this.block = block;
      start = offset;
      end = offset;
    }

    /** Whether a file that starts here can be the next. */
    public boolean endsAt(long nextBlock, long nextOffset) {
      return block == nextBlock && end == nextOffset;
    }

    /** The path is UTF-8, and must not change afterwards. */
    public void add(byte[] path, long length) {
      if (size + path.length + MOST_NUMBER_BYTES > packed.length) {
        packed = Arrays.copyOf(packed, 2 * (size + path.length + MOST_NUMBER_BYTES));
      }
      int shared = Math.max(0, Arrays.mismatch(lastPath, path));
      putVarint(shared);
      putVarint(path.length - shared);
      System.arraycopy(path, shared, packed, size, path.length - shared);
      size += path.length - shared;
      putVarint(length);
      end += Frames.storedLength(length);
      lastPath = path;
      lastLength = length;
    }

    private void putVarint(long number) {
      for (; number >= 0x80; number >>>= 7) {
        packed[size++] = (byte) (number | 0x80);
      }
      packed[size++] = (byte) number;
    }

    public NamedFile lastFile() {
      return file(lastPath, block, end - Frames.storedLength(lastLength), lastLength);
    }

    public FileRun build() {
      ByteString files = ByteString.copyFrom(packed, 0, size);
      return FileRun.newBuilder().setBlock(block).setOffset(start).setFiles(files).build();
    }
  }

  /** A file of one extent. */
  public static NamedFile file(byte[] path, long block, long offset, long length) {
    Extent.Builder extent = Extent.newBuilder().setBlock(block).setOffset(offset).setLength(length);
    return NamedFile.newBuilder()
        .setPathBytes(ByteString.copyFrom(path))
        .setData(FileData.newBuilder().setSize(length).addExtents(extent))
        .build();
  }

  /** Where the last file's frames end in the block. */
  public static long storedEnd(FileRun run) throws IOException {
    long end = run.getOffset();
    for (Cursor file = new Cursor(run); file.next(); ) {
      end += Frames.storedLength(file.length());
    }
    return end;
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
    private final @Nullable ReadTicket ticket;
    private final long block;
    private long offset;
    private long length;
    private byte[] path = {};

    public Cursor(FileRun run) {
      in = run.getFiles().newCodedInput();
      ticket = run.hasTicket() ? run.getTicket() : null;
      block = run.getBlock();
      offset = run.getOffset();
    }

    /** Moves to the next file, or returns false after the last. */
    public boolean next() throws IOException {
      if (in.isAtEnd()) {
        return false;
      }
      int shared = in.readInt32();
      path = Arrays.copyOf(path, shared + in.readInt32());
      for (int i = shared; i < path.length; i++) {
        path[i] = in.readRawByte();
      }
      offset += Frames.storedLength(length);
      length = in.readInt64();
      return true;
    }

    public byte[] path() {
      return path;
    }

    public long block() {
      return block;
    }

    public long offset() {
      return offset;
    }

    public long length() {
      return length;
    }

    public NamedFile file() {
      NamedFile file = FileRuns.file(path, block, offset, length);
      return ticket == null
          ? file
          : file.toBuilder().setData(file.getData().toBuilder().addTickets(ticket)).build();
    }
  }
}
