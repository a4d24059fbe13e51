package roost.client.tree;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.attribute.PosixFilePermission.OWNER_READ;
import static java.nio.file.attribute.PosixFilePermission.OWNER_WRITE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermission;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/**
 * Finds files that are still being written, among the processes that Linux lets this one see. Only
 * write-only descriptors count, since whole temporary files are often open both ways.
 */
public final class UnfinishedFiles {
  static final String REASON = "it is still open for writing";

  /** The clock that stamps files lags by less than this. */
  private static final long LAG_MILLIS = 50;

  private static final int MOST_REMOTE_NAMES = 10_000;

  /** Asks the kernel, which needs a native call that the client's Java lacks. */
  public interface Probe {
    /** Whether anybody is known to have the file open for writing, or both ways. */
    boolean hasWriter(Path file) throws IOException;

    /** Whether it lies on a disk of this machine, which is quick to walk. */
    default boolean isLocal(Path file) throws IOException {
      return false;
    }
  }

  /** An import takes a folder under each of its names, so only a loop ends the walk. */
  private record Folder(Path path, @Nullable Object key, @Nullable Folder parent) {
    boolean liesIn(@Nullable Object other) {
      return Objects.equals(key, other) || (parent != null && parent.liesIn(other));
    }
  }

  private static volatile Probe probe = file -> false;
  private static @Nullable UnfinishedFiles latest;

  private final long seenMillis = System.currentTimeMillis();

  /** By the last name of their files. To look at any other file might hang on its mount. */
  private final Map<Path, List<Path>> descriptors = new HashMap<>();

  private @Nullable Map<String, List<Path>> byInode;

  private UnfinishedFiles() {
    for (Path process : numbersIn(Path.of("/proc"))) {
      for (Path descriptor : numbersIn(process.resolve("fd"))) {
        descriptors
            .computeIfAbsent(targetOf(descriptor).getFileName(), name -> new ArrayList<>())
            .add(descriptor);
      }
    }
  }

  /** From now on, this process also finds writers whose descriptors it can't see. */
  public static void probeWith(Probe kernel) {
    probe = kernel;
  }

  /** Relative to the folder, which need not exist here. */
  public static List<Path> below(Path folder, List<Path> excluded) throws IOException {
    Path top = Files.exists(folder) ? folder.toRealPath() : folder;
    UnfinishedFiles now = new UnfinishedFiles();
    Set<Path> found =
        new TreeSet<>(Files.isDirectory(top) ? now.foundByWalking(top, excluded) : List.of());
    for (List<Path> named : now.descriptors.values()) {
      for (Path descriptor : named) {
        Path file = targetOf(descriptor);
        if (file.startsWith(top) && writes(descriptor, file)) {
          found.add(top.relativize(file));
        }
      }
    }
    return List.copyOf(found);
  }

  /**
   * Only a walk finds those that links lead to, or whose writers hide. A whole one could take hours
   * on another machine's disks.
   */
  private List<Path> foundByWalking(Path top, List<Path> excluded) throws IOException {
    Set<Path> passedOver = new HashSet<>(excluded);
    List<Path> found = new ArrayList<>();
    Deque<Folder> folders = new ArrayDeque<>();
    folders.add(new Folder(top, LocalWalk.attributes(top).fileKey(), null));
    int remoteLeft = MOST_REMOTE_NAMES;
    for (Folder folder = folders.poll(); folder != null; folder = folders.poll()) {
      boolean local = isLocal(folder.path);
      if (!local && remoteLeft == 0) {
        continue;
      }
      List<Path> names = namesIn(folder.path, "*", local ? Integer.MAX_VALUE : remoteLeft);
      remoteLeft -= local ? 0 : names.size();
      for (Path entry : names) {
        if (passedOver.contains(top.relativize(entry))) {
          continue;
        }
        try {
          BasicFileAttributes attributes = LocalWalk.attributes(entry);
          if (attributes.isDirectory() && !folder.liesIn(attributes.fileKey())) {
            folders.add(new Folder(entry, attributes.fileKey(), folder));
          } else if (attributes.isRegularFile() && has(entry)) {
            found.add(top.relativize(entry));
          }
        } catch (IOException ignored) {
          // The import reports what it can't read.
        }
      }
    }
    return found;
  }

  private static boolean isLocal(Path folder) {
    try {
      return probe.isLocal(folder);
    } catch (IOException gone) {
      return false;
    }
  }

  static void requireFinished(Path file, FileTime modified) throws IOException {
    if (seenAfter(modified).has(file)) {
      throw new IOException(REASON);
    }
  }

  private boolean has(Path file) throws IOException {
    Path name = (Files.isSymbolicLink(file) ? file.toRealPath() : file).getFileName();
    List<Path> seen =
        Stream.concat(
                descriptors.getOrDefault(name, List.of()).stream(), underOtherNames(file).stream())
            .filter(descriptor -> mayWrite(descriptor, file))
            .toList();
    return seen.isEmpty()
        ? probe.hasWriter(file)
        : seen.stream().anyMatch(descriptor -> writes(descriptor, file));
  }

  /** The descriptors that may have come to a file by another of its hard links. */
  private List<Path> underOtherNames(Path file) throws IOException {
    if (!file.getFileSystem().supportedFileAttributeViews().contains("unix")) {
      return List.of();
    }
    Map<String, Object> inode = Files.readAttributes(file, "unix:nlink,ino");
    return Integer.valueOf(1).equals(inode.get("nlink"))
        ? List.of()
        : byInode().getOrDefault("ino:\t" + inode.get("ino"), List.of());
  }

  private synchronized Map<String, List<Path>> byInode() {
    if (byInode == null) {
      byInode =
          descriptors.values().stream()
              .flatMap(List::stream)
              .collect(Collectors.groupingBy(UnfinishedFiles::inodeLineOf));
    }
    return byInode;
  }

  /** Linux has it since 5.14, and asks no mount for it. */
  private static String inodeLineOf(Path descriptor) {
    Path info = Path.of(descriptor.toString().replace("/fd/", "/fdinfo/"));
    try (Stream<String> lines = Files.lines(info)) {
      return lines.filter(line -> line.startsWith("ino:")).findFirst().orElse("");
    } catch (IOException | UncheckedIOException closedOrHidden) {
      return "";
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
    return mayWrite(descriptor, file)
        && !modeOf(descriptor).contains(OWNER_READ)
        && !isOwnLog(targetOf(descriptor));
  }

  private static boolean mayWrite(Path descriptor, Path file) {
    try {
      return modeOf(descriptor).contains(OWNER_WRITE) && Files.isSameFile(descriptor, file);
    } catch (IOException closedSince) {
      return false;
    }
  }

  private static Set<PosixFilePermission> modeOf(Path descriptor) {
    try {
      return Files.getPosixFilePermissions(descriptor, NOFOLLOW_LINKS);
    } catch (IOException closedSince) {
      return Set.of(OWNER_READ);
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
    return namesIn(folder, "[0-9]*", Integer.MAX_VALUE);
  }

  private static List<Path> namesIn(Path folder, String glob, int most) {
    try (DirectoryStream<Path> names = Files.newDirectoryStream(folder, glob)) {
      return StreamSupport.stream(names.spliterator(), false).limit(most).toList();
    } catch (IOException | DirectoryIteratorException endedOrHidden) {
      return List.of();
    }
  }
}
