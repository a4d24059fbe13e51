package roost.cli.jobs;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import roost.wire.RoostException;
import roost.wire.Versions;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.Software;
import roost.wire.proto.UpgradeState;

/**
 * Keeps a job's options from workers of a release that would pass over them. An option that no
 * release has had needs this build, so a new one can't be forgotten.
 */
final class ReleasedOptions {
  interface Cluster {
    UpgradeState upgradeState() throws IOException;
  }

  private ReleasedOptions() {}

  static void require(String command, Collection<String> options, Cluster cluster)
      throws IOException {
    Map<String, Integer> formats = formatsOf(command);
    List<String> recent =
        options.stream()
            .distinct()
            .filter(option -> formatOf(option, formats) > Versions.OLDEST_ACTIVE_FORMAT)
            .toList();
    if (recent.isEmpty()) {
      return;
    }
    int oldest = oldestWorker(cluster.upgradeState());
    List<String> unknown =
        recent.stream().filter(option -> formatOf(option, formats) > oldest).toList();
    if (!unknown.isEmpty()) {
      throw new RoostException(
          ErrorCode.UNAVAILABLE,
          "Some workers run an older Roost, which lacks %s. No job was submitted. Ask an admin to upgrade them"
              .formatted(String.join(" and ", unknown)));
    }
  }

  private static int formatOf(String option, Map<String, Integer> formats) {
    return formats.getOrDefault(option, Versions.format());
  }

  /** A silent worker has no format here, and doesn't decide which code a job gets. */
  private static int oldestWorker(UpgradeState state) {
    int oldest =
        state.getWorkersMap().values().stream()
            .mapToInt(Software::getFormat)
            .filter(format -> format > 0)
            .min()
            .orElse(0);
    return Math.max(oldest, state.getActiveFormat());
  }

  private static Map<String, Integer> formatsOf(String command) throws IOException {
    Map<String, Integer> formats = new HashMap<>();
    try (InputStream list = ReleasedOptions.class.getResourceAsStream("released-options.txt")) {
      for (String line :
          new String(Objects.requireNonNull(list).readAllBytes(), UTF_8).lines().toList()) {
        List<String> words = List.of(line.split(" ", -1));
        if (!line.startsWith("#") && words.get(1).equals(command)) {
          int format = Integer.parseInt(words.getFirst());
          words.subList(2, words.size()).forEach(option -> formats.put(option, format));
        }
      }
    }
    return formats;
  }
}
