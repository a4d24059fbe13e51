package roost.consensus.storage;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.apache.ratis.util.FileUtils;

/** The file operations that a member needs beyond {@link Files}. */
public final class Disk {
  private Disk() {}

  /** Syncs a file's bytes, or a directory's names. */
  public static void sync(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }

  public static void syncTree(Path root) throws IOException {
    try (Stream<Path> paths = Files.walk(root)) {
      for (Path path : paths.toList()) {
        sync(path);
      }
    }
  }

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
