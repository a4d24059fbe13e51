package roost.worker.runners;

import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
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

  private final List<Path> all;
  private volatile List<Path> lacking = List.of();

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

  static boolean make(Path folder) {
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
