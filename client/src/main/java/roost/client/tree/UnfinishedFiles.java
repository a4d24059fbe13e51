package roost.client.tree;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.attribute.PosixFilePermission.OWNER_READ;
import static java.nio.file.attribute.PosixFilePermission.OWNER_WRITE;

import java.io.IOException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermission;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds files that are still being written, among the processes that Linux lets this one see. Only
 * write-only descriptors count, since whole temporary files are often open both ways.
 */
public final class UnfinishedFiles {
  static final String REASON = "it is still open for writing";

  /** The clock that stamps files lags by less than this. */
  private static final long LAG_MILLIS = 50;

  private static @Nullable UnfinishedFiles latest;

  private final long seenMillis = System.currentTimeMillis();

  /** By the last name of their files. To look at any other file might hang on its mount. */
  private final Map<Path, List<Path>> descriptors = new HashMap<>();

  private UnfinishedFiles() {
    for (Path process : numbersIn(Path.of("/proc"))) {
      for (Path descriptor : numbersIn(process.resolve("fd"))) {
        descriptors
            .computeIfAbsent(targetOf(descriptor).getFileName(), name -> new ArrayList<>())
            .add(descriptor);
      }
    }
  }

  /** Relative to the folder, which need not exist here. */
  public static List<Path> below(Path folder) throws IOException {
    Path top = Files.exists(folder) ? folder.toRealPath() : folder;
    Set<Path> found = new TreeSet<>();
    for (List<Path> named : new UnfinishedFiles().descriptors.values()) {
      for (Path descriptor : named) {
        Path file = targetOf(descriptor);
        if (file.startsWith(top) && writes(descriptor, file)) {
          found.add(top.relativize(file));
        }
      }
    }
    return List.copyOf(found);
  }

  static void requireFinished(Path file, FileTime modified) throws IOException {
    Path name = (Files.isSymbolicLink(file) ? file.toRealPath() : file).getFileName();
    for (Path descriptor : seenAfter(modified).descriptors.getOrDefault(name, List.of())) {
      if (writes(descriptor, file)) {
        throw new IOException(REASON);
      }
    }
  }

  /** Whoever wrote a file's last byte had it open by then, so one look serves all older files. */
  private static synchronized UnfinishedFiles seenAfter(FileTime modified) {
    long written = modified.toMillis();
    if (latest == null
        || (written > latest.seenMillis - LAG_MILLIS && written <= System.currentTimeMillis())) {
      latest = new UnfinishedFiles();
    }
    return latest;
  }

  private static boolean writes(Path descriptor, Path file) {
    try {
      Set<PosixFilePermission> mode = Files.getPosixFilePermissions(descriptor, NOFOLLOW_LINKS);
      return mode.contains(OWNER_WRITE)
          && !mode.contains(OWNER_READ)
          && Files.isSameFile(descriptor, file)
          && !isOwnLog(targetOf(descriptor));
    } catch (IOException closedSince) {
      return false;
    }
  }

  /** Such as nohup.out, which can't be finished before this process. */
  private static boolean isOwnLog(Path file) {
    return Stream.of("1", "2")
        .anyMatch(own -> file.equals(targetOf(Path.of("/proc/self/fd", own))));
  }

  private static Path targetOf(Path descriptor) {
    try {
      return Files.readSymbolicLink(descriptor);
    } catch (IOException closedOrHidden) {
      return descriptor;
    }
  }

  private static List<Path> numbersIn(Path folder) {
    try (DirectoryStream<Path> names = Files.newDirectoryStream(folder, "[0-9]*")) {
      List<Path> found = new ArrayList<>();
      names.forEach(found::add);
      return found;
    } catch (IOException | DirectoryIteratorException endedOrHidden) {
      return List.of();
    }
  }
}
