package roost.cli.nodes;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import roost.client.ConfigFile;

/** Where a metadata node that shares a worker's account keeps everybody's file names. */
final class NeighbourFolders {
  /** systemd sets these. The shipped units have the same ones. */
  private static final List<String> OF_THE_SERVICE = List.of("STATE_DIRECTORY", "LOGS_DIRECTORY");

  private NeighbourFolders() {}

  static List<Path> of(
      ConfigFile file, @Nullable Path workerLogs, Map<String, String> environment) {
    List<Path> folders = new ArrayList<>();
    for (String key : List.of("meta.dir", "meta.log-dir")) {
      file.get(key).map(file.path()::resolveSibling).ifPresent(folders::add);
    }
    if (!folders.isEmpty() && workerLogs != null) {
      folders.add(workerLogs);
    }
    OF_THE_SERVICE.stream()
        .flatMap(variable -> Stream.ofNullable(environment.get(variable)))
        .flatMap(Pattern.compile(":")::splitAsStream)
        .map(Path::of)
        .forEach(folders::add);
    return folders;
  }
}
