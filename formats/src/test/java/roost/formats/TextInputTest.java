package roost.formats;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static roost.formats.Compress.bgzf;
import static roost.formats.Compress.block;
import static roost.formats.Compress.emptyBlock;
import static roost.formats.Compress.gzip;
import static roost.formats.Compress.join;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.zip.Deflater;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import roost.api.BadInputException;

class TextInputTest {
  private static final byte[] TEXT = "one\ntwo\nthree\nfour\nfive\nsix\n".getBytes(UTF_8);

  static IntStream seeds() {
    return IntStream.range(0, 20);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void givesEachLineOnceWhereverAFileIsCut(int seed) throws IOException {
    Random random = new Random(seed);
    List<String> lines = new ArrayList<>();
    for (int i = 0; i < 15; i++) {
      lines.add(random.nextInt(4) == 0 ? "" : i + "x".repeat(random.nextInt(30)));
    }
    lines.add("last");
    String newline = seed % 2 == 0 ? "\n" : "\r\n";
    String mark = seed % 5 == 0 ? "\uFEFF" : "";
    byte[] text =
        (mark + String.join(newline, lines) + (seed % 3 == 0 ? "" : newline)).getBytes(UTF_8);

    for (byte[] file : List.of(text, gzip(text), bgzf(text, 1 + 3 * seed))) {
      assertEveryCutGives(file, lines);
    }
  }

  @Test
  void readsOnAfterEmptyBlocksAndMembers() throws IOException {
    byte[] first = "a\nb".getBytes(UTF_8);
    byte[] second = "c\nd\n".getBytes(UTF_8);
    List<String> lines = List.of("a", "bc", "d");
    assertEveryCutGives(join(emptyBlock(), bgzf(first, 2), emptyBlock(), bgzf(second, 2)), lines);
    assertEveryCutGives(join(gzip(first), gzip(new byte[0]), gzip(second), new byte[9]), lines);
  }

  @Test
  void readsBlocksAndPlainMembersInAnyOrder() throws IOException {
    byte[] part = "a\nb".getBytes(UTF_8);
    for (int kinds = 0; kinds < 8; kinds++) {
      byte[] file = {};
      for (int member = 0; member < 3; member++) {
        file = join(file, (kinds >> member & 1) == 0 ? bgzf(part, 2) : gzip(part));
      }
      assertEveryCutGives(join(file, new byte[kinds % 3]), List.of("a", "ba", "ba", "b"));
    }
  }

  @Test
  void splitsTheBlocksAroundLargePlainMembers() throws IOException {
    List<String> lines = new Random(2).longs(60_000).mapToObj(Long::toString).toList();
    byte[] text = String.join("\n", lines).getBytes(UTF_8);
    byte[] file = {};
    for (int fifth = 0; fifth < 5; fifth++) {
      byte[] part =
          Arrays.copyOfRange(text, text.length * fifth / 5, text.length * (fifth + 1) / 5);
      file = join(file, fifth % 2 == 0 ? bgzf(part, 9_000) : gzip(part));
    }
    for (int splitSize : new int[] {3_001, 50_001, 200_000, Integer.MAX_VALUE}) {
      assertThat(read(file, splitSize).equals(lines)).isTrue();
    }
  }

  @Test
  void refusesBlocksThatFollowAPlainMemberAndLackTheirEnd() {
    assertRefusedAtAnySplitSize(join(gzip(TEXT), block(TEXT, Deflater.BEST_SPEED)), "cut short");
  }

  @Test
  void emptyFilesHaveNoLines() throws IOException {
    for (byte[] file : List.of(new byte[0], gzip(new byte[0]), emptyBlock())) {
      assertEveryCutGives(file, List.of());
    }
  }

  @Test
  void blocksInsideABlockFoolNoSplit() throws IOException {
    byte[] text = join(TEXT, bgzf(TEXT, 9), TEXT);
    byte[] file = join(block(text, Deflater.NO_COMPRESSION), bgzf(TEXT, 9));
    assertEveryCutGives(file, read(join(text, TEXT), Integer.MAX_VALUE));
  }

  @Test
  void readsLinesOfManyMegabytes() throws IOException {
    List<String> lines = List.of("a", "0/1\t".repeat(1_500_000), "b", "y".repeat(300_000), "c");
    byte[] text = String.join("\n", lines).getBytes(UTF_8);
    for (byte[] file : List.of(text, gzip(text), bgzf(text, 65_280))) {
      for (int splits : new int[] {1, 2, 7}) {
        assertThat(read(file, file.length / splits + 1).equals(lines)).isTrue();
      }
    }
  }

  @Test
  void splitsThatFollowEachOtherReadALongLineOnce() throws IOException {
    Random random = new Random(3);
    StringBuilder lines = new StringBuilder();
    for (int i = 1; i <= 1_500_000; i++) {
      lines.append(random.nextLong()).append(i % 400_000 == 0 ? '\n' : '\t');
    }
    byte[] text = lines.toString().getBytes(UTF_8);
    for (byte[] file : List.of(text, bgzf(text, 65_280))) {
      assertThat(read(file, 2 << 20)).hasSize(4);
      assertThat(readInRuns(file, 2 << 20, Integer.MAX_VALUE, new ArrayList<>()))
          .isLessThan(file.length * 11L / 10);
    }
  }

  @Test
  void namesALineThatIsTooLong() {
    byte[] file = new byte[LineChunks.MAX_LINE_BYTES + (1 << 20)];
    System.arraycopy("chr7\t1234\t".getBytes(UTF_8), 0, file, 0, 10);
    assertThatThrownBy(() -> read(file, file.length))
        .hasMessageContainingAll("/in/file", "chr7 1234", "256 MiB");
  }

  @Test
  void readsFilesLargerThanItsBuffers() throws IOException {
    List<String> lines = new Random(1).longs(100_000).mapToObj(Long::toString).toList();
    byte[] text = String.join("\n", lines).getBytes(UTF_8);
    for (byte[] file : List.of(text, gzip(text), bgzf(text, 65_280))) {
      for (int splitSize : new int[] {50_001, 300_000, Integer.MAX_VALUE}) {
        assertThat(read(file, splitSize).equals(lines)).isTrue();
      }
    }
  }

  @Test
  void refusesACompressedFileCutAnywhere() {
    for (byte[] file : List.of(gzip(TEXT), bgzf(TEXT, 8))) {
      for (int length = 2; length < file.length; length++) {
        assertRefusedAtAnySplitSize(Arrays.copyOf(file, length), "cut short");
      }
    }
  }

  @Test
  void refusesGzipCutInALaterHeader() {
    assertRefusedAtAnySplitSize(join(gzip(TEXT), Arrays.copyOf(gzip(TEXT), 5)), "cut short");
  }

  @Test
  void refusesABadCrc() {
    byte[] member = gzip(TEXT);
    member[member.length - 8] ^= 1;
    assertRefusedAtAnySplitSize(member, "CRC");

    byte[] good = block(TEXT, Deflater.BEST_SPEED);
    byte[] bad = good.clone();
    bad[bad.length - 8] ^= 1;
    assertRefusedAtAnySplitSize(join(good, good, bad, good, emptyBlock()), "CRC");
  }

  @Test
  void neverSkipsABlockWithADamagedHeader() {
    byte[] good = block(TEXT, Deflater.BEST_SPEED);
    byte[] bad = good.clone();
    bad[0] = 0;
    assertRefusedAtAnySplitSize(join(good, good, bad, good, emptyBlock()), "damaged");
  }

  /** Two empty blocks, or two with the same text, end with the same checksum and length. */
  @Test
  void aDamagedSizeNeverSwallowsLaterBlocks() {
    byte[] good = block(TEXT, Deflater.BEST_SPEED);
    for (byte[] twin : List.of(emptyBlock(), good)) {
      byte[] bad = twin.clone();
      bad[16] = (byte) (2 * twin.length + good.length - 1);
      assertRefusedAtAnySplitSize(join(good, bad, good, twin, emptyBlock()), "damaged");
    }
  }

  @Test
  void noChangeOfOneHeaderByteChangesTheLines() throws IOException {
    byte[] good = block(TEXT, Deflater.BEST_SPEED);
    byte[] file = join(good, emptyBlock(), good, good, emptyBlock());
    List<String> lines = read(file, file.length);
    for (int start : new int[] {good.length, good.length + emptyBlock().length}) {
      for (int change = 0; change < 18 * 256; change++) {
        byte[] bad = file.clone();
        bad[start + change / 256] = (byte) change;
        try {
          assertThat(read(bad, bad.length)).as("change %d at %d", change, start).isEqualTo(lines);
        } catch (BadInputException refusal) {
          assertThat(refusal).hasMessageContaining("/in/file");
        }
      }
    }
  }

  @Test
  void refusesReservedFlags() {
    byte[] member = gzip(TEXT);
    member[3] |= 0x20;
    assertRefusedAtAnySplitSize(member, "damaged");
  }

  private static void assertRefusedAtAnySplitSize(byte[] file, String cause) {
    for (int splitSize : new int[] {1, 7, 40, file.length}) {
      assertThatThrownBy(() -> read(file, splitSize))
          .isInstanceOf(BadInputException.class)
          .hasMessageContainingAll("/in/file", cause);
      for (int run : new int[] {2, 3, Integer.MAX_VALUE}) {
        assertThatThrownBy(() -> readInRuns(file, splitSize, run, new ArrayList<>()))
            .hasMessageContainingAll("/in/file", cause);
      }
    }
  }

  private static void assertEveryCutGives(byte[] file, List<String> expected) throws IOException {
    for (int cut = 0; cut <= file.length; cut++) {
      List<String> lines = new ArrayList<>();
      readSplit(file, 0, cut, lines);
      readSplit(file, cut, file.length, lines);
      assertThat(lines).as("cut at %d", cut).isEqualTo(expected);
    }
    for (int splitSize : new int[] {1, 2, 3, 17, 64}) {
      assertThat(read(file, splitSize)).as("splits of %d", splitSize).isEqualTo(expected);
    }
  }

  private static List<String> read(byte[] file, int splitSize) throws IOException {
    List<String> lines = new ArrayList<>();
    for (long start = 0; start < file.length; start += splitSize) {
      readSplit(file, start, Math.min(file.length, start + splitSize), lines);
    }
    for (int run : new int[] {3, Integer.MAX_VALUE}) {
      List<String> resumed = new ArrayList<>();
      readInRuns(file, splitSize, run, resumed);
      assertThat(resumed.equals(lines)).as("runs of %d splits of %d", run, splitSize).isTrue();
    }
    return lines;
  }

  /** Each split of a run resumes the one before it. Returns the bytes that were read. */
  private static long readInRuns(byte[] file, int splitSize, int run, List<String> lines)
      throws IOException {
    long bytesRead = 0;
    for (long start = 0; start < file.length; ) {
      try (LineChunks chunks = LineChunks.borrow()) {
        for (int i = 0; i < run && start < file.length; i++, start += splitSize) {
          var split =
              new MemorySplit("/in/file", 0, file, start, Math.min(file.length, start + splitSize));
          for (chunks.openNext(split); chunks.next(); ) {
            String text =
                new String(
                    chunks.array(), chunks.start(), chunks.end() - chunks.start(), ISO_8859_1);
            List<String> parts = List.of(text.split("\r?\n", -1));
            lines.addAll(parts.subList(0, parts.size() - 1));
          }
          bytesRead += split.bytesRead();
        }
      }
    }
    return bytesRead;
  }

  private static void readSplit(byte[] file, long start, long end, List<String> lines)
      throws IOException {
    TextInput.lines()
        .read(
            new MemorySplit("/in/file", 0, file, start, end),
            line -> lines.add(new String(line.copy(), ISO_8859_1)));
  }
}
