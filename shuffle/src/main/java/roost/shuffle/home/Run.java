package roost.shuffle.home;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import roost.api.Bytes;
import roost.shuffle.files.ShuffleFile;
import roost.shuffle.files.ShuffleFolder;
import roost.shuffle.records.KeyRange;
import roost.shuffle.records.RecordCursor;
import roost.shuffle.records.SectionReader;
import roost.shuffle.records.SectionWriter;
import roost.wire.proto.RunIndex;
import roost.wire.proto.SectionIndex;
import roost.wire.proto.Traffic;

/** A file with a sorted section for each of a lot's partitions that had records. Immutable. */
record Run(RunIndex index, ShuffleFile file) {
  /** Gives a partition's records. */
  interface Content {
    RecordCursor of(int partition) throws IOException;
  }

  /** The blocks of a section that may hold the keys of a range. */
  record Span(Run run, SectionIndex section, long from, long to) {
    long bytes() {
      return to - from;
    }

    RecordCursor open(int requestBytes, Traffic traffic) throws IOException {
      ShuffleFile file = run.file;
      boolean fromStart = from == section.getRecordsStart();
      InputStream table =
          file.reader(
              section.getStart(),
              fromStart ? to : section.getRecordsStart(),
              requestBytes,
              traffic);
      SectionReader reader = new SectionReader(table, file.id(), section.getStart(), _ -> {});
      reader.restrict(fromStart ? table : file.reader(from, to, requestBytes, traffic), from, to);
      return reader;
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

  /** Shares the memory out among the spans, since longer requests mean fewer seeks. */
  static List<RecordCursor> open(List<Span> spans, long memoryBytes, Traffic traffic)
      throws IOException {
    long left = memoryBytes;
    int requestBytes = ShuffleFile.REQUEST_BYTES;
    long[] lengths = spans.stream().mapToLong(Span::bytes).sorted().toArray();
    for (int i = 0; i < lengths.length; i++) {
      long even = left / (lengths.length - i);
      if (even < Math.min(lengths[i], requestBytes)) {
        requestBytes = (int) Math.max(even, SectionWriter.BLOCK_BYTES);
        break;
      }
      left -= Math.min(lengths[i], requestBytes);
    }
    List<RecordCursor> cursors = new ArrayList<>();
    for (Span span : spans) {
      cursors.add(span.open(requestBytes, traffic));
    }
    return cursors;
  }

  /** The memory beyond which a merge of these spans gains nothing. */
  static long usefulMemory(List<Span> spans) {
    return spans.stream()
        .mapToLong(span -> Math.min(span.bytes(), ShuffleFile.REQUEST_BYTES))
        .sum();
  }

  int longestBlock() {
    return index.getSectionsList().stream().mapToInt(SectionIndex::getLongestBlock).max().orElse(0);
  }
}
