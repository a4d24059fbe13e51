package roost.worker.runners;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * The worker's mounts that don't propagate: a confined runner has them as they were at its start.
 */
record PrivateMounts(List<String> lines) {
  static PrivateMounts now() {
    try {
      return new PrivateMounts(
          Files.readAllLines(Path.of("/proc/self/mountinfo"), ISO_8859_1).stream()
              .filter(line -> !line.contains(" shared:"))
              .toList());
    } catch (IOException e) {
      // Differs from any table that could be read, which at worst costs a new runner.
      return new PrivateMounts(List.of(e.toString()));
    }
  }
}
