package roost.cohort;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;

/** Writes a cohort to a local folder. The same shape and seed give the same calls and table. */
public final class CohortWriter {
  private static final int FILES_PER_FOLDER = 1000;

  /** The stored size of the genotype files, and the rows that their scan has. */
  public record Written(long bytes, int variants) {}

  private CohortWriter() {}

  public static Written write(Shape shape, long seed, Path dir) throws IOException {
    Path vcf = dir.resolve("vcf");
    if (Files.exists(vcf)) {
      throw new FileAlreadyExistsException(vcf.toString());
    }
    List<Batch> batches = Batch.of(shape, seed);
    FilePlan plan = FilePlan.of(shape, batches, seed);
    Recipe recipe = new Recipe(shape, seed, plan.variants());
    for (FilePlan.Piece piece : plan.pieces()) {
      if (piece.number() % FILES_PER_FOLDER == 0) {
        Files.createDirectories(folder(vcf, piece));
      }
    }
    List<VcfText> texts = batches.stream().map(b -> new VcfText(recipe.genome(), b)).toList();
    // Longest first, so that no thread starts a huge file when the others are nearly done.
    List<FilePlan.Piece> pieces = new ArrayList<>(plan.pieces());
    pieces.sort(Comparator.comparingInt(piece -> piece.from() - piece.to()));
    AtomicInteger next = new AtomicInteger();
    long bytes =
        IntStream.range(0, pieces.size())
            .parallel()
            .mapToObj(_ -> pieces.get(next.getAndIncrement()))
            .mapToLong(piece -> write(piece, texts.get(piece.batch().index()), vcf))
            .sum();
    Phenotypes.write(recipe, batches, dir.resolve(Recipe.TABLE));
    recipe.save(dir);
    return new Written(bytes, plan.variants());
  }

  private static Path folder(Path vcf, FilePlan.Piece piece) {
    return vcf.resolve("batch" + piece.batch().index(), "run" + piece.number() / FILES_PER_FOLDER);
  }

  private static long write(FilePlan.Piece piece, VcfText text, Path vcf) {
    Path file = folder(vcf, piece).resolve("chunk" + piece.number() + piece.encoding().suffix);
    try {
      try (OutputStream raw = Files.newOutputStream(file);
          OutputStream out =
              piece.encoding() == Encoding.PLAIN
                  ? new BufferedOutputStream(raw, 64 << 10)
                  : new BgzfOutput(raw)) {
        text.write(piece.from(), piece.to(), piece.encoding() == Encoding.BGZIP_WITH_DEPTH, out);
      }
      return Files.size(file);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
