package roost.shuffle.home;

import static roost.shuffle.files.ReadAhead.MOST_BUFFER_BYTES;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import org.apache.commons.io.function.IOSupplier;
import roost.api.Bytes;
import roost.shuffle.files.ReadAhead;
import roost.shuffle.files.ShuffleFile;
import roost.shuffle.files.ShuffleFolder;
import roost.shuffle.records.KeyRange;
import roost.shuffle.records.Origin;
import roost.shuffle.records.RecordCursor;
import roost.shuffle.records.SectionReader;
import roost.shuffle.records.SectionWriter;
import roost.wire.proto.RunIndex;
import roost.wire.proto.SectionIndex;
import roost.wire.proto.Traffic;

/** A file with a sorted section for each of a lot's partitions that had records. Immutable. */
record Run(RunIndex index, ShuffleFile file) {
  private static final int TABLE_BUFFER_BYTES = 1 << 20;

  /** Gives a partition's records. */
  interface Content {
    RecordCursor of(int partition) throws IOException;
  }

  /** The blocks of a section that may hold the keys of a range. */
  record Span(Run run, SectionIndex section, long from, long to) {
    long bytes() {
      return to - from;
    }

    /** Starts to read, and returns what waits for the table of origins. */
    private IOSupplier<RecordCursor> open(int bufferBytes, double head, Traffic traffic) {
      ShuffleFile file = run.file;
      ReadAhead.Source source =
          (position, into, offset, length) -> file.read(position, into, offset, length, traffic);
      long start = section.getStart();
      long tableEnd = section.getRecordsStart();
      InputStream blocks =
          new ReadAhead(source, from == tableEnd ? start : from, to, bufferBytes, head);
      InputStream table =
          from == tableEnd ? blocks : new ReadAhead(source, start, tableEnd, bufferBytes, 1);
      return () -> {
        SectionReader reader = new SectionReader(table, file.id(), start, _ -> {});
        reader.restrict(blocks, from, to);
        return reader;
      };
    }
  }

  static Run write(
      ShuffleFolder folder,
      List<Integer> partitions,
      Content content,
      int requestBytes,
      Traffic traffic)
      throws IOException {
    ShuffleFile file = folder.create();
    try {
      RunIndex.Builder index = RunIndex.newBuilder().setFile(file.id());
      OutputStream out = file.appender(requestBytes, traffic);
      long position = 0;
      for (int partition : partitions) {
        RecordCursor records = content.of(partition);
        if (!records.origins().isEmpty()) {
          SectionIndex.Builder section = SectionWriter.write(records, out, file.id(), position);
          index.addSections(section.setPartition(partition));
          position = section.getEnd();
        }
      }
      out.flush();
      return new Run(index.build(), file);
    } catch (IOException | RuntimeException e) {
      file.delete();
      throw e;
    }
  }

  /** Of the runs that have anything for the partition, in their order. */
  static List<Span> spans(List<Run> runs, int partition, KeyRange range) {
    SectionIndex probe = SectionIndex.newBuilder().setPartition(partition).build();
    List<Span> spans = new ArrayList<>();
    for (Run run : runs) {
      List<SectionIndex> sections = run.index.getSectionsList();
      int at =
          Collections.binarySearch(
              sections, probe, Comparator.comparingInt(SectionIndex::getPartition));
      if (at >= 0) {
        spans.add(run.span(sections.get(at), range));
      }
    }
    return spans;
  }

  /** Whether all its records are of such origins. It reads only the tables, as background work. */
  boolean hasOnly(Predicate<Origin> origins) throws IOException {
    for (SectionIndex section : index.getSectionsList()) {
      if (!originsOf(section, Traffic.REPAIR).stream().allMatch(origins)) {
        return false;
      }
    }
    return true;
  }

  /** Those whose sections have such an origin. It reads only the tables. */
  static List<Span> having(List<Span> spans, Predicate<Origin> origins) throws IOException {
    List<Span> found = new ArrayList<>();
    for (Span span : spans) {
      if (span.run.originsOf(span.section, Traffic.FOREGROUND).stream().anyMatch(origins)) {
        found.add(span);
      }
    }
    return found;
  }

  private List<Origin> originsOf(SectionIndex section, Traffic traffic) throws IOException {
    Span table = new Span(this, section, section.getRecordsStart(), section.getRecordsStart());
    return table.open(TABLE_BUFFER_BYTES, 1, traffic).get().origins();
  }

  private Span span(SectionIndex section, KeyRange range) {
    long from = section.getRecordsStart();
    for (int i = 0; i < section.getKeysCount(); i++) {
      Bytes key = Bytes.of(section.getKeys(i).toByteArray());
      if (range.endsBefore(key)) {
        return new Span(this, section, from, section.getPositions(i));
      }
      if (range.startsAfter(key)) {
        from = section.getPositions(i);
      }
    }
    return new Span(this, section, from, section.getEnd());
  }

  static List<RecordCursor> open(List<Span> spans, long memoryBytes, Traffic traffic)
      throws IOException {
    int bufferBytes = bufferBytes(spans.stream().mapToLong(Span::bytes).toArray(), memoryBytes);
    List<IOSupplier<RecordCursor>> opening = new ArrayList<>();
    for (Span span : spans) {
      opening.add(span.open(bufferBytes, (opening.size() + 1.0) / spans.size(), traffic));
    }
    List<RecordCursor> cursors = new ArrayList<>();
    for (IOSupplier<RecordCursor> cursor : opening) {
      cursors.add(cursor.get());
    }
    return cursors;
  }

  /** Gives long spans what the short ones don't need, since longer requests mean fewer seeks. */
  static int bufferBytes(long[] spanBytes, long memoryBytes) {
    long left = memoryBytes;
    long[] needs =
        Arrays.stream(spanBytes)
            .map(bytes -> Math.min(bytes, MOST_BUFFER_BYTES))
            .sorted()
            .toArray();
    for (int i = 0; i < needs.length; i++) {
      long even = left / (needs.length - i);
      if (even < needs[i]) {
        return (int) Math.max(even, SectionWriter.BLOCK_BYTES);
      }
      left -= needs[i];
    }
    return MOST_BUFFER_BYTES;
  }

  /** The memory beyond which a merge of these spans gains nothing. */
  static long usefulMemory(List<Span> spans) {
    return spans.stream().mapToLong(span -> Math.min(span.bytes(), MOST_BUFFER_BYTES)).sum();
  }

  /** What a merge holds besides its buffers: a block of each run. */
  static long blockMemory(List<Run> runs) {
    return runs.stream().mapToLong(Run::longestBlock).sum();
  }

  int longestBlock() {
    return index.getSectionsList().stream().mapToInt(SectionIndex::getLongestBlock).max().orElse(0);
  }
}
