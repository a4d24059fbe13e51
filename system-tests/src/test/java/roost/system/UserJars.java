package roost.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.spi.ToolProvider;

/** Builds jobs as their authors would. */
final class UserJars {
  private UserJars() {}

  /** Of classes in {@code user-jobs}, of which the first is the jar's main class. */
  static Path build(Path scratch, String... names) {
    Path jar = scratch.resolve("jobs.jar");
    String classes = scratch.resolve("classes").toString();
    List<String> javac =
        new ArrayList<>(List.of("-cp", System.getProperty("java.class.path"), "-d", classes));
    List.of(names).forEach(name -> javac.add("src/test/resources/user-jobs/" + name + ".java"));
    tool("javac", javac.toArray(String[]::new));
    tool("jar", "-c", "-f", jar.toString(), "-e", names[0], "-C", classes, ".");
    return jar;
  }

  static void tool(String name, String... args) {
    assertThat(ToolProvider.findFirst(name).orElseThrow().run(System.out, System.err, args))
        .isZero();
  }
}
