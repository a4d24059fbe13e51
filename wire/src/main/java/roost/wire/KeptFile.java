package roost.wire;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.KeptCell;
import roost.wire.proto.KeptIndex;
import roost.wire.proto.KeptPack;

/**
 * A {@link KeptPack} on disk: the index's length and checksum, the index, and the cells' contents.
 * The name says enough to find a block's cells without opening the others' files.
 *
 * @param form a hash of the form's name
 * @param first the least offset of a cell
 * @param last the greatest
 */
public record KeptFile(Path path, long block, int form, long first, long last) {
  private static final int HEAD_BYTES = 8;
  private static final int MOST_INDEX_BYTES = 16 << 20;
  private static final Pattern NAME =
      Pattern.compile("(\\d{1,9})\\.([0-9a-f]{1,8})\\.(\\d{1,18})-(\\d{1,18})");

  /** A cell, and where its content is. */
  public record Entry(KeptFile file, String form, KeptCell cell, long position) {
    public long end() {
      return position + cell.getLength();
    }

    /** Whether its content is sound in bytes that were read from {@code start} of its file. */
    public boolean isSoundIn(byte[] bytes, long start) {
      return Checksums.of(contentIn(bytes, start)) == cell.getChecksum();
    }

    public ByteString contentIn(byte[] bytes, long start) {
      return UnsafeByteOperations.unsafeWrap(bytes, (int) (position - start), cell.getLength());
    }
  }

  /** The file for an index that has cells, on the disk that has its block. */
  public static KeptFile of(WorkerFolder folder, KeptIndex index) {
    LongSummaryStatistics offsets =
        index.getCellsList().stream().mapToLong(KeptCell::getOffset).summaryStatistics();
    long block = index.getBlock();
    int form = index.getForm().hashCode();
    String name =
        (int) block
            + "."
            + Integer.toHexString(form)
            + "."
            + offsets.getMin()
            + "-"
            + offsets.getMax();
    Path path = WorkerFolder.kept(folder.diskOf(block), Frames.group(block)).resolve(name);
    return new KeptFile(path, block, form, offsets.getMin(), offsets.getMax());
  }

  public static List<KeptFile> list(WorkerFolder folder, int group) {
    List<KeptFile> files = new ArrayList<>();
    for (Path disk : folder.disks()) {
      addFiles(WorkerFolder.kept(disk, group), group, files);
    }
    return files;
  }

  private static void addFiles(Path parent, int group, List<KeptFile> files) {
    for (String name : Objects.requireNonNullElse(parent.toFile().list(), new String[0])) {
      Matcher parts = NAME.matcher(name);
      if (parts.matches()) {
        files.add(
            new KeptFile(
                parent.resolve(name),
                Frames.blockId(group, Integer.parseInt(parts.group(1))),
                Integer.parseUnsignedInt(parts.group(2), 16),
                Long.parseLong(parts.group(3)),
                Long.parseLong(parts.group(4))));
      }
    }
  }

  /** Does not sync: what a power cut tears fails its checksum. */
  public static void write(KeptPack pack, Path path) throws IOException {
    try (var out =
        new DataOutputStream(new BufferedOutputStream(Files.newOutputStream(path), 1 << 16))) {
      ByteString index = pack.getIndex().toByteString();
      out.writeInt(index.size());
      out.writeInt(Checksums.of(index));
      index.writeTo(out);
      for (ByteString content : pack.getContentsList()) {
        content.writeTo(out);
      }
    }
  }

  /** Stands for this file in the disk's budget. */
  public long id() {
    return path.hashCode();
  }

  /** Reads and checks the index. */
  public List<Entry> entries() throws IOException {
    try (var in = new RandomAccessFile(path.toFile(), "r")) {
      int length = in.readInt();
      int expected = in.readInt();
      byte[] bytes = new byte[Math.clamp(length, 0, MOST_INDEX_BYTES)];
      in.readFully(bytes);
      KeptIndex index = KeptIndex.parseFrom(bytes);
      if (Checksums.of(bytes, 0, bytes.length) != expected || index.getBlock() != block) {
        throw new RoostException(ErrorCode.CORRUPT, "Bad index in " + path);
      }
      List<Entry> entries = new ArrayList<>();
      long position = (long) HEAD_BYTES + bytes.length;
      for (KeptCell cell : index.getCellsList()) {
        entries.add(new Entry(this, index.getForm(), cell, position));
        position += cell.getLength();
      }
      return entries;
    }
  }

  public byte[] read(long start, long end) throws IOException {
    try (var in = new RandomAccessFile(path.toFile(), "r")) {
      byte[] bytes = new byte[Math.toIntExact(end - start)];
      in.seek(start);
      in.readFully(bytes);
      return bytes;
    }
  }
}
