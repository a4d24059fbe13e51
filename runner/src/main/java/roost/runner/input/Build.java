package roost.runner.input;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.zip.ZipFile;

/** The build of Roost that this process runs. */
public final class Build {
  private static final String ID = hash();

  private Build() {}

  /** A hash of Roost's own code, which a rebuild alone doesn't change. */
  public static String id() {
    return ID;
  }

  private static String hash() {
    Set<String> entries = new TreeSet<>();
    for (String jar : System.getProperty("java.class.path").split(File.pathSeparator, -1)) {
      if (new File(jar).getName().matches("roost-.*\\.jar")) {
        try (ZipFile zip = new ZipFile(jar)) {
          zip.stream()
              .filter(entry -> entry.getName().endsWith(".class"))
              .forEach(entry -> entries.add(entry.getName() + " " + entry.getCrc()));
        } catch (IOException e) {
          throw new UncheckedIOException(e);
        }
      }
    }
    return UUID.nameUUIDFromBytes(entries.toString().getBytes(StandardCharsets.UTF_8)).toString();
  }
}
