package roost.formats;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static roost.formats.Compress.join;

import com.github.luben.zstd.ZstdOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.GZIPOutputStream;
import org.apache.commons.compress.archivers.tar.TarArchiveEntry;
import org.apache.commons.compress.archivers.tar.TarArchiveOutputStream;
import org.apache.commons.compress.compressors.bzip2.BZip2CompressorOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tukaani.xz.LZMA2Options;
import org.tukaani.xz.XZInputStream;
import org.tukaani.xz.XZOutputStream;
import roost.api.BadInputException;
import roost.testing.KnownBug;

class CompressionTest {
  private static byte[] compress(String format, String text) throws IOException {
    return compress(format, text.getBytes(UTF_8));
  }

  private static byte[] compress(String format, byte[] text) throws IOException {
    ByteArrayOutputStream file = new ByteArrayOutputStream();
    try (OutputStream out =
        switch (format) {
          case "bzip2" -> new BZip2CompressorOutputStream(file, 1);
          case "gzip" -> new GZIPOutputStream(file);
          case "zlib" -> new DeflaterOutputStream(file);
          case "deflate" -> new DeflaterOutputStream(file, new Deflater(6, true));
          case "xz" -> new XZOutputStream(file, new LZMA2Options(0));
          default -> new ZstdOutputStream(file).setChecksum(true);
        }) {
      out.write(text);
    }
    return file.toByteArray();
  }

  private static List<String> lines(byte[] file, int splitBytes) throws IOException {
    List<String> lines = new ArrayList<>();
    for (int start = 0; start < file.length; start += splitBytes) {
      TextInput.lines()
          .read(
              new MemorySplit(
                  "/in/data", 0, file, start, Math.min(file.length, start + splitBytes)),
              line -> lines.add(line.toString()));
    }
    return lines;
  }

  private static void assertRefused(byte[] file, String... words) {
    assertThatThrownBy(() -> lines(file, 20))
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining("/in/data")
        .hasMessageContainingAll(words);
  }

  @ParameterizedTest
  @ValueSource(strings = {"bzip2", "xz", "zstd"})
  void givesEachLineOfEveryStreamOnce(String format) throws IOException {
    byte[] file = join(compress(format, "a\nb"), compress(format, ""), compress(format, "c\nd"));
    for (int splitBytes : new int[] {1, 7, file.length}) {
      assertThat(lines(file, splitBytes)).containsExactly("a", "bc", "d");
    }
    assertThat(lines(compress(format, ""), 5)).isEmpty();
    List<String> many = IntStream.range(0, 200_000).mapToObj(i -> "" + i * 7919).toList();
    assertThat(lines(compress(format, String.join("\n", many)), 100_000)).isEqualTo(many);
  }

  @ParameterizedTest
  @ValueSource(strings = {"bzip2", "xz", "zstd"})
  void refusesAFileThatIsCutDamagedOrFollowedByOtherBytes(String format) throws IOException {
    byte[] stream = compress(format, "one\ntwo\nthree\n");
    byte[] file = join(stream, stream);
    for (int length = 10; length < file.length; length++) {
      if (length != stream.length) {
        assertRefused(Arrays.copyOf(file, length), format, "damaged or cut short");
      }
    }
    assertRefused(join(stream, "four\nfive\nsix\n".getBytes(UTF_8)), format);
    stream[stream.length / 2] ^= 1;
    assertRefused(stream, format);
  }

  @Test
  void skipsTheFrameThatPzstdStartsWith() throws IOException {
    byte[] skipped = HexFormat.of().parseHex("502a4d180400000011000000");
    assertThat(lines(join(skipped, compress("zstd", "a\n")), 9)).containsExactly("a");
  }

  @ParameterizedTest
  @CsvSource({
    "504b03040a00, zip",
    "04224d186440, LZ4",
    "1f9d9061, .Z",
    "5d00008000ffffffffffffffff, LZMA"
  })
  void namesCompressionThatItCannotDecode(String start, String format) {
    assertRefused(HexFormat.of().parseHex(start), format, "--whole-file");
  }

  @Test
  void textThatStartsLikeBzip2IsText() throws IOException {
    assertThat(lines("BZh9 is a word\n".getBytes(UTF_8), 4)).containsExactly("BZh9 is a word");
  }

  @Test
  void aFailedReadIsNoBadInput() {
    IOException failure = new IOException("no copy can be reached");
    InputStream stored =
        new InputStream() {
          @Override
          public int read() throws IOException {
            throw failure;
          }

          @Override
          public int read(byte[] into, int offset, int length) throws IOException {
            throw failure;
          }
        };
    assertThatThrownBy(() -> new DecodedStream(stored, XZInputStream::new, "/in/data", "xz").read())
        .isSameAs(failure);
  }

