package roost.scan.parquet;

import java.io.IOException;
import org.apache.parquet.bytes.BytesInput;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.column.Encoding;
import org.apache.parquet.column.page.PageWriter;
import org.apache.parquet.column.statistics.SizeStatistics;
import org.apache.parquet.column.statistics.Statistics;
import org.apache.parquet.column.statistics.geospatial.GeospatialStatistics;

/**
 * Cuts one column of a row group into pages. The library's own writers look at every value anew,
 * which took most of a row's output. See journal/around-the-kernels.md.
 */
abstract sealed class ColumnPages permits NumberPages, WordPages {
  /** A reader that seeks a row decodes at most so many before it. */
  static final int PAGE_ROWS = 20_000;

  final ColumnDescriptor column;
  final PageWriter pages;

  ColumnPages(ColumnDescriptor column, PageWriter pages) {
    this.column = column;
    this.pages = pages;
  }

  /** What it holds, compressed or not. */
  abstract long bytes();

  /** Hands over all that is left. */
  abstract void finish() throws IOException;

  /** Takes the definition levels, if the column is optional, followed by the values. */
  @SuppressWarnings("deprecation") // It is how the library names levels that take no bits.
  final void writePage(BytesInput content, int rows, Statistics<?> bounds, Encoding encoding)
      throws IOException {
    pages.writePage(
        content,
        rows,
        rows,
        bounds,
        SizeStatistics.noopBuilder(column.getPrimitiveType(), 0, column.getMaxDefinitionLevel())
            .build(),
        GeospatialStatistics.noopBuilder().build(),
        Encoding.BIT_PACKED,
        column.getMaxDefinitionLevel() == 0 ? Encoding.BIT_PACKED : Encoding.RLE,
        encoding);
  }
}
