package roost.folders;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.stream.Stream;

/** Makes what was written outlive a power cut. A file's own sync does not cover its name. */
public final class Syncs {
  private Syncs() {}

  /** Syncs a file's bytes, or a folder's names. */
  public static void sync(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }

  /** Gives a file these bytes, whole or not at all, by way of its name with ".new" added. */
  public static void replace(Path file, byte[] bytes) throws IOException {
    Path draft = Files.write(file.resolveSibling(file.getFileName() + ".new"), bytes);
    sync(draft);
    Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
    sync(file.resolveSibling(""));
  }

  public static void syncTree(Path root) throws IOException {
    try (Stream<Path> paths = Files.walk(root)) {
      for (Path path : paths.toList()) {
        sync(path);
      }
    }
  }

  /** Syncs a folder, and each above it in which this process can have made the next. */
  public static void syncWithParents(Path folder) throws IOException {
    sync(folder);
    for (Path parent = folder.toRealPath().getParent();
        parent != null && Files.isWritable(parent) && Files.isReadable(parent);
        parent = parent.getParent()) {
      sync(parent);
    }
  }
}
