package roost.faults.nemesis;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Runs the system's tools. */
final class Shell {
  private Shell() {}

  /** Runs a bash script with the arguments as $1, $2 and so on, and returns what it printed. */
  static String run(String script, Object... args) throws IOException, InterruptedException {
    List<String> command = new ArrayList<>(List.of("bash", "-ec", script, "faults"));
    for (Object arg : args) {
      command.add(arg.toString());
    }
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    String printed = new String(process.getInputStream().readAllBytes(), UTF_8).strip();
    if (process.waitFor() != 0) {
      throw new IllegalStateException(command + " failed: " + printed);
    }
    return printed;
  }
}
