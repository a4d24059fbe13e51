package roost.client.tree;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.ReadableByteChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.Map;
import roost.wire.proto.NamedFile;

/** Where a put finds one file's bytes. */
interface Source {
  String CHANGED = "it changed while it was being read";

  /** For messages. */
  String name();

  ReadableByteChannel open(long start) throws IOException;

  /** Fails if it differs from what was found. */
  void checkUnchanged() throws IOException;

  /** Adds what is kept of the source besides its bytes. */
  default NamedFile stamp(NamedFile file) {
    return file;
  }

  /** {@code ctime} is in nanoseconds, or 0 if it is unknown or tells nothing. */
  record OnDisk(Path path, long size, FileTime modified, long ctime) implements Source {
    OnDisk(Path path, long size, FileTime modified) {
      this(path, size, modified, 0);
    }

    OnDisk(Path path, BasicFileAttributes found) {
      this(path, found.size(), found.lastModifiedTime(), found.isDirectory() ? 0 : ctimeOf(path));
    }

    /** Backups by hard links change the ctime of every file every night. */
    private static long ctimeOf(Path file) {
      try {
        Map<String, Object> inode = Files.readAttributes(file, "unix:ctime,nlink");
        return inode.get("ctime") instanceof FileTime time
                && Integer.valueOf(1).equals(inode.get("nlink"))
            ? ImportEntry.stampOf(time.toInstant())
            : 0;
      } catch (IOException | UnsupportedOperationException goneOrNotUnix) {
        return 0;
      }
    }

    @Override
    public String name() {
      return path.toString();
    }

    @Override
    public ReadableByteChannel open(long start) throws IOException {
      FileChannel channel = FileChannel.open(path);
      return start == 0 ? channel : channel.position(start);
    }

    @Override
    public void checkUnchanged() throws IOException {
      UnfinishedFiles.requireFinished(path, modified);
      if (hasChanged()) {
        throw new IOException(CHANGED);
      }
    }

    boolean hasChanged() throws IOException {
      // NFS answers from its cache of attributes, until the file is opened again.
      FileChannel.open(path).close();
      BasicFileAttributes now = LocalWalk.attributes(path);
      return now.size() != size || !now.lastModifiedTime().equals(modified);
    }

    @Override
    public NamedFile stamp(NamedFile file) {
      NamedFile.Builder stamped = ImportEntry.stamped(file, modified.toInstant()).toBuilder();
      stamped.getDataBuilder().setSourceCtimeNanos(ctime);
      return stamped.build();
    }
  }

  record InMemory(String name, ByteBuffer content) implements Source {
    @Override
    public ReadableByteChannel open(long start) {
      return new Reader(content.slice().position(Math.toIntExact(start)));
    }

    @Override
    public void checkUnchanged() {}

    private record Reader(ByteBuffer rest) implements ReadableByteChannel {
      @Override
      public int read(ByteBuffer into) {
        if (!rest.hasRemaining()) {
          return -1;
        }
        int count = Math.min(rest.remaining(), into.remaining());
        into.put(rest.slice(rest.position(), count));
        rest.position(rest.position() + count);
        return count;
      }

      @Override
      public boolean isOpen() {
        return true;
      }

      @Override
      public void close() {}
    }
  }
}
