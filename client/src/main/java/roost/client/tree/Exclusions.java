package roost.client.tree;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import java.io.IOException;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import roost.client.Progress;
import roost.client.cluster.Pause;
import roost.folders.SymbolicLinks;

/**
 * What an import keeps out, under any name. A path that leads into an excluded one is passed over.
 * One that only shares its content may be wanted, so it is left out and reported. Thread-safe once
 * it is made.
 */
final class Exclusions {
  static final Exclusions NONE = new Exclusions();

  private final Set<Path> named = new HashSet<>();

  /** Where the excluded files, folders and links lie, with no link above them. */
  private final Set<Path> own = new HashSet<>();

  /** Real paths outside the source, to which excluded links lead. */
  private final Set<Path> linked = new HashSet<>();

  /**
   * Of excluded folders and single files, which may be mounted twice, and of files and links with
   * several hard links.
   */
  private final Set<Object> fileKeys = new HashSet<>();

  private final Set<Path> otherNames = ConcurrentHashMap.newKeySet();

  private Exclusions() {}

  /** Looks through all that is excluded, which is given relative to the source. */
  static Exclusions of(Path source, List<Path> excluded, Progress progress) throws IOException {
    Exclusions exclusions = new Exclusions();
    Survey survey = exclusions.new Survey(source.toRealPath(), progress);
    for (Path relative : excluded) {
      Path path = source.resolve(relative);
      exclusions.named.add(path);
      exclusions.own.add(Files.isSymbolicLink(path) ? placeOf(path) : path.toRealPath());
      Files.walkFileTree(path, survey);
    }
    return exclusions;
  }

  boolean names(Path path) {
    return named.contains(path);
  }

  /** The given paths, and the other names that it was asked about. */
  List<Path> met() {
    return Stream.concat(named.stream(), otherNames.stream()).toList();
  }

  /** Whether this is another name of something excluded. */
  boolean covers(Path path, BasicFileAttributes found, Skips skips) throws IOException {
    boolean covered = !named.isEmpty() && isOtherName(path, found, skips);
    if (covered) {
      otherNames.add(path);
    }
    return covered;
  }

  private boolean isOtherName(Path path, BasicFileAttributes found, Skips skips)
      throws IOException {
    Path real = path.toRealPath();
    Set<Path> links = new HashSet<>();
    addLinksFollowed(path.toAbsolutePath(), links);
    if (isWithin(real, own) || links.stream().anyMatch(link -> isWithin(link, own))) {
      return true;
    }
    boolean shared = isWithin(real, linked) || fileKeys.contains(found.fileKey());
    // A link may lead into a second mount, and `cp -al` of a folder of links makes hard links of
    // those.
    shared |= !links.isEmpty() && isWithinByKey(real);
    for (Path link : links) {
      shared |= isWithinByKey(link);
    }
    if (shared) {
      skips.add(path, "it is another name of something that is excluded. Exclude it too");
    }
    return shared;
  }

  /** An excluded file may be a link into a store, where the real path shows nothing of it. */
  private static void addLinksFollowed(Path path, Set<Path> links) throws IOException {
    for (Path step = path; step != null; step = step.getParent()) {
      if (Files.isSymbolicLink(step)) {
        Path link = placeOf(step);
        if (links.add(link)) {
          addLinksFollowed(SymbolicLinks.targetOf(link), links);
        }
      }
    }
  }

  /** Where a link itself lies, with no link above it. */
  private static Path placeOf(Path link) throws IOException {
    return link.resolveSibling("").toRealPath().resolve(link.getFileName());
  }

  private static boolean isWithin(Path path, Set<Path> roots) {
    for (Path above = path; above != null; above = above.getParent()) {
      if (roots.contains(above)) {
        return true;
      }
    }
    return false;
  }

  private boolean isWithinByKey(Path path) throws IOException {
    for (Path above = path; above != null; above = above.getParent()) {
      if (fileKeys.contains(Files.getAttribute(above, "fileKey", NOFOLLOW_LINKS))) {
        return true;
      }
    }
    return false;
  }

  private final class Survey extends SimpleFileVisitor<Path> {
    private final Path realSource;
    private final Progress progress;

    Survey(Path realSource, Progress progress) {
      this.realSource = realSource;
      this.progress = progress;
    }

    @Override
    public FileVisitResult preVisitDirectory(Path folder, BasicFileAttributes found) {
      return fileKeys.add(found.fileKey())
          ? FileVisitResult.CONTINUE
          : FileVisitResult.SKIP_SUBTREE;
    }

    @Override
    public FileVisitResult visitFile(Path file, BasicFileAttributes found) throws IOException {
      Pause.failIfInterrupted();
      progress.addFound(0, 0);
      if (found.isSymbolicLink()) {
        follow(file);
      }
      if (named.contains(file) || linked.contains(file) || hasHardLinks(file)) {
        fileKeys.add(found.fileKey());
      }
      return FileVisitResult.CONTINUE;
    }

    /** Being unreadable is a good reason to be excluded. */
    @Override
    public FileVisitResult visitFileFailed(Path file, IOException failure) {
      return FileVisitResult.CONTINUE;
    }

    /** What lies in the source has a name of its own there, which decides. */
    private void follow(Path link) throws IOException {
      if (Files.exists(link)) {
        Path real = link.toRealPath();
        if (!real.startsWith(realSource) && !realSource.startsWith(real) && linked.add(real)) {
          Files.walkFileTree(real, this);
        }
      }
    }

    private static boolean hasHardLinks(Path file) {
      try {
        return (int) Files.getAttribute(file, "unix:nlink", NOFOLLOW_LINKS) > 1;
      } catch (IOException gone) {
        return true;
      }
    }
  }
}
