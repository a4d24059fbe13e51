package roost.consensus.storage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.apache.ratis.util.FileUtils;

/** The file operations that a member needs beyond {@link Files}. */
public final class Disk {
  private Disk() {}

  /** Does nothing if there is no such file or directory. */
  public static void deleteTree(Path root) throws IOException {
    FileUtils.deleteFully(root);
  }

  /** A directory's entries, sorted. */
  public static List<Path> list(Path directory) throws IOException {
    try (Stream<Path> paths = Files.list(directory)) {
      return paths.sorted().toList();
    }
  }
}
