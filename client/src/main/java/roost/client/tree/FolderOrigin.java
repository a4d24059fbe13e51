package roost.client.tree;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import roost.client.Progress;
import roost.client.cluster.RoostPaths;

/** A local file or folder, which lands at {@code path}. */
record FolderOrigin(Path root, String path) implements Origin {
  /** An import's source is far away, so its threads mostly wait. */
  private static final int WALK_THREADS = 64;

  @Override
  public void requirePresent() throws IOException {
    if (Files.isDirectory(root)) {
      try (DirectoryStream<Path> names = Files.newDirectoryStream(root)) {
        if (names.iterator().hasNext()) {
          return;
        }
      }
    }
    throw new IOException(
        root + " is empty or is not a folder on this worker. Mount it on every worker.");
  }

  /** The files of a mount that has gone look as if each had been deleted. */
  @Override
  public void requireStillPresent() throws IOException {
    requirePresent();
  }

  @Override
  public boolean holds(Path relative) {
    return Files.exists(root.resolve(relative), NOFOLLOW_LINKS);
  }

  @Override
  public Set<String> walk(List<Path> excluded, Progress progress, Waves waves) throws IOException {
    Skips skips = new Skips(progress);
    Exclusions unwanted = Exclusions.of(root, excluded, progress);
    try (LocalWalk walk = new LocalWalk(root, unwanted, path, WALK_THREADS, skips, progress)) {
      for (var wave = walk.nextWave(); !wave.isEmpty(); wave = walk.nextWave()) {
        waves.accept(wave.parallelStream().map(ImportEntry::of).toList());
      }
    }
    requireStillPresent();
    return unwanted.met().stream()
        .map(file -> RoostPaths.child(path, root.relativize(file).toString()))
        .collect(Collectors.toSet());
  }

  @Override
  public String nameOf(String target) {
    return fileOf(target).toString();
  }

  @Override
  public String identityOf(String target) {
    return fileOf(target).normalize().toString();
  }

  @Override
  public Source sourceOf(ImportEntry entry) {
    FileTime modified = FileTime.from(entry.modified());
    return new SteadyFile(new Source.OnDisk(fileOf(entry.target()), entry.size(), modified));
  }

  @Override
  public InputStream open(ImportEntry entry) throws IOException {
    return Files.newInputStream(fileOf(entry.target()));
  }

  @Override
  public void requireCurrent(ImportEntry entry) throws IOException {
    sourceOf(entry).checkUnchanged();
  }

  @Override
  public long ctimeOf(ImportEntry entry) {
    return entry.version().isEmpty() ? 0 : Long.parseLong(entry.version());
  }

  /** A link to nothing may lead into a mount that is away, so nothing is known of what it held. */
  @Override
  public boolean lacks(String target) throws IOException {
    Path step = root;
    for (Path name : root.relativize(fileOf(target))) {
      if (!LocalWalk.attributes(step).isDirectory()) {
        return true;
      }
      step = step.resolve(name);
      if (Files.notExists(step, NOFOLLOW_LINKS)) {
        return true;
      }
    }
    return LocalWalk.attributes(step).isDirectory();
  }

  private Path fileOf(String target) {
    return target.equals(path) ? root : root.resolve(RoostPaths.below(path, target));
  }
}
