package roost.folders;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Trees of local files. */
public final class Trees {
  private static final String MODE = "unix:mode";
  private static final int ALL_FOR_OWNER = 0b111_000_000;

  private Trees() {}

  /** A folder's entries, sorted. */
  public static List<Path> list(Path folder) throws IOException {
    try (Stream<Path> paths = Files.list(folder)) {
      return paths.sorted().toList();
    }
  }

  /** What the files below a folder hold. 0 if it is missing, or changes too much to be walked. */
  public static long bytesUnder(Path folder) {
    try (Stream<Path> paths = Files.walk(folder)) {
      return paths
          .filter(path -> Files.isRegularFile(path, LinkOption.NOFOLLOW_LINKS))
          .mapToLong(path -> path.toFile().length())
          .sum();
    } catch (IOException | UncheckedIOException e) {
      return 0;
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
      // Never by way of a File, which can't hold a name that isn't UTF-8.
      int mode = (int) Files.getAttribute(path, MODE);
      if ((mode & ALL_FOR_OWNER) != ALL_FOR_OWNER) {
        Files.setAttribute(path, MODE, mode | ALL_FOR_OWNER);
      }
      try (DirectoryStream<Path> children = Files.newDirectoryStream(path)) {
        deleteEach(children);
      } catch (DirectoryIteratorException e) {
        throw new IOException("Cannot list " + path, e);
      }
    }
  }

  /** One that can't be deleted keeps no other on the disk. */
  private static void deleteEach(Iterable<Path> paths) throws IOException {
    IOException failure = null;
    for (Path path : paths) {
      try {
        delete(path);
      } catch (IOException e) {
        failure = e;
      }
    }
    if (failure != null) {
      throw failure;
    }
  }
}
