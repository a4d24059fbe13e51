import java.util.List;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.spark.scheduler.SparkListener;
import org.apache.spark.scheduler.SparkListenerTaskEnd;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;

/** The job that {@code check} submits. Its arguments are the process ids of the nodes to kill. */
public final class ParquetCheck extends SparkListener {
  private static final String TABLE = "roost:///tables/variants";
  private static final int ROWS = 1_000_000;
  private static final int TASKS = 20;

  private final SparkSession spark = SparkSession.builder().getOrCreate();
  private final AtomicInteger reads = new AtomicInteger();
  private final AtomicInteger localReads = new AtomicInteger();
  private final AtomicInteger failures = new AtomicInteger();
  private final AtomicInteger killed = new AtomicInteger();
  private volatile List<String> victims = List.of();

  public static void main(String[] nodes) throws Exception {
    ParquetCheck check = new ParquetCheck();
    try (SparkSession spark = check.spark) {
      spark.sparkContext().addSparkListener(check);
      spark.conf().set("spark.sql.files.maxPartitionBytes", "4m"); // A task for each file.
      check.run(List.of(nodes));
    }
  }

  private void run(List<String> nodes) throws TimeoutException {
    rows(0, ROWS).write().partitionBy("chrom").parquet(TABLE);
    verify("write", ROWS);

    victims = nodes;
    rows(ROWS, 2 * ROWS).write().mode("append").partitionBy("chrom").parquet(TABLE);
    verify("append while a worker and the leader die", 2 * ROWS);
    if (killed.get() != nodes.size()) {
      throw new AssertionError("Killed " + killed + " of " + nodes);
    }

    rows(0, ROWS / 2)
        .write()
        .mode("overwrite")
        .option("partitionOverwriteMode", "dynamic")
        .partitionBy("chrom")
        .parquet(TABLE);
    verify("dynamic overwrite", ROWS / 2);

    rows(0, ROWS)
        .write()
        .mode("overwrite")
        .option("mapreduce.fileoutputcommitter.algorithm.version", 2)
        .partitionBy("chrom")
        .parquet(TABLE);
    verify("overwrite with committer 2", ROWS);
  }

  private Dataset<Row> rows(long first, long end) {
    return spark
        .range(first, end, 1, TASKS)
        .selectExpr("id", "int(id % 3) AS chrom", "sha2(string(id), 256) AS text");
  }

  private void verify(String step, long rows) throws TimeoutException {
    String[] digest = {"count(*)", "bit_xor(xxhash64(id, chrom, text))"};
    Row expected = rows(0, rows).selectExpr(digest).first();
    spark.sparkContext().listenerBus().waitUntilEmpty();
    reads.set(0);
    localReads.set(0);
    Row found = spark.read().parquet(TABLE).selectExpr(digest).first();
    spark.sparkContext().listenerBus().waitUntilEmpty();
    if (!found.equals(expected)) {
      throw new AssertionError(step + ": read " + found + ", and expected " + expected);
    }
    System.out.printf(
        "%s: %d rows are right. %s of %s tasks read beside their data. %s tasks have failed%n",
        step, rows, localReads, reads, failures);
    if (localReads.get() <= 0.95 * reads.get()) {
      throw new AssertionError("Too few tasks ran beside their data");
    }
  }

  @Override
  public void onTaskEnd(SparkListenerTaskEnd task) {
    victims.forEach(this::kill);
    victims = List.of();
    if (!task.taskInfo().successful()) {
      failures.incrementAndGet();
    } else if (task.taskMetrics().inputMetrics().bytesRead() > 0) {
      reads.incrementAndGet();
      localReads.addAndGet(task.taskInfo().taskLocality().toString().equals("NODE_LOCAL") ? 1 : 0);
    }
  }

  private void kill(String pid) {
    if (ProcessHandle.of(Long.parseLong(pid)).orElseThrow().destroyForcibly()) {
      killed.incrementAndGet();
    }
  }
}
