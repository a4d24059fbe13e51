package roost.cli.cohorts;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import roost.cli.Connection;
import roost.cli.SizeConverter;
import roost.cli.files.TransferProgress;
import roost.client.RoostClient;
import roost.cohort.CohortWriter;
import roost.cohort.Shape;
import roost.wire.RoostException;
import roost.wire.proto.ErrorCode;

/** {@code roost generate}. */
@Command(
    name = "generate",
    description = "Write a made-up cohort: DIR/vcf, DIR/pheno.tsv and DIR/cohort.properties.",
    footer = "%nExample:%n  roost generate /tmp/cohort --shape night --bytes 2g --seed 7")
public final class GenerateCommand implements Callable<Integer> {
  @Parameters(paramLabel = "DIR", description = "A local folder to make.")
  Path dir = Path.of("");

  @Option(names = "--shape", description = "demo, small, many, night or full. Default: demo.")
  String shape = "demo";

  @Option(names = "--seed", description = "The same seed gives the same files. Default: 1.")
  long seed = 1;

  @Option(
      names = "--bytes",
      paramLabel = "SIZE",
      converter = SizeConverter.class,
      description = "About how much to write, in place of the shape's size.")
  @Nullable Long bytes;

  @Option(names = "--files", paramLabel = "N", description = "In place of the shape's number.")
  @Nullable Integer files;

  @Option(names = "--samples", paramLabel = "N", description = "In place of the shape's number.")
  @Nullable Integer samples;

  @Option(names = "--flat", description = "Put all genotype files in one folder.")
  boolean flat;

  @Option(
      names = "--put",
      paramLabel = "PATH",
      description = "Write PATH/vcf and PATH/pheno.tsv in a cluster. DIR gets no genotype files.")
  @Nullable String put;

  @Mixin Connection connection = new Connection();

  @Override
  public Integer call() throws IOException {
    Shape base = Shape.named(shape);
    Shape sized =
        base.sized(
            Objects.requireNonNullElse(bytes, base.bytes()),
            Objects.requireNonNullElse(files, base.files()),
            Objects.requireNonNullElse(samples, base.samples()));
    CohortWriter.Written written =
        put == null
            ? CohortWriter.write(sized, seed, dir, flat, CohortWriter.localSink(dir))
            : writeToCluster(sized, put);
    System.err.printf(
        "Wrote %,d bytes in %,d files: %,d samples, %,d variants.%n",
        written.bytes(), sized.files(), sized.samples(), written.variants());
    System.out.println(String.join(" ", sized.scanArguments()));
    return 0;
  }

  private CohortWriter.Written writeToCluster(Shape sized, String path) throws IOException {
    try (RoostClient client = connection.open();
        TransferProgress progress = new TransferProgress()) {
      if (client.exists(path)) {
        throw new RoostException(
            ErrorCode.ALREADY_EXISTS, path + " exists. Give --put a path that is free.");
      }
      CohortWriter.Written written =
          CohortWriter.write(sized, seed, dir, flat, new ClusterSink(client, path, progress));
      client.put(dir.resolve(CohortWriter.TABLE), path + "/" + CohortWriter.TABLE);
      return written;
    }
  }
}
