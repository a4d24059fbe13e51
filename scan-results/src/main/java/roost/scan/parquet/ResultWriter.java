package roost.scan.parquet;

import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.Map;
import org.apache.parquet.format.converter.ParquetMetadataConverter;
import org.apache.parquet.hadoop.ParquetFileWriter;
import org.apache.parquet.io.OutputFile;
import org.apache.parquet.io.PositionOutputStream;
import org.apache.parquet.schema.MessageType;
import roost.api.Bytes;
import roost.scan.cells.Row;
import roost.scan.cells.Tested;
import roost.scan.text.Contigs;

/** Writes sorted rows as one Parquet file, whose bytes depend on the rows alone. */
public final class ResultWriter {
  /** Looking up a variant reads one group, and its part's footer describes them all. */
  private static final int GROUP_ROWS = 1 << 18;

  /** Only very long alleles reach it. */
  private static final int GROUP_BYTES = 48 << 20;

  private final OutputStream out;
  private final Groups groups;
  private final ParquetFileWriter file;
  private final MessageType schema;
  private GroupWriter group;
  private int contig;

  public ResultWriter(OutputStream out, List<Tested> phenotypes) throws IOException {
    schema = Column.schema(phenotypes.stream().anyMatch(Tested::hasInfo));
    group = new GroupWriter(schema);
    this.out = out;
    groups = new Groups(out);
    file =
        new ParquetFileWriter(
            groups,
            schema,
            ParquetFileWriter.Mode.CREATE,
            GROUP_BYTES,
            0,
            null,
            GroupWriter.PROPERTIES);
    file.start();
  }

  /** Adds all the rows of one variant, which has at least one. */
  public void add(List<Row> variant) throws IOException {
    String[] site = variant.getFirst().site().cells().toString().split("\t", -1);
    int code = Contigs.code(Bytes.of(site[0]));
    // Human contigs don't sort as text, so a group of two would have useless statistics.
    if (code != contig
        || group.rows() + variant.size() > GROUP_ROWS
        || group.bytes() > GROUP_BYTES) {
      endGroup();
    }
    contig = code;
    group.add(site, variant);
  }

  private void endGroup() throws IOException {
    if (group.rows() > 0) {
      group.writeTo(file);
      group = new GroupWriter(schema);
    }
  }

  /** Ends the file, with a footer that lists these phenotypes. */
  public void finish(List<Tested> phenotypes) throws IOException {
    endGroup();
    groups.end();
    file.end(Map.of(PhenotypeList.KEY, PhenotypeList.print(phenotypes)));
    Footers.write(
        new ParquetMetadataConverter(GroupWriter.PROPERTIES.getStatisticsTruncateLength())
            .toParquetMetadata(ParquetFileWriter.CURRENT_VERSION, file.getFooter()),
        out);
  }

  /** Passes on the library's row groups, and drops its footer for that of {@link Footers}. */
  private static final class Groups extends PositionOutputStream implements OutputFile {
    private OutputStream out;
    private long position;

    Groups(OutputStream out) {
      this.out = out;
    }

    void end() {
      out = OutputStream.nullOutputStream();
    }

    @Override
    public void write(int oneByte) throws IOException {
      out.write(oneByte);
      position++;
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      out.write(bytes, offset, length);
      position += length;
    }

    @Override
    public long getPos() {
      return position;
    }

    @Override
    public PositionOutputStream create(long blockSize) {
      return this;
    }

    @Override
    public PositionOutputStream createOrOverwrite(long blockSize) {
      return this;
    }

    @Override
    public boolean supportsBlockSize() {
      return false;
    }

    @Override
    public long defaultBlockSize() {
      return 0;
    }
  }
}
