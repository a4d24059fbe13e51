import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import roost.api.Bytes;
import roost.scan.parquet.Footers;
import roost.scan.parquet.ResultWriter;
import roost.scan.cells.Row;
import roost.scan.cells.Site;
import roost.scan.support.StoredFile;
import roost.scan.cells.Tested;

/**
 * Writes a folder that a lookup can't tell from a phenome night's Parquet: 2,000 parts, with 440
 * row groups in those that it reads, and a full group around the variant. Argument: the folder.
 */
public final class PhenomeResult {
  private static final int PARTS = 2000;
  private static final int GROUPS = 440;
  private static final int VARIANTS = 262;
  private static final int WANTED_PART = 1234;
  private static final int WANTED_GROUP = 400;
  private static final List<Tested> PHENOTYPES =
      IntStream.range(0, 1000).mapToObj(i -> new Tested("P" + i, i < 200)).toList();
  private static final SplittableRandom RANDOM = new SplittableRandom(1);

  public static void main(String[] args) throws IOException {
    Path folder = Files.createDirectories(Path.of(args[0]));
    for (int part = 0; part < PARTS; part++) {
      int groups = part == 0 || Math.abs(part - WANTED_PART) <= 1 ? GROUPS : 8;
      try (OutputStream out = Files.newOutputStream(folder.resolve("part-%05d.parquet".formatted(part)))) {
        List<StoredFile> pieces = new ArrayList<>();
        for (int group = 0; group < groups; group++) {
          byte[] piece = piece(part, group);
          out.write(piece);
          pieces.add(
              new StoredFile(
                  "",
                  piece.length,
                  (position, into, offset, length) -> {
                    System.arraycopy(piece, (int) position, into, offset, length);
                    return length;
                  }));
        }
        Footers.join(pieces, out);
      }
    }
    long last = start(WANTED_PART, WANTED_GROUP) + VARIANTS - 1;
    System.out.printf("--region 1:%d-%d%n", last, last);
  }

  private static long start(int part, int group) {
    return 1 + ((long) part * GROUPS + group) * VARIANTS;
  }

  private static byte[] piece(int part, int group) throws IOException {
    boolean full = part == WANTED_PART && group == WANTED_GROUP;
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    ResultWriter writer = new ResultWriter(bytes, PHENOTYPES);
    for (int variant = 0; variant < (full ? VARIANTS : 1); variant++) {
      long position = start(part, group) + variant;
      Site site = new Site(Bytes.of("1\t%d\trs%d\tA\tC\tC".formatted(position, position)), OptionalLong.empty(), Site.Ref.KNOWN);
      writer.add(PHENOTYPES.subList(full ? 0 : 199, full ? 1000 : 201).stream().map(each -> row(site, each)).toList());
    }
    writer.finish(part + group == 0 ? PHENOTYPES : List.of());
    return bytes.toByteArray();
  }

  private static Row row(Site site, Tested phenotype) {
    double z = RANDOM.nextGaussian();
    double error = RANDOM.nextDouble();
    int copies = RANDOM.nextInt(20, 5000);
    return new Row(
        site, phenotype, RANDOM.nextInt(230_000, 490_000), z * error, error, z, -z * z / 4, copies / 1e6, copies, ".", RANDOM.nextInt(50_000), copies / 9);
  }
}
