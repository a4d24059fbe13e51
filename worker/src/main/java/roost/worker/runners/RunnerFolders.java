package roost.worker.runners;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.io.function.Uncheck;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import roost.folders.Trees;

/**
 * One runner's folders, one on each disk. The worker changes their insides only before the runner
 * starts and after it has gone, since a task could swap any part for a link.
 */
final class RunnerFolders {
  static final List<String> TEMPORARY = List.of("/tmp", "/var/tmp");

  private static final Logger LOG = LoggerFactory.getLogger(RunnerFolders.class);
  private static final String JVMS_OWN = "hsperfdata_";

  private final List<Path> all;
  private volatile List<Path> lacking = List.of();
  private volatile Set<Path> mountPoints = Set.of();

  RunnerFolders(List<Path> all) {
    this.all = all;
  }

  /** Returns those that could be made. A full disk may refuse. */
  List<Path> make() {
    List<Path> made = all.stream().filter(RunnerFolders::make).toList();
    lacking = all.stream().filter(folder -> !made.contains(folder)).toList();
    return made;
  }

  boolean canMakeMore() {
    return lacking.stream().anyMatch(RunnerFolders::make);
  }

  /** What a runner with this folder may see in place of one of the machine's temporary folders. */
  static Path standIn(Path own, String temporary) {
    return own.resolve("temporary" + temporary.replace('/', '-'));
  }

  /** Call it before the first task. A worker's folder under /tmp has a mount point there. */
  void noteMountPoints() {
    try (Stream<Path> present = temporaryFiles()) {
      mountPoints = present.collect(Collectors.toSet());
    } catch (UncheckedIOException e) {
      LOG.warn("Cannot list a runner's temporary folders: {}", e.toString());
    }
  }

  boolean holdTemporaryFiles() {
    try (Stream<Path> present = temporaryFiles()) {
      return !present.allMatch(mountPoints::contains);
    } catch (UncheckedIOException e) {
      return true;
    }
  }

  @SuppressWarnings("StreamResourceLeak") // flatMap closes each.
  private Stream<Path> temporaryFiles() {
    return all.stream()
        .flatMap(own -> TEMPORARY.stream().map(temporary -> standIn(own, temporary)))
        .filter(folder -> !Files.notExists(folder))
        .flatMap(
            folder ->
                Uncheck.get(() -> Files.walk(folder))
                    .filter(path -> !folder.relativize(path).toString().startsWith(JVMS_OWN)));
  }

  private static boolean make(Path folder) {
    File file = folder.toFile();
    return file.mkdirs() || file.isDirectory();
  }

  void remove() {
    for (Path folder : all) {
      try {
        Trees.delete(folder);
      } catch (IOException e) {
        LOG.warn("Cannot remove {} before the next start: {}", folder, e.toString());
      }
    }
  }
}
