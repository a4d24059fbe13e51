package roost.scan.parquet;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.EnumMap;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Function;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.column.ColumnReader;
import org.apache.parquet.column.impl.ColumnReaderImpl;
import org.apache.parquet.column.page.PageReadStore;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.io.api.PrimitiveConverter;
import roost.api.Bytes;
import roost.scan.cells.Row;
import roost.scan.cells.Site;
import roost.scan.cells.Tested;
import roost.scan.text.ByteWriter;
import roost.scan.text.Place;

/** Decodes the wanted rows of one group. A column is decoded only as far as they need it. */
final class GroupReader {
  private static final PrimitiveConverter NO_CONVERSION = new PrimitiveConverter() {};

  private final PageReadStore pages;
  private final boolean recordsRef;
  private final Map<Column, Cursor> cursors = new EnumMap<>(Column.class);
  private final ByteWriter cells = new ByteWriter();
  private final Function<Column, Cursor> newCursor = Cursor::new;
  private long row;

  /** A column's reader, which may lag behind. */
  private final class Cursor {
    private final ColumnReader reader;
    private long at;

    Cursor(Column column) {
      ColumnDescriptor descriptor = column.descriptor();
      LaterPages later = new LaterPages(pages.getPageReader(descriptor), row);
      at = later.firstRow();
      reader = new ColumnReaderImpl(descriptor, later, NO_CONVERSION, null);
    }

    Cursor catchUp() {
      for (; at < row; at++) {
        if (hasValue()) {
          reader.skip();
        }
        reader.consume();
      }
      return this;
    }

    boolean hasValue() {
      return reader.getCurrentDefinitionLevel() == reader.getDescriptor().getMaxDefinitionLevel();
    }
  }

  GroupReader(PageReadStore pages, boolean recordsRef) {
    this.recordsRef = recordsRef;
    this.pages = pages;
  }

  /** For a group of one contig. It decodes no other column. */
  void skipTo(long position) {
    Cursor positions = at(Column.POS);
    while (row < pages.getRowCount() && positions.catchUp().reader.getLong() < position) {
      row++;
    }
  }

  /** Each row is valid until the next. */
  void read(List<Tested> phenotypes, Place.Span span, double leastScore, Consumer<Row> rows) {
    Map<Binary, Tested> wanted = new HashMap<>();
    phenotypes.forEach(phenotype -> wanted.put(Binary.fromString(phenotype.name()), phenotype));
    Place place = span.first();
    Binary contig = Binary.EMPTY;
    boolean early = true;
    for (; row < pages.getRowCount(); row++) {
      long position = at(Column.POS).reader.getLong();
      if (position != place.position() || !contig.equals(at(Column.CHROM).reader.getBinary())) {
        contig = at(Column.CHROM).reader.getBinary();
        place = Place.of(contig.getBytesUnsafe(), position);
        if (span.last().isBefore(place)) {
          return;
        }
        early = place.isBefore(span.first());
      }
      if (!early && (leastScore <= 0 || number(Column.LOG10P) >= leastScore)) {
        Tested phenotype = wanted.get(at(Column.PHENO).reader.getBinary());
        if (phenotype != null) {
          rows.accept(row(site(place, phenotype.hasInfo()), phenotype));
        }
      }
    }
  }

  private Site site(Place place, boolean hasInfo) {
    cells.clear().put(Bytes.of(text(Column.CHROM))).put('\t').putDecimal(place.position());
    for (Column column : EnumSet.range(Column.ID, Column.A1)) {
      cells.put('\t').put(Bytes.of(text(column)));
    }
    Cursor end = at(Column.END);
    return new Site(
        cells.view(),
        end.hasValue() ? OptionalLong.of(end.reader.getLong()) : OptionalLong.empty(),
        recordsRef
            ? Site.Ref.of(new String(text(Column.PROVISIONAL_REF), UTF_8))
            : Site.Ref.UNRECORDED,
        hasInfo ? number(Column.INFO) : Double.NaN);
  }

  private Row row(Site site, Tested phenotype) {
    return new Row(
        site,
        phenotype,
        at(Column.OBS_CT).reader.getInteger(),
        number(Column.BETA),
        number(Column.SE),
        number(phenotype.linear() ? Column.T_STAT : Column.Z_STAT),
        -number(Column.LOG10P),
        number(Column.A1_FREQ),
        number(Column.MAC),
        new String(text(Column.NOTE), UTF_8),
        phenotype.linear() ? 0 : at(Column.CASE_CT).reader.getInteger(),
        number(Column.A1_CASE_CT));
  }

  private byte[] text(Column column) {
    return at(column).reader.getBinary().getBytesUnsafe();
  }

  private double number(Column column) {
    Cursor cursor = at(column);
    return cursor.hasValue() ? cursor.reader.getDouble() : Double.NaN;
  }

  private Cursor at(Column column) {
    return cursors.computeIfAbsent(column, newCursor).catchUp();
  }
}
