package roost.cli.cohorts;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import roost.cli.files.TransferProgress;
import roost.cli.options.Connection;
import roost.cli.options.SizeConverter;
import roost.client.RoostClient;
import roost.cohort.CohortFile;
import roost.cohort.CohortWriter;
import roost.cohort.Hits;
import roost.cohort.Part;
import roost.cohort.Recipe;
import roost.cohort.Shape;
import roost.cohort.Traits;
import roost.wire.RoostException;
import roost.wire.proto.ErrorCode;

/** {@code roost generate}. */
@Command(
    name = "generate",
    description = "Write a made-up cohort: DIR/vcf, DIR/pheno.tsv and DIR/cohort.properties.",
    footer = "%nExample:%n  roost generate /tmp/cohort --shape night --bytes 8g --seed 7")
public final class GenerateCommand implements Callable<Integer> {
  @Parameters(paramLabel = "DIR", description = "A local folder to make.")
  Path dir = Path.of("");

  @Option(
      names = "--shape",
      description =
          "demo, families, small, many, night, genomes, calls, biobank, imputed, regions or full. Default: demo.")
  String shape = "demo";

  @Option(names = "--seed", description = "The same seed gives the same files. Default: 1.")
  long seed = 1;

  @Option(
      names = "--bytes",
      paramLabel = "SIZE",
      converter = SizeConverter.class,
      description = "About how much to write, in place of the shape's size.")
  @Nullable Long bytes;

  @Option(names = "--variants", paramLabel = "N", description = "In place of --bytes.")
  @Nullable Integer variants;

  @Option(names = "--files", paramLabel = "N", description = "In place of the shape's number.")
  @Nullable Integer files;

  @Option(names = "--samples", paramLabel = "N", description = "In place of the shape's number.")
  @Nullable Integer samples;

  @Option(
      names = "--linear",
      paramLabel = "N",
      description = "Linear phenotypes, PHENO1 and on. Default: 1.")
  int linear = Traits.ONE.linear();

  @Option(
      names = "--case-control",
      paramLabel = "N",
      description = "Case/control phenotypes, CASE1 and on. Default: 0.")
  int caseControl = Traits.ONE.caseControl();

  @Option(
      names = "--pheno-missing",
      paramLabel = "SHARE",
      description = "The share of samples that each phenotype lacks. Default: 0.03.")
  double phenoMissing = Traits.ONE.missing();

  @Option(
      names = "--case-rate",
      paramLabel = "SHARE",
      description = "The share of cases. Default: 0.01.")
  double caseRate = Traits.ONE.caseRate();

  @Option(
      names = "--phenome",
      description = "Give the diseases case rates from 0.002 to 0.3, and every tenth to one sex.")
  boolean phenome;

  @Option(
      names = "--hits",
      paramLabel = "WHERE",
      description =
          "For the shapes biobank and imputed: crowded, spread or none. Default: crowded.")
  String hits = "crowded";

  @Option(
      names = "--diverse",
      description =
          "For those two shapes: five ancestries, skewed measurements, and calls missing by status.")
  boolean diverse;

  @Option(
      names = "--night",
      paramLabel = "N",
      description =
          "Write only what night N adds: 2%% more samples, and a new table. DIR/withdrawn.txt names"
              + " the folders to remove. Give the first night's shape, size and seed.")
  int night = 1;

  @Option(
      names = "--part",
      paramLabel = "I/N",
      description = "Write only part I of the genotype files, from 1 to N. Part 0 is all else.")
  @Nullable String part;

  @Option(names = "--flat", description = "Put all genotype files in one folder.")
  boolean flat;

  @Option(
      names = "--put",
      paramLabel = "PATH",
      description =
          "Write PATH/vcf and PATH/pheno.tsv (phenoN.tsv on night N) in a cluster."
              + " DIR gets no genotype files.")
  @Nullable String put;

  @Option(
      names = "--here",
      description = "With --put, where every machine writes a part: keep its first copy there.")
  boolean here;

  @Mixin Connection connection = new Connection();

  @Override
  public Integer call() throws IOException {
    if (flat && night > 1) {
      throw new IllegalArgumentException("A later night withdraws folders, so it can't be --flat");
    }
    Traits traits =
        new Traits(linear, caseControl, phenoMissing, caseRate, phenome, Hits.named(hits), diverse);
    Recipe sized = Recipe.of(Shape.of(shape, bytes, files, samples, traits), seed, night);
    Recipe recipe = variants == null ? sized : sized.withVariants(variants);
    Part share = Part.parse(part == null ? "1/1" : part);
    boolean withTable = part == null || share.number() == 0;
    CohortWriter.prepare(dir);
    if (withTable) {
      CohortWriter.writeTable(recipe, dir);
    }
    Stream<CohortFile> genotypes = CohortWriter.files(recipe, share, flat);
    long written =
        put == null ? CohortWriter.write(genotypes, dir) : put(genotypes, withTable, put);
    System.err.printf(
        "Wrote %,d bytes of genotypes. The cohort starts with %,d files, %,d samples and %,d variants.%n",
        written, recipe.shape().files(), recipe.shape().samples(), recipe.variants());
    System.out.println(String.join(" ", recipe.shape().scanArguments()));
    return 0;
  }

  private long put(Stream<CohortFile> genotypes, boolean withTable, String path)
      throws IOException {
    try (RoostClient client = connection.open();
        TransferProgress progress = new TransferProgress()) {
      if (part == null && night == 1 && client.exists(path)) {
        throw new RoostException(
            ErrorCode.ALREADY_EXISTS, path + " exists. Give --put a path that is free.");
      }
      new ClusterSink(client, path, here, progress).write(genotypes);
      if (withTable) {
        String name = night == 1 ? CohortWriter.TABLE : "pheno" + night + ".tsv";
        client.put(dir.resolve(CohortWriter.TABLE), path + "/" + name);
      }
      return progress.bytesFound();
    }
  }
}
