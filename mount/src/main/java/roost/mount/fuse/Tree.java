package roost.mount.fuse;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;

/**
 * What a {@link FuseSession} shows. Many threads call it at once. A {@code RoostException}'s code
 * decides the error that a program gets.
 */
public interface Tree {
  /**
   * A file or a folder.
   *
   * @param version differs between any two files of one size that have this path and other bytes
   */
  record Node(String path, boolean folder, long size, long modifiedMillis, String version) {
    public static Node folder(String path, long modifiedMillis) {
      return new Node(path, true, 0, modifiedMillis, "");
    }

    String name() {
      return path.substring(path.lastIndexOf('/') + 1);
    }
  }

  /** An open file. */
  interface Content extends AutoCloseable {
    /** Fills the buffer, which does not reach past the file's end. */
    void read(long position, ByteBuffer into) throws IOException;

    /** Fails if the file may no longer be read, so that the kernel stops serving its cache. */
    default void confirm() throws IOException {}

    @Override
    void close();
  }

  Node find(String path) throws IOException;

  /** A folder's next few entries in name order, after the one with this name. None ends it. */
  List<Node> list(String folder, String afterName, int most) throws IOException;

  /** Changes when the folder is moved, or another takes its path. */
  default String stampOf(String folder) throws IOException {
    return "";
  }

  /** Empty if another file has taken its path. */
  Optional<Content> open(Node file) throws IOException;
}
