package roost.scan.parquet;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.apache.parquet.bytes.BytesInput;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.column.Encoding;
import org.apache.parquet.column.page.PageWriter;
import org.apache.parquet.column.statistics.Statistics;
import org.apache.parquet.column.values.ValuesWriter;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;

/** A column of numbers, in plain pages. BYTE_STREAM_SPLIT is smaller, but Spark can't read it. */
final class NumberPages extends ColumnPages {
  private final PrimitiveTypeName type;

  /** Whole numbers, or the bits of doubles. */
  private long[] values = new long[64];

  /** The page's rows that have no value. */
  private final boolean[] isNull = new boolean[PAGE_ROWS];

  private int count;
  private int rows;

  NumberPages(ColumnDescriptor column, PageWriter pages) {
    super(column, pages);
    type = column.getPrimitiveType().getPrimitiveTypeName();
  }

  void addWhole(long value) throws IOException {
    if (count == values.length) {
      values = Arrays.copyOf(values, Math.min(PAGE_ROWS, 4 * count));
    }
    values[count++] = value;
    endRow();
  }

  /** NaN stands for none. */
  void addDouble(double value) throws IOException {
    if (Double.isNaN(value)) {
      addNull();
    } else {
      addWhole(Double.doubleToRawLongBits(value));
    }
  }

  void addNull() throws IOException {
    isNull[rows] = true;
    endRow();
  }

  private void endRow() throws IOException {
    if (++rows == PAGE_ROWS) {
      finish();
    }
  }

  @Override
  long bytes() {
    return pages.getMemSize() + (long) Long.BYTES * count;
  }

  @Override
  void finish() throws IOException {
    if (rows == 0) {
      return;
    }
    try (ValuesWriter levels = GroupWriter.PROPERTIES.newDefinitionLevelWriter(column)) {
      for (int row = 0; row < rows && column.getMaxDefinitionLevel() > 0; row++) {
        levels.writeInteger(isNull[row] ? 0 : 1);
      }
      writePage(BytesInput.concat(levels.getBytes(), plain()), rows, bounds(), Encoding.PLAIN);
    }
    Arrays.fill(isNull, 0, rows, false);
    rows = 0;
    count = 0;
  }

  private BytesInput plain() {
    boolean narrow = type == PrimitiveTypeName.INT32;
    ByteBuffer bytes =
        ByteBuffer.allocate(count * (narrow ? Integer.BYTES : Long.BYTES))
            .order(ByteOrder.LITTLE_ENDIAN);
    if (narrow) {
      for (int i = 0; i < count; i++) {
        bytes.putInt((int) values[i]);
      }
    } else {
      bytes.asLongBuffer().put(values, 0, count);
    }
    return BytesInput.from(bytes.array());
  }

  private Statistics<?> bounds() {
    Statistics<?> bounds = Statistics.createStats(column.getPrimitiveType());
    bounds.incrementNumNulls(rows - count);
    if (count == 0) {
      return bounds;
    }
    long least = Long.MAX_VALUE;
    long most = Long.MIN_VALUE;
    for (int i = 0; i < count; i++) {
      least = Math.min(least, sortable(values[i]));
      most = Math.max(most, sortable(values[i]));
    }
    for (long value : new long[] {sortable(least), sortable(most)}) {
      switch (type) {
        case DOUBLE -> bounds.updateStats(Double.longBitsToDouble(value));
        case INT32 -> bounds.updateStats((int) value);
        default -> bounds.updateStats(value);
      }
    }
    return bounds;
  }

  /** The bits of negative doubles sort backwards. It is its own inverse. */
  private long sortable(long value) {
    return type == PrimitiveTypeName.DOUBLE ? value ^ (value >> 63 >>> 1) : value;
  }
}
