package roost.folders;

import java.io.File;
import java.io.IOException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Trees of local files. */
public final class Trees {
  private Trees() {}

  /** A folder's entries, sorted. */
  public static List<Path> list(Path folder) throws IOException {
    try (Stream<Path> paths = Files.list(folder)) {
      return paths.sorted().toList();
    }
  }

  /**
   * Deletes a file or a folder if it exists, and follows no link. Unlike the libraries, it opens up
   * folders that a task has locked against their owner.
   */
  public static void delete(Path path) throws IOException {
    empty(path);
    Files.deleteIfExists(path);
  }

  /** Deletes all that a folder holds, in the same way. */
  public static void empty(Path path) throws IOException {
    if (Files.isDirectory(path, LinkOption.NOFOLLOW_LINKS)) {
      File folder = path.toFile();
      if (!(folder.setReadable(true) && folder.setWritable(true) && folder.setExecutable(true))) {
        throw new IOException("Cannot gain access to " + path);
      }
      try (DirectoryStream<Path> children = Files.newDirectoryStream(path)) {
        for (Path child : children) {
          delete(child);
        }
      } catch (DirectoryIteratorException e) {
        throw new IOException("Cannot list " + path, e);
      }
    }
  }
}
