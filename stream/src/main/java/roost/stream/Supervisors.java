package roost.stream;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;

/** The bash scripts that start users' programs, and end them when the runner dies. */
public final class Supervisors {
  /** A shell adds this to the signal that ended a process. */
  public static final int SIGNALLED = 128;

  private static final int LAST_SIGNAL = 64;
  private static final int CANNOT_START = 125;

  /** TRAP, ABRT, FPE, SEGV and PIPE. */
  private static final Set<Integer> OWN_SIGNALS = Set.of(5, 6, 8, 11, 13);

  private Supervisors() {}

  /** A resource beside a class. */
  public static String script(Class<?> beside, String name) {
    try (InputStream script = beside.getResourceAsStream(name)) {
      return new String(Objects.requireNonNull(script).readAllBytes(), UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Describes a process that runs a script in a new session, and gets TERM when this thread ends.
   *
   * @param arguments from {@code $0} on
   */
  public static ProcessBuilder prepare(String script, List<String> arguments, Path folder) {
    List<String> line =
        new ArrayList<>(
            List.of(
                "setsid", "/usr/bin/setpriv", "--pdeathsig", "TERM", "/bin/bash", "-c", script));
    line.addAll(arguments);
    ProcessBuilder process = new ProcessBuilder(line).directory(folder.toFile());
    Map<String, String> environment = process.environment();
    // The same on every worker, and by the weakest variable, so that any --cmdenv overrides it.
    environment.keySet().removeIf(name -> name.startsWith("LC_") || name.equals("LANGUAGE"));
    environment.put("LANG", "C.UTF-8");
    environment.put("TMPDIR", folder.toString());
    return process;
  }

  /** Whether a program could not be started, or got a signal that is not for its own mistake. */
  public static boolean mayBeTheMachinesFault(int status) {
    int signal = status - SIGNALLED;
    return status >= CANNOT_START
        && signal != 0
        && signal <= LAST_SIGNAL
        && !OWN_SIGNALS.contains(signal);
  }

  /** The signal that a status stands for, or 0. */
  public static int signalOf(int status) {
    return status > SIGNALLED && status <= SIGNALLED + LAST_SIGNAL ? status - SIGNALLED : 0;
  }

  /** Words to follow a program's name. */
  public static String describeExit(int status) {
    String hint =
        switch (status) {
          case 126 -> " (not executable)";
          case 127 -> " (not found: send scripts with --file)";
          default -> signalOf(status) == 0 ? "" : " (signal " + signalOf(status) + ")";
        };
    return "exited with status " + status + hint;
  }

  /** Reads {@code --cmdenv}'s settings. */
  public static Map<String, String> variables(List<String> settings) {
    Map<String, String> variables = new TreeMap<>();
    for (String setting : settings) {
      int equals = setting.indexOf('=');
      if (equals < 1) {
        throw new IllegalArgumentException("Write --cmdenv as NAME=VALUE, not " + setting);
      }
      variables.put(setting.substring(0, equals), setting.substring(equals + 1));
    }
    return variables;
  }
}
