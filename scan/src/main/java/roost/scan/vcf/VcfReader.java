package roost.scan.vcf;

import java.io.IOException;
import org.jspecify.annotations.Nullable;
import roost.api.BadInputException;
import roost.api.InputFormat.Sink;
import roost.api.Split;
import roost.formats.ByteSearch;
import roost.formats.LineChunks;
import roost.scan.text.Names;

/** Reads one split of a VCF file, and makes no object per record. */
final class VcfReader {
  private final Split split;
  private final LineChunks chunks;
  private final HeaderCache headers;
  private final Sink<VcfEvent> events;
  private final Site site = new Site();
  private final CallParser calls;
  private @Nullable VcfHeader header;
  private long records;

  VcfReader(
      Split split,
      LineChunks chunks,
      HeaderCache headers,
      boolean useDosages,
      Sink<VcfEvent> events) {
    this.split = split;
    this.chunks = chunks;
    this.headers = headers;
    this.events = events;
    calls = new CallParser(useDosages);
  }

  void read() throws IOException {
    long line = 1;
    chunks.open(split);
    while (chunks.next()) {
      byte[] text = chunks.array();
      for (int at = chunks.start(); at < chunks.end(); line++) {
        try {
          at = isRecord(text, at) ? readRecord(at) : skipLine(at);
        } catch (MalformedLine e) {
          String variant = isRecord(text, at) ? variantAt(text, at) : "";
          throw malformed(lineName(line) + variant, e);
        }
      }
    }
    if (split.start() == 0 && line > 1) {
      header();
    }
    events.accept(new VcfEvent.End(records, calls.halfCalls(), calls.polyploidCalls()));
  }

  private static boolean isRecord(byte[] text, int at) {
    return text[at] != '#' && text[at] != '\n' && !(text[at] == '\r' && text[at + 1] == '\n');
  }

  private int readRecord(int start) throws IOException {
    byte[] text = chunks.array();
    VcfHeader known = header();
    site.parse(text, start, known);
    int next = calls.parse(site, known, chunks.newlineAdded());
    if (site.isReferenceBlock()) {
      throw new MalformedLine(
          "this is a gVCF reference block, whose samples would count as missing; joint-call the gVCFs first");
    }
    for (int alt = 1; alt <= site.alts(); alt++) {
      Variant variant = site.nextAlt();
      variant.genotypes = calls.genotypes(text, alt);
      events.accept(variant);
    }
    records++;
    return next;
  }

  private int skipLine(int start) throws IOException {
    byte[] text = chunks.array();
    int newline = ByteSearch.first(text, start, chunks.end(), '\n');
    int end = Fields.withoutReturn(text, start, newline);
    if (Fields.startsWith(text, start, end, "#CHROM")) {
      if (header == null && split.start() == 0) {
        use(headers.get(text, start, end));
      } else if (!header().hasText(text, start, end)) {
        throw new MalformedLine(
            "this second #CHROM line differs from the first, so two files seem to be joined");
      }
    }
    return newline + 1;
  }

  private VcfHeader header() throws IOException {
    if (header != null) {
      return header;
    }
    VcfHeader recalled = headers.recall(split);
    return use(recalled != null ? recalled : fetchHeader());
  }

  private VcfHeader use(VcfHeader found) throws IOException {
    header = found;
    headers.remember(split, found);
    events.accept(new VcfEvent.Start(split, found));
    return found;
  }

  /** Reads the header from the top of the file, for a split that doesn't hold it. */
  private VcfHeader fetchHeader() throws IOException {
    long line = 1;
    try (LineChunks top = LineChunks.borrow()) {
      top.openTop(split);
      while (top.next()) {
        byte[] text = top.array();
        for (int at = top.start(); at < top.end(); line++) {
          int newline = ByteSearch.first(text, at, top.end(), '\n');
          if (isRecord(text, at)) {
            throw new MalformedLine("no #CHROM line comes before this one, so it is not VCF text");
          }
          if (Fields.startsWith(text, at, newline, "#CHROM")) {
            return headers.get(text, at, Fields.withoutReturn(text, at, newline));
          }
          at = newline + 1;
        }
      }
      throw new MalformedLine("the file ends with no #CHROM line (lines must end with LF or CRLF)");
    } catch (MalformedLine e) {
      throw malformed("line " + line, e);
    }
  }

  private static String variantAt(byte[] text, int start) {
    int contigEnd = Fields.end(text, start);
    if (text[contigEnd] == '\n') {
      return "";
    }
    return " (%s:%s)"
        .formatted(
            Names.shown(text, start, contigEnd),
            Names.shown(text, contigEnd + 1, Fields.end(text, contigEnd + 1)));
  }

  /** Reads all that comes before the split, which only a job that is failing pays for. */
  private String lineName(long lineInSplit) throws IOException {
    long line = lineInSplit;
    chunks.open(split, 0, split.start());
    while (chunks.next()) {
      for (int at = chunks.start(); at < chunks.end(); line++) {
        at = ByteSearch.first(chunks.array(), at, chunks.end(), '\n') + 1;
      }
    }
    return "line " + line;
  }

  private BadInputException malformed(String place, MalformedLine cause) {
    return new BadInputException(
        "%s, %s: %s. Fix or remove the file, then scan again."
            .formatted(split.path(), place, cause.getMessage()));
  }
}
