package roost.cli.jobs;

import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.zip.ZipFile;
import roost.api.Job;
import roost.api.Pipeline;

/** Names all that a kept pipeline's map output depends on, apart from its input. */
final class KeptForm {
  private KeptForm() {}

  /** Empty for other pipelines. A job's loader is named for its jar's content. */
  static String of(Job job, Pipeline<?, ?, ?> pipeline) throws IOException {
    String version = pipeline.keptVersion();
    Class<?> type = job.getClass();
    return version == null
        ? ""
        : String.join(" ", build(), type.getClassLoader().getName(), type.getName(), version);
  }

  /** A hash of Roost's own code, which a rebuild alone doesn't change. */
  private static String build() throws IOException {
    Set<String> entries = new TreeSet<>();
    for (String jar : System.getProperty("java.class.path").split(File.pathSeparator, -1)) {
      if (new File(jar).getName().matches("roost-.*\\.jar")) {
        try (ZipFile zip = new ZipFile(jar)) {
          zip.stream()
              .filter(entry -> entry.getName().endsWith(".class"))
              .forEach(entry -> entries.add(entry.getName() + " " + entry.getCrc()));
        }
      }
    }
    return UUID.nameUUIDFromBytes(entries.toString().getBytes(StandardCharsets.UTF_8)).toString();
  }
}
