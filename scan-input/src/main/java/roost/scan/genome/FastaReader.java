package roost.scan.genome;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import roost.api.BadInputException;
import roost.api.Split;
import roost.formats.ByteSearch;
import roost.formats.LineChunks;
import roost.scan.text.CheckedBytes;
import roost.scan.text.Names;

/** Packs a FASTA file, plain or compressed, into a {@link Genome}. */
final class FastaReader {
  private static final byte BLANK = -1;
  private static final byte[] CODES = codes();

  private final String path;
  private final FileChannel out;
  private final byte[] slab = new byte[Genome.SLAB_BYTES];
  private final List<CheckedBytes> slabs = new ArrayList<>();
  private final List<Genome.Sequence> sequences = new ArrayList<>();
  private @Nullable String name;
  private long start;
  private int basesInSlab;

  private FastaReader(String path, FileChannel out) {
    this.path = path;
    this.out = out;
  }

  private static byte[] codes() {
    byte[] codes = new byte[256];
    Arrays.fill(codes, 0, ' ' + 1, BLANK);
    for (byte code = 1; code < Genome.BASES.length(); code++) {
      codes[Genome.BASES.charAt(code)] = code;
      codes[Character.toLowerCase(Genome.BASES.charAt(code))] = code;
    }
    return codes;
  }

  /** The result outlives the folder. */
  static Genome read(Split file, Path folder, Runnable progress) throws IOException {
    try (LineChunks chunks = LineChunks.borrow();
        FileChannel out =
            FileChannel.open(
                Files.createTempFile(folder, "genome", ""), READ, WRITE, DELETE_ON_CLOSE)) {
      FastaReader reader = new FastaReader(file.path(), out);
      chunks.openAnyCompression(file);
      chunks.shortenWith(
          (text, length) -> {
            progress.run();
            return reader.takeStartOfLine(text, length);
          });
      while (chunks.next()) {
        reader.addLines(chunks.array(), chunks.start(), chunks.end());
        progress.run();
      }
      return reader.finish();
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  /** A whole chromosome may be one line. Its bases so far give way to a blank. */
  private int takeStartOfLine(byte[] text, int length) {
    if (text[0] == '>' || text[0] == ';') {
      return length;
    }
    try {
      addBases(text, 0, length);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    text[0] = ' ';
    return 1;
  }

  private void addLines(byte[] text, int from, int to) throws IOException {
    for (int at = from, end; at < to; at = end + 1) {
      end = ByteSearch.first(text, at, to, '\n');
      if (text[at] == '>') {
        endSequence();
        name = Names.raw(text, at + 1, end).strip().split("\\s", 2)[0];
      } else if (text[at] != ';') {
        addBases(text, at, end);
      }
    }
  }

  private void addBases(byte[] text, int from, int to) throws IOException {
    int count = basesInSlab;
    for (int at = from; at < to; at++) {
      int code = CODES[text[at] & 0xFF];
      if (code != BLANK) {
        slab[count >> 1] |= (byte) (code << (4 * (count & 1)));
        if (++count == 2 * slab.length) {
          writeSlab(slab.length);
          count = 0;
        }
      }
    }
    basesInSlab = count;
    if (name == null && bases() > 0) {
      throw noFasta();
    }
  }

  private void writeSlab(int bytes) throws IOException {
    slabs.add(
        CheckedBytes.append(
            out, MemorySegment.ofArray(slab).asSlice(0, bytes), Genome.BLOCK_BYTES));
    Arrays.fill(slab, (byte) 0);
  }

  private long bases() {
    return 2L * slab.length * slabs.size() + basesInSlab;
  }

  private void endSequence() {
    if (name != null && !name.isEmpty()) {
      sequences.add(new Genome.Sequence(name, start, bases() - start));
    }
    start = bases();
  }

  private Genome finish() throws IOException {
    endSequence();
    if (bases() == 0) {
      throw noFasta();
    }
    writeSlab(Math.ceilDiv(basesInSlab, 2));
    return new Genome(sequences, slabs);
  }

  private BadInputException noFasta() {
    return new BadInputException(
        path
            + " is no FASTA file, which has a line such as >chr1 and then bases. Give --fasta the reference genome itself, not its index.");
  }
}
