package roost.scan.output;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import roost.api.Bytes;
import roost.api.TaskContext;
import roost.scan.cells.Row;
import roost.scan.cells.Site;
import roost.scan.cells.Tested;
import roost.scan.parquet.ResultWriter;

/**
 * A fragment's rows, exactly as they came. Parquet's row groups must not end where fragments do, so
 * only the mended piece is encoded.
 *
 * <p>Each fragment has its phenotypes, then its variants, each after its count of rows, and then 0.
 */
public final class RawRows {
  private static final int BUFFER_BYTES = 64 << 10;

  private final DataOutputStream out;
  private final Map<Tested, Integer> numbers = new HashMap<>();

  RawRows(List<Tested> phenotypes, OutputStream to) throws IOException {
    out = new DataOutputStream(to);
    out.writeInt(phenotypes.size());
    for (int i = 0; i < phenotypes.size(); i++) {
      numbers.put(phenotypes.get(i), i);
      out.writeUTF(phenotypes.get(i).name());
      out.writeBoolean(phenotypes.get(i).linear());
      out.writeBoolean(phenotypes.get(i).hasInfo());
    }
  }

  /** As {@link ResultWriter#add}. */
  void add(List<Row> variant) throws IOException {
    Site site = variant.getFirst().site();
    out.writeInt(variant.size());
    out.writeInt(site.cells().length());
    site.cells().writeTo(out);
    out.writeBoolean(site.end().isPresent());
    out.writeLong(site.end().orElse(0));
    out.writeUTF(site.ref().cell());
    out.writeDouble(site.info());
    for (Row row : variant) {
      out.writeInt(Objects.requireNonNull(numbers.get(row.phenotype())));
      out.writeInt(row.samples());
      out.writeDouble(row.beta());
      out.writeDouble(row.standardError());
      out.writeDouble(row.statistic());
      out.writeDouble(row.log10P());
      out.writeDouble(row.frequency());
      out.writeDouble(row.minorCount());
      out.writeUTF(row.note());
      out.writeInt(row.cases());
      out.writeDouble(row.caseCopies());
    }
  }

  void finish() throws IOException {
    out.writeInt(0);
  }

  /** Writes a piece's Parquet from its fragments' rows, which lie end to end. */
  public static void encode(InputStream fragments, TaskContext context) throws IOException {
    DataInputStream in = new DataInputStream(new BufferedInputStream(fragments, BUFFER_BYTES));
    List<Tested> phenotypes = readPhenotypes(in);
    ResultWriter writer = new ResultWriter(context.output(), phenotypes);
    while (hasMore(in)) {
      int rows = in.readInt();
      if (rows > 0) {
        writer.add(readVariant(in, rows, phenotypes));
      } else if (hasMore(in)) {
        phenotypes = readPhenotypes(in);
      }
    }
    writer.finish(ParquetOutput.listed(phenotypes, context));
  }

  private static List<Tested> readPhenotypes(DataInputStream in) throws IOException {
    List<Tested> phenotypes = new ArrayList<>();
    for (int left = hasMore(in) ? in.readInt() : 0; left > 0; left--) {
      phenotypes.add(new Tested(in.readUTF(), in.readBoolean(), in.readBoolean()));
    }
    return phenotypes;
  }

  private static boolean hasMore(InputStream in) throws IOException {
    in.mark(1);
    boolean more = in.read() >= 0;
    in.reset();
    return more;
  }

  private static List<Row> readVariant(DataInputStream in, int count, List<Tested> phenotypes)
      throws IOException {
    Bytes cells = Bytes.of(in.readNBytes(in.readInt()));
    boolean hasEnd = in.readBoolean();
    long end = in.readLong();
    Site site =
        new Site(
            cells,
            hasEnd ? OptionalLong.of(end) : OptionalLong.empty(),
            Site.Ref.of(in.readUTF()),
            in.readDouble());
    List<Row> rows = new ArrayList<>();
    while (rows.size() < count) {
      rows.add(
          new Row(
              site,
              phenotypes.get(in.readInt()),
              in.readInt(),
              in.readDouble(),
              in.readDouble(),
              in.readDouble(),
              in.readDouble(),
              in.readDouble(),
              in.readDouble(),
              in.readUTF(),
              in.readInt(),
              in.readDouble()));
    }
    return rows;
  }
}
