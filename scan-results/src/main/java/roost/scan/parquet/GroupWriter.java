package roost.scan.parquet;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.column.ColumnWriteStore;
import org.apache.parquet.column.ColumnWriter;
import org.apache.parquet.column.ParquetProperties;
import org.apache.parquet.column.values.factory.DefaultV1ValuesWriterFactory;
import org.apache.parquet.hadoop.ColumnChunkPageWriteStore;
import org.apache.parquet.hadoop.ParquetFileWriter;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.schema.MessageType;
import roost.scan.cells.Row;

/** Gathers one row group in memory, as compressed pages. */
final class GroupWriter {
  /** BYTE_STREAM_SPLIT would save a tenth, but Spark can't read it. */
  static final ParquetProperties PROPERTIES = properties();

  private static final List<Column> SITE =
      List.of(Column.CHROM, Column.POS, Column.ID, Column.REF, Column.ALT, Column.A1);

  private final ColumnChunkPageWriteStore pages;
  private final ColumnWriteStore store;
  private final Map<Column, ColumnWriter> writers = new EnumMap<>(Column.class);
  private final Map<String, Binary> words = new HashMap<>();
  private int rows;

  GroupWriter(MessageType schema) {
    pages =
        ColumnChunkPageWriteStore.builder()
            .withCompressorProvider(_ -> new ZstdPages())
            .withSchema(schema)
            .withAllocator(PROPERTIES.getAllocator())
            .build();
    store = PROPERTIES.newColumnWriteStore(schema, pages);
    for (ColumnDescriptor column : schema.getColumns()) {
      writers.put(Column.valueOf(column.getPath()[0]), store.getColumnWriter(column));
    }
  }

  private static ParquetProperties properties() {
    ParquetProperties.Builder properties =
        ParquetProperties.builder()
            // The default factory is shared, and takes the settings of whoever built last.
            .withValuesWriterFactory(new DefaultV1ValuesWriterFactory())
            .withStatisticsTruncateLength(256)
            .withSizeStatisticsEnabled(false);
    // These have too many values for a dictionary to pay.
    EnumSet.range(Column.OBS_CT, Column.MAC)
        .forEach(column -> properties.withDictionaryEncoding(column.name(), false));
    return properties.build();
  }

  /** Adds one variant's rows, given its cells from CHROM to A1. */
  void add(String[] site, List<Row> variant) {
    long position = Long.parseLong(site[1]);
    List<Binary> cells = Stream.of(site).map(GroupWriter::binary).toList();
    for (Row row : variant) {
      for (int cell = 0; cell < SITE.size(); cell++) {
        if (SITE.get(cell) == Column.POS) {
          writer(Column.POS).write(position, 0, 0);
        } else {
          writer(SITE.get(cell)).write(cells.get(cell), 0, 0);
        }
      }
      addResult(row);
      store.endRecord();
      rows++;
    }
  }

  private void addResult(Row row) {
    boolean linear = row.phenotype().linear();
    putWord(Column.PHENO, row.phenotype().name());
    writer(Column.OBS_CT).write(row.samples(), 0, 0);
    putOrNull(Column.BETA, ShortDoubles.number(row.beta()));
    putOrNull(Column.SE, ShortDoubles.number(row.standardError()));
    putOrNull(linear ? Column.T_STAT : Column.Z_STAT, ShortDoubles.number(row.statistic()));
    putNull(linear ? Column.Z_STAT : Column.T_STAT);
    putOrNull(Column.LOG10P, ShortDoubles.minusLog10(row.log10P()));
    putOrNull(Column.A1_FREQ, ShortDoubles.number(row.frequency()));
    writer(Column.MAC).write(ShortDoubles.count(row.minorCount()), 0, 0);
    putWord(Column.NOTE, row.note());
    putWord(Column.PROVISIONAL_REF, row.site().ref().cell());
    if (row.phenotype().hasInfo()) {
      putOrNull(Column.INFO, ShortDoubles.number(row.site().info()));
    }
    row.site()
        .end()
        .ifPresentOrElse(end -> writer(Column.END).write(end, 0, 1), () -> putNull(Column.END));
    if (linear) {
      putNull(Column.CASE_CT);
      putNull(Column.A1_CASE_CT);
    } else {
      writer(Column.CASE_CT).write(row.cases(), 0, 1);
      putOrNull(Column.A1_CASE_CT, ShortDoubles.count(row.caseCopies()));
    }
  }

  private void putWord(Column column, String word) {
    writer(column).write(words.computeIfAbsent(word, GroupWriter::binary), 0, 0);
  }

  private static Binary binary(String text) {
    return Binary.fromConstantByteArray(text.getBytes(UTF_8));
  }

  private void putOrNull(Column column, double value) {
    if (Double.isNaN(value)) {
      putNull(column);
    } else {
      writer(column).write(value, 0, 1);
    }
  }

  private void putNull(Column column) {
    writer(column).writeNull(0, 0);
  }

  private ColumnWriter writer(Column column) {
    return requireNonNull(writers.get(column));
  }

  int rows() {
    return rows;
  }

  long bytes() {
    return store.getBufferedSize();
  }

  void writeTo(ParquetFileWriter file) throws IOException {
    try (pages;
        store) {
      file.startBlock(rows);
      store.flush();
      pages.flushToFileWriter(file);
      file.endBlock();
    }
  }
}
