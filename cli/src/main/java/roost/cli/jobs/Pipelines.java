package roost.cli.jobs;

import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.zip.ZipFile;
import roost.api.Job;
import roost.api.Partitioner;
import roost.api.Pipeline;

/** What must be settled about a pipeline before its job is submitted. */
final class Pipelines {
  private Pipelines() {}

  /** Refuses steps that can't work together. {@code reduces} is false if the job is map-only. */
  static void requireSound(Pipeline<?, ?, ?> pipeline, boolean reduces) {
    boolean ranged = pipeline.partitioner() instanceof Partitioner.ByRange;
    String reducer = pipeline.reducer() == null ? "a reducer" : "--reduces 1 or more";
    if (pipeline.check() != null) {
      require(reduces, "has a check", reducer);
      require(ranged, "has a check", "Partitioner.ByRange");
    }
    if (pipeline.gatherer() != null) {
      require(reduces, "has a gatherer", reducer);
    }
    if (pipeline.keptVersion() != null) {
      require(reduces, "keeps its map output", reducer);
      require(ranged, "keeps its map output", "Partitioner.ByRange");
      require(pipeline.combiner() == null, "keeps its map output", "to do without a combiner");
    }
  }

  private static void require(boolean met, String step, String need) {
    if (!met) {
      throw new IllegalArgumentException("This job " + step + ", so it needs " + need);
    }
  }

  /**
   * Names all that a kept pipeline's map output depends on, apart from its input. Empty for other
   * pipelines. A job's loader is named for its jar's content.
   */
  static String keptForm(Job job, Pipeline<?, ?, ?> pipeline) throws IOException {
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
