package org.apache.spark.internal.io;

import java.io.IOException;
import org.apache.hadoop.mapreduce.JobContext;
import org.apache.hadoop.mapreduce.OutputCommitter;

/** Stands in for Spark's writer of RDDs, which the connector knows by the start of its name. */
public final class SparkHadoopWriterStandIn {
  private SparkHadoopWriterStandIn() {}

  public static void setUp(OutputCommitter committer, JobContext job) throws IOException {
    committer.setupJob(job);
  }
}
