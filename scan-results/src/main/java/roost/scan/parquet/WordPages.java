package roost.scan.parquet;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.parquet.bytes.BytesInput;
import org.apache.parquet.bytes.BytesUtils;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.column.Encoding;
import org.apache.parquet.column.page.DictionaryPage;
import org.apache.parquet.column.page.PageWriter;
import org.apache.parquet.column.statistics.Statistics;
import org.apache.parquet.column.values.rle.RunLengthBitPackingHybridEncoder;
import org.apache.parquet.io.api.Binary;

/** A required column of text. It has a dictionary, unless that saves nothing on its first page. */
final class WordPages extends ColumnPages {
  private static final int MOST_PLAIN_BYTES = 1 << 20;

  @SuppressWarnings("deprecation") // Pages of version 1 have it, and every reader knows it.
  private static final Encoding BY_DICTIONARY = Encoding.PLAIN_DICTIONARY;

  private enum Form {
    UNDECIDED,
    DICTIONARY,
    PLAIN
  }

  @SuppressWarnings("ArrayRecordComponent")
  private record Word(int number, byte[] text) {
    int plainBytes() {
      return Integer.BYTES + text.length;
    }
  }

  /** In plain form, only those of the present page. */
  private final Map<String, Word> byText = new HashMap<>();

  private final List<Word> words = new ArrayList<>();

  /** Of all pages so far, which will do for each, since only the group's are kept. */
  private final Statistics<?> bounds;

  private int[] numbers = new int[64];
  private Form form = Form.UNDECIDED;
  private int rows;
  private long dictionaryBytes;
  private long plainBytes;

  WordPages(ColumnDescriptor column, PageWriter pages) {
    super(column, pages);
    bounds = Statistics.createStats(column.getPrimitiveType());
  }

  /** For so many rows. */
  void add(String text, int times) throws IOException {
    for (int left = times; left > 0; ) {
      Word word = wordOf(text);
      int step = form == Form.PLAIN ? 1 : Math.min(left, PAGE_ROWS - rows);
      if (rows + step > numbers.length) {
        numbers = Arrays.copyOf(numbers, Math.min(PAGE_ROWS, 4 * (rows + step)));
      }
      Arrays.fill(numbers, rows, rows + step, word.number());
      rows += step;
      left -= step;
      plainBytes += (long) step * word.plainBytes();
      if (rows == PAGE_ROWS || (form == Form.PLAIN && plainBytes > MOST_PLAIN_BYTES)) {
        endPage();
      }
    }
  }

  private Word wordOf(String text) {
    Word word = byText.get(text);
    if (word == null) {
      word = new Word(words.size(), text.getBytes(UTF_8));
      byText.put(text, word);
      words.add(word);
      dictionaryBytes += word.plainBytes();
      bounds.updateStats(Binary.fromConstantByteArray(word.text()));
    }
    return word;
  }

  @Override
  long bytes() {
    return pages.getMemSize() + dictionaryBytes;
  }

  @Override
  void finish() throws IOException {
    if (rows > 0) {
      endPage();
    }
    if (form == Form.DICTIONARY) {
      pages.writeDictionaryPage(
          new DictionaryPage(plain(words, dictionaryBytes), words.size(), BY_DICTIONARY));
    }
  }

  private void endPage() throws IOException {
    int bits = BytesUtils.getWidthFromMaxInt(words.size() - 1);
    if (form == Form.UNDECIDED) {
      form = dictionaryBytes + rows * bits / Byte.SIZE < plainBytes ? Form.DICTIONARY : Form.PLAIN;
    }
    if (form == Form.DICTIONARY) {
      writeNumbers(bits);
    } else {
      List<Word> all = Arrays.stream(numbers, 0, rows).mapToObj(words::get).toList();
      writePage(plain(all, plainBytes), rows, bounds, Encoding.PLAIN);
      byText.clear();
      words.clear();
      dictionaryBytes = 0;
    }
    rows = 0;
    plainBytes = 0;
  }

  private void writeNumbers(int bits) throws IOException {
    try (RunLengthBitPackingHybridEncoder runs =
        new RunLengthBitPackingHybridEncoder(
            bits, 64, MOST_PLAIN_BYTES, GroupWriter.PROPERTIES.getAllocator())) {
      for (int row = 0; row < rows; row++) {
        runs.writeInt(numbers[row]);
      }
      BytesInput width = BytesInput.from(new byte[] {(byte) bits});
      writePage(BytesInput.concat(width, runs.toBytes()), rows, bounds, BY_DICTIONARY);
    }
  }

  private static BytesInput plain(List<Word> some, long bytes) {
    ByteBuffer out = ByteBuffer.allocate(Math.toIntExact(bytes)).order(ByteOrder.LITTLE_ENDIAN);
    some.forEach(word -> out.putInt(word.text().length).put(word.text()));
    return BytesInput.from(out.array());
  }
}
