package roost.scan.parquet;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.column.ParquetProperties;
import org.apache.parquet.hadoop.ColumnChunkPageWriteStore;
import org.apache.parquet.hadoop.ParquetFileWriter;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import roost.scan.cells.Row;
import roost.scan.cells.Site;

/** Gathers one row group in memory, as compressed pages. */
final class GroupWriter {
  static final ParquetProperties PROPERTIES =
      ParquetProperties.builder()
          .withStatisticsTruncateLength(256)
          .withSizeStatisticsEnabled(false)
          .build();

  private static final List<Column> SITE =
      List.of(Column.CHROM, Column.POS, Column.ID, Column.REF, Column.ALT, Column.A1);

  private final ColumnChunkPageWriteStore pages;
  private final Map<Column, ColumnPages> columns = new EnumMap<>(Column.class);
  private final WordPages phenotypes;
  private final WordPages notes;
  private final NumberPages samples;
  private final NumberPages betas;
  private final NumberPages errors;
  private final NumberPages ts;
  private final NumberPages zs;
  private final NumberPages scores;
  private final NumberPages frequencies;
  private final NumberPages minorCounts;
  private final NumberPages cases;
  private final NumberPages caseCopies;
  private int rows;

  GroupWriter(MessageType schema) {
    pages =
        ColumnChunkPageWriteStore.builder()
            .withCompressorProvider(_ -> new ZstdPages())
            .withSchema(schema)
            .withAllocator(PROPERTIES.getAllocator())
            .build();
    for (ColumnDescriptor column : schema.getColumns()) {
      columns.put(
          Column.valueOf(column.getPath()[0]),
          column.getPrimitiveType().getPrimitiveTypeName() == PrimitiveTypeName.BINARY
              ? new WordPages(column, pages.getPageWriter(column))
              : new NumberPages(column, pages.getPageWriter(column)));
    }
    phenotypes = words(Column.PHENO);
    notes = words(Column.NOTE);
    samples = numbers(Column.OBS_CT);
    betas = numbers(Column.BETA);
    errors = numbers(Column.SE);
    ts = numbers(Column.T_STAT);
    zs = numbers(Column.Z_STAT);
    scores = numbers(Column.LOG10P);
    frequencies = numbers(Column.A1_FREQ);
    minorCounts = numbers(Column.MAC);
    cases = numbers(Column.CASE_CT);
    caseCopies = numbers(Column.A1_CASE_CT);
  }

  private WordPages words(Column column) {
    return (WordPages) requireNonNull(columns.get(column));
  }

  private NumberPages numbers(Column column) {
    return (NumberPages) requireNonNull(columns.get(column));
  }

  /** Adds one variant's rows, given its cells from CHROM to A1. */
  void add(String[] cells, List<Row> variant) throws IOException {
    addSite(cells, variant.getFirst().site(), variant.size());
    for (Row row : variant) {
      addResult(row);
    }
    rows += variant.size();
  }

  private void addSite(String[] cells, Site site, int times) throws IOException {
    for (int cell = 0; cell < SITE.size(); cell++) {
      if (SITE.get(cell) == Column.POS) {
        repeat(Column.POS, OptionalLong.of(Long.parseLong(cells[cell])), times);
      } else {
        words(SITE.get(cell)).add(cells[cell], times);
      }
    }
    words(Column.PROVISIONAL_REF).add(site.ref().cell(), times);
    repeat(Column.END, site.end(), times);
    if (columns.get(Column.INFO) instanceof NumberPages infos) {
      double info = ShortDoubles.number(site.info());
      for (int i = 0; i < times; i++) {
        infos.addDouble(info);
      }
    }
  }

  private void repeat(Column column, OptionalLong value, int times) throws IOException {
    NumberPages into = numbers(column);
    for (int i = 0; i < times; i++) {
      if (value.isPresent()) {
        into.addWhole(value.getAsLong());
      } else {
        into.addNull();
      }
    }
  }

  private void addResult(Row row) throws IOException {
    boolean linear = row.phenotype().linear();
    phenotypes.add(row.phenotype().name(), 1);
    samples.addWhole(row.samples());
    betas.addDouble(ShortDoubles.number(row.beta()));
    errors.addDouble(ShortDoubles.number(row.standardError()));
    (linear ? ts : zs).addDouble(ShortDoubles.number(row.statistic()));
    (linear ? zs : ts).addNull();
    scores.addDouble(ShortDoubles.minusLog10(row.log10P()));
    frequencies.addDouble(ShortDoubles.number(row.frequency()));
    minorCounts.addWhole(Double.doubleToLongBits(ShortDoubles.count(row.minorCount())));
    notes.add(row.note(), 1);
    if (linear) {
      cases.addNull();
      caseCopies.addNull();
    } else {
      cases.addWhole(row.cases());
      caseCopies.addDouble(ShortDoubles.count(row.caseCopies()));
    }
  }

  int rows() {
    return rows;
  }

  long bytes() {
    long bytes = 0;
    for (ColumnPages column : columns.values()) {
      bytes += column.bytes();
    }
    return bytes;
  }

  void writeTo(ParquetFileWriter file) throws IOException {
    try (pages) {
      file.startBlock(rows);
      for (ColumnPages column : columns.values()) {
        column.finish();
      }
      pages.flushToFileWriter(file);
      file.endBlock();
    }
  }
}
