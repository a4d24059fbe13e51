package roost.hadoop;

import java.io.IOException;
import org.apache.hadoop.conf.Configuration;
import roost.client.RoostClient;

/** Keeps jobs that write to Roost from sharing pending files. */
final class Committers {
  private static final String FACTORY = "mapreduce.outputcommitter.factory.scheme.roost";
  private static final String PARQUET = "spark.sql.parquet.output.committer.class";

  /** Committers go by name here, since {@code hadoop fs} may lack MapReduce's classes. */
  private static final String HADOOPS =
      "org.apache.hadoop.mapreduce.lib.output.FileOutputCommitter";

  private static final String SHARED = "/_temporary/";

  private Committers() {}

  /**
   * A job opens its file system before it chooses a committer, and Hadoop gives new defaults to the
   * configurations that exist. They would outrank {@code core-site.xml}, hence the conditions.
   */
  static void makeDefault(Configuration conf) {
    if (conf.get(FACTORY) == null) {
      Configuration.addDefaultResource("roost/hadoop/committer-default.xml");
    }
    if (conf.get(PARQUET) == null) {
      Configuration.addDefaultResource("roost/hadoop/parquet-default.xml");
    }
  }

  /**
   * Hadoop's committers begin by making a folder in {@code _temporary}, and end by removing that.
   */
  static void checkNewFolder(String path, RoostClient client) throws IOException {
    if (!path.contains(SHARED)) {
      return;
    }
    if (Callers.setUpSparkTable() && !Callers.setUpWith("roost.hadoop.TableCommitter")) {
      throw new IOException(
          ("Cannot make %s. Spark is set to use a committer whose jobs share that folder, which can lose or"
                  + " double rows. Leave spark.sql.sources.outputCommitterClass and mapreduce.outputcommitter.factory.class"
                  + " unset, and %s too, or set the last to %s.")
              .formatted(path, PARQUET, "roost.hadoop.ParquetCommitter"));
    }
    if (Callers.setUpWith(HADOOPS) && client.exists(path)) {
      throw new IOException(
          "%s holds the pending files of another job, which this one would take for its own. Wait for that job, or remove the folder if it has died."
              .formatted(path));
    }
  }
}
