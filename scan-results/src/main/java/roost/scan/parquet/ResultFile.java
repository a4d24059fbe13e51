package roost.scan.parquet;

import com.github.luben.zstd.Zstd;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.KeyValue;
import roost.scan.cells.Tested;
import roost.scan.support.StoredFile;

/** Reads what the footer says of one part of a scan's output. */
public final class ResultFile {
  public static final String SUFFIX = ".parquet";

  private ResultFile() {}

  /** Loads the decompressor, which takes a new process a tenth of a second, beside other work. */
  public static void prepareToRead() {
    Thread.ofPlatform().daemon().start(() -> Zstd.decompress(Zstd.compress(new byte[1]), 1));
  }

  /**
   * What the footer says.
   *
   * @param phenotypes only the first part lists them
   * @param recordsRef whether its rows say if REF is a guess
   */
  public record Contents(List<Tested> phenotypes, boolean recordsRef) {}

  /** Much quicker than {@link #groups}. */
  public static Contents contents(StoredFile file) throws IOException {
    FileMetaData footer = Footers.readWithoutGroups(file);
    return new Contents(
        PhenotypeList.parse(phenotypesIn(footer, file), Column.INFO.isIn(footer)),
        Column.PROVISIONAL_REF.isIn(footer));
  }

  public static boolean isParquet(StoredFile file) throws IOException {
    return Arrays.equals(file.read(0, Footers.MAGIC.length), Footers.MAGIC);
  }

  /** Much quicker than {@link #groups}. */
  public static Optional<ResultGroup> firstGroup(StoredFile file) throws IOException {
    FileMetaData start = Footers.readStart(file);
    return start.row_groups.stream().findFirst().map(group -> new ResultGroup(file, start, group));
  }

  public static List<ResultGroup> groups(StoredFile file) throws IOException {
    FileMetaData footer = Footers.read(file);
    var _ = phenotypesIn(footer, file);
    return footer.row_groups.stream().map(group -> new ResultGroup(file, footer, group)).toList();
  }

  private static String phenotypesIn(FileMetaData footer, StoredFile file) throws IOException {
    return Objects.<List<KeyValue>>requireNonNullElse(footer.key_value_metadata, List.of()).stream()
        .filter(entry -> entry.key.equals(PhenotypeList.KEY))
        .map(entry -> entry.value)
        .findFirst()
        .orElseThrow(() -> new IOException(file.path() + " is Parquet, but no scan wrote it"));
  }
}
