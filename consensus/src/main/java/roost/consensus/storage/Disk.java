package roost.consensus.storage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** The file operations that a member needs beyond {@link Files}. */
public final class Disk {
  private Disk() {}

  /** A directory's entries, sorted. */
  public static List<Path> list(Path directory) throws IOException {
    try (Stream<Path> paths = Files.list(directory)) {
      return paths.sorted().toList();
    }
  }
}
