package roost.cohort;

import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Properties;
import org.jspecify.annotations.Nullable;

/**
 * What a cohort was made from, kept beside it so that its calls can be made again.
 *
 * @param night 1 for the first
 */
public record Recipe(Shape shape, long seed, int night, int variants) {
  private static final String FILE = "cohort.properties";

  public static Recipe of(Shape shape, long seed, int night) {
    if (night < 1) {
      throw new IllegalArgumentException("Nights count from 1");
    }
    List<Batch> batches = Night.of(shape, seed, 1).present();
    if (shape.files() < batches.size()) {
      throw new IllegalArgumentException(
          "The cohort has " + batches.size() + " batches, and each needs a file");
    }
    return new Recipe(shape, seed, night, 0).withVariants(FilePlan.variantsToFill(shape, batches));
  }

  /** With linkage, they are rounded up to fill its blocks evenly. */
  public Recipe withVariants(int wanted) {
    int most = shape.kind().linked() ? Linkage.MOST_VARIANTS : Integer.MAX_VALUE;
    if (wanted < 1 || wanted > most) {
      throw new IllegalArgumentException("This shape may have 1 to %,d variants".formatted(most));
    }
    int step = shape.kind().linked() ? Linkage.BLOCKS : 1;
    return new Recipe(shape, seed, night, Math.ceilDiv(wanted, step) * step);
  }

  Genome genome() {
    return new Genome(seed, variants, shape.samples(), shape.kind(), people());
  }

  @Nullable People people() {
    return shape.traits().diverse() ? new People(seed) : null;
  }

  Night batches() {
    return Night.of(shape, seed, night);
  }

  void save(Path cohort) throws IOException {
    Traits traits = shape.traits();
    Files.write(
        cohort.resolve(FILE),
        List.of(
            "shape=" + shape.name(),
            "bytes=" + shape.bytes(),
            "files=" + shape.files(),
            "samples=" + shape.samples(),
            "seed=" + seed,
            "night=" + night,
            "variants=" + variants,
            "linear=" + traits.linear(),
            "case-control=" + traits.caseControl(),
            "pheno-missing=" + traits.missing(),
            "case-rate=" + traits.caseRate(),
            "phenome=" + traits.phenome(),
            "hits=" + traits.hits(),
            "diverse=" + traits.diverse()));
  }

  static Recipe load(Path cohort) throws IOException {
    Properties saved = new Properties();
    try (Reader in = Files.newBufferedReader(cohort.resolve(FILE))) {
      saved.load(in);
    }
    Traits traits =
        new Traits(
            Integer.parseInt(saved.getProperty("linear", "1")),
            Integer.parseInt(saved.getProperty("case-control", "0")),
            Double.parseDouble(saved.getProperty("pheno-missing", "0.02")),
            Double.parseDouble(saved.getProperty("case-rate", "0.01")),
            Boolean.parseBoolean(saved.getProperty("phenome")),
            Hits.valueOf(saved.getProperty("hits", Hits.CROWDED.name())),
            Boolean.parseBoolean(saved.getProperty("diverse")));
    Shape shape =
        new Shape(
            saved.getProperty("shape", ""),
            number(saved, "bytes"),
            (int) number(saved, "files"),
            (int) number(saved, "samples"),
            traits);
    int night = Integer.parseInt(saved.getProperty("night", "1"));
    return new Recipe(shape, number(saved, "seed"), night, (int) number(saved, "variants"));
  }

  private static long number(Properties saved, String key) {
    return Long.parseLong(saved.getProperty(key, ""));
  }
}
