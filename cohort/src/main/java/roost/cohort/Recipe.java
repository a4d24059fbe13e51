package roost.cohort;

import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Properties;

/** What a cohort was made from, kept beside it so that its calls can be made again. */
record Recipe(Shape shape, long seed, int variants) {
  static final String TABLE = "pheno.tsv";
  private static final String FILE = "cohort.properties";

  Genome genome() {
    return new Genome(seed, variants, shape.missing());
  }

  void save(Path cohort) throws IOException {
    Files.writeString(
        cohort.resolve(FILE),
        "shape=%s\nbytes=%s\nfiles=%s\nsamples=%s\nseed=%s\nvariants=%s\n"
            .formatted(
                shape.name(), shape.bytes(), shape.files(), shape.samples(), seed, variants));
  }

  static Recipe load(Path cohort) throws IOException {
    Properties saved = new Properties();
    try (Reader in = Files.newBufferedReader(cohort.resolve(FILE))) {
      saved.load(in);
    }
    Shape shape =
        Shape.named(saved.getProperty("shape", ""))
            .sized(
                number(saved, "bytes"),
                (int) number(saved, "files"),
                (int) number(saved, "samples"));
    return new Recipe(shape, number(saved, "seed"), (int) number(saved, "variants"));
  }

  private static long number(Properties saved, String key) {
    return Long.parseLong(saved.getProperty(key, ""));
  }
}
