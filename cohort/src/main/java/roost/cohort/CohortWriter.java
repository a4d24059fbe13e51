package roost.cohort;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Writes a cohort. The same shape and seed give the same calls and table. */
public final class CohortWriter {
  public static final String GENOTYPES = "vcf";
  public static final String TABLE = Recipe.TABLE;

  private static final int FILES_PER_FOLDER = 1000;

  /** The stored size of the genotype files, and the rows that their scan has. */
  public record Written(long bytes, int variants) {}

  /** Takes the genotype files, and returns their bytes in all. */
  public interface Sink {
    long write(Stream<CohortFile> files) throws IOException;
  }

  private CohortWriter() {}

  /** Writes everything to a local folder. */
  public static Written write(Shape shape, long seed, Path dir) throws IOException {
    return write(shape, seed, dir, false, localSink(dir));
  }

  /**
   * Hands the genotype files to the sink, and writes the table and the recipe to the folder.
   *
   * @param flat whether all files lie in one folder
   */
  public static Written write(Shape shape, long seed, Path dir, boolean flat, Sink sink)
      throws IOException {
    for (String name : List.of(GENOTYPES, TABLE)) {
      if (Files.exists(dir.resolve(name))) {
        throw new FileAlreadyExistsException(dir.resolve(name).toString());
      }
    }
    List<Batch> batches = Batch.of(shape, seed);
    FilePlan plan = FilePlan.of(shape, batches, seed);
    Recipe recipe = new Recipe(shape, seed, plan.variants());
    Files.createDirectories(dir);
    List<VcfText> texts = batches.stream().map(b -> new VcfText(recipe.genome(), b)).toList();
    long bytes =
        sink.write(
            plan.pieces().map(p -> new CohortFile(name(p, flat), p, texts.get(p.batch().index()))));
    Phenotypes.write(recipe, batches, dir.resolve(TABLE));
    recipe.save(dir);
    return new Written(bytes, plan.variants());
  }

  public static Sink localSink(Path dir) {
    return stream -> {
      // Longest first, so that no thread starts a huge file when the others are nearly done.
      List<CohortFile> files =
          stream.sorted(Comparator.comparingLong(CohortFile::calls).reversed()).toList();
      Set<Path> folders = new HashSet<>();
      for (CohortFile file : files) {
        Path folder = dir.resolve(file.name()).getParent();
        if (folders.add(folder)) {
          Files.createDirectories(folder);
        }
      }
      AtomicInteger next = new AtomicInteger();
      return IntStream.range(0, files.size())
          .parallel()
          .mapToLong(_ -> write(files.get(next.getAndIncrement()), dir))
          .sum();
    };
  }

  private static String name(FilePlan.Piece piece, boolean flat) {
    String place = flat ? "-" : "/run" + piece.number() / FILES_PER_FOLDER + "/";
    String file = "chunk" + piece.number() + piece.encoding().suffix;
    return GENOTYPES + "/batch" + piece.batch().index() + place + file;
  }

  private static long write(CohortFile file, Path dir) {
    Path path = dir.resolve(file.name());
    try {
      file.writeAndClose(new BufferedOutputStream(Files.newOutputStream(path), 64 << 10));
      return Files.size(path);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
