import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import roost.api.Bytes;
import roost.shuffle.records.KeyGroups;
import roost.shuffle.records.KeyRange;
import roost.shuffle.records.MergeCursor;
import roost.shuffle.records.Origin;
import roost.shuffle.records.RecordCursor;
import roost.shuffle.records.SectionReader;
import roost.shuffle.records.SectionWriter;
import roost.shuffle.records.Slice;
import roost.shuffle.records.SortedRecords;

/**
 * Times a record's way from a home's runs to a reducer, in memory and on one thread. The records
 * are like a scan's, with about 200 values of about 40 bytes for each key, or like a sort's.
 */
class MergeBench {
  static final int RUNS = 14;
  static final int ORIGINS = 256;
  static final int KEYS = 8000;
  static long records;
  static long sink;

  public static void main(String[] args) throws IOException {
    for (boolean scan : new boolean[] {true, false}) {
      List<byte[]> runs = runs(scan);
      ByteArrayOutputStream stream = new ByteArrayOutputStream(ORIGINS * KEYS * 128);
      long home = Long.MAX_VALUE;
      long reducer = Long.MAX_VALUE;
      for (int round = 0; round < 15; round++) {
        List<RecordCursor> cursors = new ArrayList<>();
        for (byte[] run : runs) {
          cursors.add(reader(run));
        }
        stream.reset();
        long start = cpuNanos();
        SectionWriter.stream(new MergeCursor(cursors, _ -> true, KeyRange.ALL), stream, 0);
        home = Math.min(home, cpuNanos() - start);
        KeyGroups<Bytes> groups = new KeyGroups<>(reader(stream.toByteArray()), value -> value);
        start = cpuNanos();
        while (groups.nextKey()) {
          for (Bytes value : groups) {
            sink += value.array()[value.offset()] + groups.origin().label();
          }
        }
        reducer = Math.min(reducer, cpuNanos() - start);
      }
      System.out.printf(
          "%s: home %d ns, reducer %d ns, %d bytes a record%n",
          scan ? "scan" : "sort",
          home / records,
          reducer / records,
          stream.size() / records);
    }
  }

  static List<byte[]> runs(boolean scan) throws IOException {
    SplittableRandom random = new SplittableRandom(1);
    List<byte[]> runs = new ArrayList<>();
    records = 0;
    for (int run = 0; run < RUNS; run++) {
      Slice slice = new Slice();
      for (int cell = run; cell < ORIGINS; cell += RUNS) {
        Origin origin = new Origin(1, cell, random.nextLong(), 0, 0, cell);
        for (int i = 0; i < KEYS; i++) {
          byte[] key = new byte[scan ? 6 : 10];
          byte[] value = new byte[scan ? 10 + random.nextInt(60) : 90];
          random.nextBytes(key);
          random.nextBytes(value);
          if (scan) {
            ByteBuffer.wrap(key).putShort((short) 1).putInt(i);
            ByteBuffer.wrap(value).putShort((short) 1).putInt(i);
          }
          // Half of a scan's batches list only some sites.
          if (!scan || cell % 2 == 0 || random.nextBoolean()) {
            slice.add(origin, Bytes.of(key), Bytes.of(value));
            records++;
          }
        }
      }
      ByteArrayOutputStream out = new ByteArrayOutputStream();
      SectionWriter.write(MergeCursor.ofAll(SortedRecords.of(slice.stretches(1), KeyRange.ALL)), out, 0, 0);
      runs.add(out.toByteArray());
    }
    return runs;
  }

  static SectionReader reader(byte[] section) throws IOException {
    return new SectionReader(new ByteArrayInputStream(section), 0, 0, _ -> {});
  }

  static long cpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }
}
