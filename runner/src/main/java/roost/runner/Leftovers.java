package roost.runner;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import java.io.IOException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Tells whether tasks have left something in a runner's own namespaces that a later job would meet:
 * a file of any kind, other permissions, a message queue, a System V object or a process.
 */
final class Leftovers {
  private static final List<String> FOLDERS =
      List.of("/tmp", "/var/tmp", "/dev/shm", "/dev/mqueue");
  private static final List<String> SYSTEM_V_TABLES =
      List.of("/proc/sysvipc/shm", "/proc/sysvipc/sem", "/proc/sysvipc/msg");
  private static final int MOUNT_POINT_FIELD = 4;
  private static final int MOST_AT_FIRST = 1000;

  /** By the umask. */
  private static final Set<Object> JVM_FOLDER_MODES = Set.of(040755, 040700);

  private final Set<String> mountPoints;
  private final Set<String> atFirst;

  /** Call it before the first task. */
  Leftovers() throws IOException {
    mountPoints =
        new String(Files.readAllBytes(Path.of("/proc/self/mountinfo")), UTF_8)
            .lines()
            .map(line -> line.split(" ", -1)[MOUNT_POINT_FIELD].translateEscapes())
            .collect(Collectors.toSet());
    atFirst = look(MOST_AT_FIRST);
  }

  boolean exist() {
    try {
      return !look(atFirst.size() + 1).equals(atFirst);
    } catch (IOException | DirectoryIteratorException e) {
      return true;
    }
  }

  /** Any JVM that a task runs leaves this folder, empty. It tells a later job nothing. */
  static boolean isLeftByEveryJvm(Path path) throws IOException {
    return path.endsWith("hsperfdata_" + System.getProperty("user.name"))
        && JVM_FOLDER_MODES.contains(Files.getAttribute(path, "unix:mode", NOFOLLOW_LINKS))
        && isEmpty(path);
  }

  private static boolean isEmpty(Path folder) throws IOException {
    try (DirectoryStream<Path> children = Files.newDirectoryStream(folder)) {
      return !children.iterator().hasNext();
    }
  }

  /** Processes come first, since one that ends during the look may still leave something. */
  private Set<String> look(int enough) throws IOException {
    Set<String> found = new HashSet<>();
    ProcessHandle.allProcesses().forEach(process -> found.add("process " + process.pid()));
    for (Path table : existing(SYSTEM_V_TABLES)) {
      found.addAll(Files.readAllLines(table));
    }
    for (Path folder : existing(FOLDERS)) {
      walk(folder.toRealPath(), found, enough);
    }
    return found;
  }

  private static List<Path> existing(List<String> paths) {
    return paths.stream().map(Path::of).filter(Files::exists).toList();
  }

  /** A worker's folder may be mounted in a temporary one, and is no part of it. */
  private void walk(Path path, Set<String> found, int enough) throws IOException {
    found.add(Files.getAttribute(path, "unix:mode", NOFOLLOW_LINKS) + " " + path);
    if (Files.isDirectory(path, NOFOLLOW_LINKS)) {
      try (DirectoryStream<Path> children = Files.newDirectoryStream(path)) {
        for (Path child : children) {
          if (found.size() >= enough) {
            return;
          }
          if (mountPoints.contains(child.toString())) {
            found.add(child.toString());
          } else if (!isLeftByEveryJvm(child)) {
            walk(child, found, enough);
          }
        }
      }
    }
  }
}
