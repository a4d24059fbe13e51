package roost.throttle;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/**
 * Gives a runner a budget file as an open descriptor, which it closes once it has mapped the file.
 * So jobs need no right to the file, and are left no way to it.
 */
public enum Handover {
  DISKS(8),
  UPLINK(9);

  private final int descriptor;

  Handover(int descriptor) {
    this.descriptor = descriptor;
  }

  /** The command line that runs {@code command} with the file open. */
  public List<String> to(List<String> command, Path file) {
    String script = "exec \"$@\" " + descriptor + "<>\"$0\"";
    return Stream.concat(Stream.of("bash", "-c", script, file.toString()), command.stream())
        .toList();
  }

  /** Where the runner finds it. */
  public Path path() {
    return Path.of("/proc/self/fd/" + descriptor);
  }

  /** Closes the descriptor behind this path, if it was handed over. */
  public static void close(String path) {
    for (Handover each : values()) {
      if (each.path().toString().equals(path)) {
        Libc.close(each.descriptor);
      }
    }
  }
}
