package roost.scan.vcf;

import java.io.IOException;
import org.jspecify.annotations.Nullable;
import roost.api.BadInputException;
import roost.api.Split;
import roost.formats.ByteSearch;
import roost.formats.LineChunks;
import roost.scan.text.Names;

/**
 * Reads splits of VCF files, one after another on one thread, and makes no object per record.
 *
 * @param <T> what the caller derives from a header
 */
public final class VcfReader<T> implements AutoCloseable {
  /** Takes a split's header: before any variant, and always if the split starts its file. */
  @FunctionalInterface
  public interface Listener<T> {
    Variants header(T derived);
  }

  /** Takes each ALT of each record. What it is handed is valid only during the call. */
  @FunctionalInterface
  public interface Variants {
    void accept(Site site, Genotypes genotypes) throws IOException;
  }

  private record OpenFile(VcfHeader header, Variants variants) {}

  private final HeaderCache<T> headers;
  private final LineChunks chunks = LineChunks.borrow();
  private final Site site = new Site();
  private final CallParser calls;
  private @Nullable OpenFile file;
  private long records;

  public VcfReader(HeaderCache<T> headers, boolean useDosages) {
    this.headers = headers;
    this.calls = new CallParser(useDosages);
  }

  public void read(Split split, Listener<T> listener) throws IOException {
    file = null;
    long line = 1;
    chunks.open(split);
    while (chunks.next()) {
      byte[] text = chunks.array();
      for (int at = chunks.start(); at < chunks.end(); line++) {
        try {
          at = isRecord(text, at) ? readRecord(split, at, listener) : skipLine(split, at, listener);
        } catch (MalformedLine e) {
          String variant = isRecord(text, at) ? variantAt(text, at) : "";
          throw malformed(split, lineName(split, line) + variant, e);
        }
      }
    }
    if (file == null && split.start() == 0 && line > 1) {
      fetchHeader(split, listener);
    }
  }

  private static boolean isRecord(byte[] text, int at) {
    return text[at] != '#' && text[at] != '\n' && !(text[at] == '\r' && text[at + 1] == '\n');
  }

  private int readRecord(Split split, int start, Listener<T> listener) throws IOException {
    byte[] text = chunks.array();
    OpenFile open = file(split, listener);
    site.parse(text, start, open.header());
    int next = calls.parse(site, open.header(), chunks.newlineAdded());
    for (int alt = 1; alt <= site.alts(); alt++) {
      site.nextAlt();
      open.variants().accept(site, calls.genotypes(text, alt));
    }
    records++;
    return next;
  }

  private int skipLine(Split split, int start, Listener<T> listener) throws IOException {
    byte[] text = chunks.array();
    int newline = ByteSearch.first(text, start, chunks.end(), '\n');
    int end = Fields.withoutReturn(text, start, newline);
    if (Fields.startsWith(text, start, end, "#CHROM")) {
      if (file == null && split.start() == 0) {
        useHeader(text, start, end, listener);
      } else if (!file(split, listener).header().hasText(text, start, end)) {
        throw new MalformedLine(
            "this second #CHROM line differs from the first, so two files seem to be joined");
      }
    }
    return newline + 1;
  }

  private OpenFile file(Split split, Listener<T> listener) throws IOException {
    return file == null ? fetchHeader(split, listener) : file;
  }

  private OpenFile useHeader(byte[] text, int from, int to, Listener<T> listener)
      throws IOException {
    HeaderCache.Entry<T> entry = headers.get(text, from, to);
    file = new OpenFile(entry.header(), listener.header(entry.derived()));
    return file;
  }

  /** Reads the header from the top of the file, for a split that doesn't hold it. */
  private OpenFile fetchHeader(Split split, Listener<T> listener) throws IOException {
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
            return useHeader(text, at, Fields.withoutReturn(text, at, newline), listener);
          }
          at = newline + 1;
        }
      }
      throw new MalformedLine("the file ends with no #CHROM line (lines must end with LF or CRLF)");
    } catch (MalformedLine e) {
      throw malformed(split, "line " + line, e);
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
  private String lineName(Split split, long lineInSplit) throws IOException {
    long line = lineInSplit;
    chunks.open(split, 0, split.start());
    while (chunks.next()) {
      for (int at = chunks.start(); at < chunks.end(); line++) {
        at = ByteSearch.first(chunks.array(), at, chunks.end(), '\n') + 1;
      }
    }
    return "line " + line;
  }

  private static BadInputException malformed(Split split, String place, MalformedLine cause) {
    return new BadInputException(
        "%s, %s: %s. Fix or remove the file, then scan again."
            .formatted(split.path(), place, cause.getMessage()));
  }

  public long records() {
    return records;
  }

  public long halfCalls() {
    return calls.halfCalls();
  }

  public long polyploidCalls() {
    return calls.polyploidCalls();
  }

  @Override
  public void close() {
    chunks.close();
  }
}
