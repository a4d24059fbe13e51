package roost.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.spi.ToolProvider;
import java.util.stream.Stream;

/**
 * Stands in for the next release: this build with a higher protocol and format, and other job code.
 */
final class NextBuild {
  private NextBuild() {}

  static Path make(Path scratch) throws IOException {
    Path current = TestCluster.CHECKOUT.resolve("build/current").toRealPath();
    Path next = scratch.resolve("next");
    try (Stream<Path> files = Files.walk(current)) {
      for (Path file : files.filter(file -> !file.toString().endsWith(".aot")).toList()) {
        Files.copy(file, next.resolve(current.relativize(file)), LinkOption.NOFOLLOW_LINKS);
      }
    }
    String versions =
        Files.readString(
                TestCluster.CHECKOUT.resolve("wire/src/main/java/roost/wire/Versions.java"))
            .replaceAll("( int (PROTOCOL|FORMAT) = \\d+);", "$1 + 1;");
    compileInto(next, "wire", "Versions", versions);
    compileInto(next, "scan", "Added", "package roost.scan; final class Added {}");
    return next;
  }

  private static void compileInto(Path installation, String module, String name, String source)
      throws IOException {
    Path work = Files.createDirectory(installation.resolveSibling("next-" + module));
    Path file = Files.writeString(work.resolve(name + ".java"), source);
    Path classes = work.resolve("classes");
    run("javac", "-proc:none", "-cp", System.getProperty("java.class.path"), "-d", classes, file);
    try (DirectoryStream<Path> jars =
        Files.newDirectoryStream(installation.resolve("lib"), "roost-" + module + "-*.jar")) {
      run("jar", "--update", "--file", jars.iterator().next(), "-C", classes, ".");
    }
  }

  private static void run(String tool, Object... args) {
    String[] words = Stream.of(args).map(Object::toString).toArray(String[]::new);
    assertThat(ToolProvider.findFirst(tool).orElseThrow().run(System.out, System.err, words))
        .isZero();
  }
}
