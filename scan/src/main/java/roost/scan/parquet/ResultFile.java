package roost.scan.parquet;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.KeyValue;
import roost.scan.text.StoredFile;
import roost.scan.text.Tested;

/** One part of a scan's output, as its footer describes it. */
public final class ResultFile {
  public static final String SUFFIX = ".parquet";

  private final StoredFile file;
  private final FileMetaData footer;
  private final String phenotypes;

  public ResultFile(StoredFile file) throws IOException {
    this.file = file;
    footer = Footers.read(file);
    phenotypes =
        Objects.<List<KeyValue>>requireNonNullElse(footer.key_value_metadata, List.of()).stream()
            .filter(entry -> entry.key.equals(PhenotypeList.KEY))
            .map(entry -> entry.value)
            .findFirst()
            .orElseThrow(() -> new IOException(file.path() + " is Parquet, but no scan wrote it"));
  }

  public static boolean isParquet(StoredFile file) throws IOException {
    return Arrays.equals(file.read(0, Footers.MAGIC.length), Footers.MAGIC);
  }

  /** Much quicker than {@link #groups}. */
  public static Optional<ResultGroup> firstGroup(StoredFile file) throws IOException {
    FileMetaData start = Footers.readStart(file);
    return start.row_groups.stream().findFirst().map(group -> new ResultGroup(file, start, group));
  }

  /** Only the first part lists them. */
  public List<Tested> phenotypes() {
    return PhenotypeList.parse(phenotypes);
  }

  public List<ResultGroup> groups() {
    return footer.row_groups.stream().map(group -> new ResultGroup(file, footer, group)).toList();
  }
}