  @ParameterizedTest
  @CsvSource({"zlib, 1", "zlib, 50000", "deflate, 30", "deflate, 50000"})
  void refusesDeflatedData(String format, int lines) throws IOException {
    String text = String.join("\n", IntStream.range(0, lines).mapToObj(i -> "row " + i).toList());
    assertRefused(compress(format, text), "deflate");
  }

  @ParameterizedTest
  @ValueSource(strings = {"gzip", "zstd", "bzip2"})
  void refusesWhatIsNoTextInsideCompression(String format) throws IOException {
    assertRefused(compress(format, compress("gzip", "a\n")), "decompresses to", "gzip");
    assertRefused(compress(format, compress("xz", "a\n")), "decompresses to", "xz");
    assertRefused(compress(format, tar()), "tar archive");
    assertRefused(compress(format, "a\n".getBytes(UTF_16)), "UTF-16");
  }

  private static byte[] tar() throws IOException {
    ByteArrayOutputStream file = new ByteArrayOutputStream();
    try (TarArchiveOutputStream out = new TarArchiveOutputStream(file)) {
      out.putArchiveEntry(new TarArchiveEntry("empty.txt"));
      out.closeArchiveEntry();
    }
    return file.toByteArray();
  }

  @Test
  void refusesAnArchiveAndWideText() throws IOException {
    assertRefused(tar(), "tar archive");
    assertRefused("\uFEFFa\n".getBytes(UTF_16LE), "UTF-16");
    assertRefused("one line\nanother\n".getBytes(UTF_16LE), "UTF-16");
  }

  private static List<String> linesOf(String path, byte[] file) throws IOException {
    List<String> lines = new ArrayList<>();
    TextInput.lines()
        .read(new MemorySplit(path, 0, file, 0, file.length), line -> lines.add(line.toString()));
    return lines;
  }

  @Test
  void readsRazipsMemberAndPassesOverOnlyItsIndex() throws IOException {
    byte[] plain = compress("gzip", "one\ntwo\n");
    ByteBuffer file = ByteBuffer.allocate(200);
    file.put(HexFormat.of().parseHex("1f8b0804000000000003070052415a46018000"));
    int member = file.put(plain, 10, plain.length - 10).position();
    file.putInt(0).putLong(0).putLong(8).putLong(member);
    byte[] whole = Arrays.copyOf(file.array(), file.position());
    assertThat(lines(whole, 20)).containsExactly("one", "two");
    assertRefused(Arrays.copyOf(file.put(plain).array(), file.position()), "damaged");
  }

  @Test
  void aSuffixDecidesOnlyForWhatIsNoText() throws IOException {
    byte[] brotli = HexFormat.of().parseHex("0b0180610a0a03");
    assertThatThrownBy(() -> linesOf("/in/a.br", brotli)).hasMessageContaining("ends with .br");
    assertThat(linesOf("/in/example.com.br", "x^2\n".getBytes(UTF_8))).containsExactly("x^2");
  }

  @Test
  void aLargeWindowIsNoDamage() {
    byte[] file = HexFormat.of().parseHex("28b52ffd00a8110000610a");
    assertRefused(file, "window", "--whole-file");
  }

  @ParameterizedTest
  @CsvSource({
    "4f52431100000a061204, ORC",
    "d0cf11e0a1b11ae1, Excel",
    "4152524f57310000, Arrow",
    "ffffffff780000001000, Arrow",
    "4645413100000000, Feather"
  })
  void refusesTablesInBinaryFormats(String start, String name) {
    assertRefused(Arrays.copyOf(HexFormat.of().parseHex(start), 300), name);
  }

  @Test
  void textMayStartLikeOrc() throws IOException {
    assertThat(lines("ORC1\t7\n".getBytes(UTF_8), 100)).containsExactly("ORC1\t7");
  }

  @Test
  void refusesBrotliUnderAnyName() throws IOException {
    try (InputStream longer = requireNonNull(getClass().getResourceAsStream("rows.br"))) {
      assertRefused(longer.readAllBytes(), "Brotli");
    }
    assertRefused(HexFormat.of().parseHex("0b0180610a0a03"), "--whole-file");
  }

  @Test
  void asciiWithHivesSeparatorsIsNoBrotli() throws IOException {
    try (InputStream table = requireNonNull(getClass().getResourceAsStream("hive.txt"))) {
      assertThat(linesOf("/in/table", table.readAllBytes())).isNotEmpty();
    }
  }

  @Test
  void otherBinaryLinesAreNoBrotli() {
    Random random = new Random(1);
    for (int i = 0; i < 300; i++) {
      byte[] head = new byte[i % 2 == 0 ? NotText.HEAD_BYTES : i];
      random.nextBytes(head);
      assertThat(Brotli.starts(head, i % 2 == 1)).isFalse();
    }
  }

  @Test
  @KnownBug("Joined files that are cut exactly between two have the bytes of a whole one")
  void refusesJoinedFilesThatAreCutBetweenTwo() throws IOException {
    assertRefused(compress("gzip", "the first of two\n"), "cut");
  }
}
