package roost.scan.fit;

import static roost.scan.fit.Ridge.BLOCK;
import static roost.scan.fit.Ridge.CONTIGS;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import roost.api.Split;
import roost.api.TaskContext;
import roost.scan.text.ByteReader;

/**
 * Finds the blocks in what a stage of {@link CallWriter}s wrote. Its parts hold records of one
 * size, in scan order: a variant's number in a model, its mean, and its bits.
 */
public final class CallFiles {
  private static final int HEAD_BYTES = Long.BYTES + Double.BYTES;

  /** Some records, counted over all parts. */
  record Block(int contig, long first, int size) {}

  private final int[] byPart;
  private final int[] byContig;

  private CallFiles(int[] byPart, int[] byContig) {
    this.byPart = byPart;
    this.byContig = byContig;
  }

  /** Takes the writers' notes, in order. */
  public static CallFiles of(List<ByteReader> notes) {
    int[] byPart = new int[notes.size()];
    int[] byContig = new int[CONTIGS];
    int parts = 0;
    for (ByteReader note : notes) {
      parts += note.get();
      for (int contig = 0; contig < CONTIGS; contig++) {
        int count = note.getCount();
        byPart[parts - 1] += count;
        byContig[contig] += count;
      }
    }
    return new CallFiles(Arrays.copyOf(byPart, parts), byContig);
  }

  void write(DataOutput out) throws IOException {
    Binary.writeInts(byPart, out);
    Binary.writeInts(byContig, out);
  }

  static CallFiles read(DataInput in) throws IOException {
    return new CallFiles(Binary.readInts(in), Binary.readInts(in));
  }

  static int recordBytes(Places places) {
    return HEAD_BYTES + 2 * places.size() / Byte.SIZE;
  }

  public long variants() {
    return Arrays.stream(byContig).asLongStream().sum();
  }

  long contigs() {
    return Arrays.stream(byContig).filter(count -> count > 0).count();
  }

  List<Block> blocks() {
    List<Block> blocks = new ArrayList<>();
    long first = 0;
    for (int contig = 1; contig <= CONTIGS; contig++) {
      for (int left = byContig[contig - 1]; left > 0; left -= BLOCK) {
        blocks.add(new Block(contig, first, Math.min(BLOCK, left)));
        first += blocks.getLast().size();
      }
    }
    return blocks;
  }

  /** The names of the parts that hold anything. */
  List<String> parts() {
    return IntStream.range(0, byPart.length)
        .filter(part -> byPart[part] > 0)
        .mapToObj(CallFiles::nameOf)
        .toList();
  }

  private static String nameOf(int part) {
    return "part-%05d".formatted(part);
  }

  /** Fills a block, and returns its variants' numbers. */
  int[] load(Block block, Places places, CallBlock into, TaskContext context) throws IOException {
    long[] records = LongStream.range(block.first(), block.first() + block.size()).toArray();
    return load(records, places, into, context);
  }

  /** Fills a block with so many variants from all over the genome. */
  void loadEvenly(int count, Places places, CallBlock into, TaskContext context)
      throws IOException {
    long all = variants();
    var _ =
        load(LongStream.range(0, count).map(i -> i * all / count).toArray(), places, into, context);
  }

  private int[] load(long[] records, Places places, CallBlock into, TaskContext context)
      throws IOException {
    ByteBuffer record = ByteBuffer.allocate(recordBytes(places)).order(ByteOrder.LITTLE_ENDIAN);
    int[] numbers = new int[records.length];
    into.clear();
    long first = 0;
    for (int part = 0; into.size() < records.length; first += byPart[part++]) {
      long end = first + byPart[part];
      if (records[into.size()] < end) {
        Split file = context.temporaryFile(nameOf(part));
        while (into.size() < records.length && records[into.size()] < end) {
          int length = record.clear().capacity();
          if (file.read((records[into.size()] - first) * length, record.array(), 0, length)
              < length) {
            throw new EOFException(file.path() + " has fewer variants than its reducers noted");
          }
          numbers[into.size()] = (int) record.getLong();
          into.add(record.getDouble(), record.asLongBuffer());
          context.progress();
        }
      }
    }
    return numbers;
  }
}
