package roost.cli;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** Command lines for child JVMs, with the code and the option files of this installation. */
public final class Jvm {
  private Jvm() {}

  /** Starts {@code mainClass} with the options in {@code jvm/ROLE.options}, then {@code extra}. */
  public static List<String> command(String role, List<String> extra, Class<?> mainClass) {
    String home = home();
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.add("@" + Path.of(home, "jvm", "common.options"));
    command.add("@" + Path.of(home, "jvm", role + ".options"));
    Path startUpCache = Path.of(home, role + ".aot");
    if (Files.exists(startUpCache)) {
      command.add("-XX:AOTCache=" + startUpCache);
    }
    if (role.equals("runner")) {
      command.add("-Xbootclasspath/a:" + Path.of(home, "lib", "boot", "vector.jar"));
    }
    command.addAll(extra);
    command.addAll(List.of("-Droost.home=" + home, "-cp", home + "/lib/*", mainClass.getName()));
    return command;
  }

  /** The folders that those command lines need. */
  public static List<Path> installation() {
    return List.of(Path.of(home()), Path.of(System.getProperty("java.home")));
  }

  private static String home() {
    return Objects.requireNonNull(System.getProperty("roost.home"), "Start Roost with bin/roost");
  }
}
