package roost.hadoop;

import java.util.List;
import java.util.Set;

/**
 * What Hadoop's tools tell a file system only through the call stack. If a method is renamed, the
 * answer is no, and {@code ConnectorTest} fails.
 */
final class Callers {
  /** Hadoop's copy loops close a finished stream themselves, and have a failed one cleaned up. */
  static final Set<String> COPY_LOOPS =
      Set.of(
          "org.apache.hadoop.io.IOUtils.copyBytes",
          "org.apache.hadoop.tools.mapred.RetriableFileCopyCommand.copyBytes");

  static final Set<String> CLEANUPS =
      Set.of(
          "org.apache.hadoop.io.IOUtils.cleanupWithLogger",
          "org.apache.hadoop.io.IOUtils.closeStream");

  static final String UPDATE_CHECK = "org.apache.hadoop.tools.mapred.CopyMapper.canSkip";
  static final String LISTER =
      "org.apache.hadoop.tools.SimpleCopyListing$FileStatusProcessor.processItem";

  private static final String SPARKS_WRITER_OF_RDDS =
      "org.apache.spark.internal.io.SparkHadoopWriter";

  private Callers() {}

  /** Those loops never abort. See journal/bugs/cut-file-saved.md. */
  static boolean cleanUpFailedCopy() {
    return methods().stream()
        .dropWhile(method -> !CLEANUPS.contains(method))
        .dropWhile(CLEANUPS::contains)
        .limit(1)
        .anyMatch(COPY_LOOPS::contains);
  }

  /** Then checksums that differ only make DistCp copy the file. After a copy, they fail it. */
  static boolean decideWhetherToUpdate() {
    return methods().contains(UPDATE_CHECK);
  }

  static boolean dropWhatTheyCannotList() {
    return methods().contains(LISTER);
  }

  /** Unlike Spark's RDDs and Hadoop's jobs, these write to folders that exist. */
  static boolean setUpSparkTable() {
    List<String> methods = methods();
    return methods.stream().anyMatch(method -> method.endsWith(".setupJob"))
        && methods.stream().noneMatch(method -> method.startsWith(SPARKS_WRITER_OF_RDDS))
        && methods.stream()
            .anyMatch(method -> method.startsWith("org.apache.spark.sql.execution.datasources."));
  }

  static boolean setUpWith(String committer) {
    return methods().contains(committer + ".setupJob");
  }

  private static List<String> methods() {
    return StackWalker.getInstance()
        .walk(
            frames ->
                frames.map(frame -> frame.getClassName() + "." + frame.getMethodName()).toList());
  }
}
