package roost.scan.vcf;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import roost.api.Bytes;
import roost.api.Split;
import roost.formats.ByteSearch;
import roost.formats.LineChunks;
import roost.scan.text.ByteWriter;
import roost.scan.text.Names;
import roost.scan.text.SampleName;

/** A #CHROM line, and the sexes that a side file gives its samples. Immutable. */
public final class VcfHeader {
  static final List<String> FIXED_COLUMNS =
      List.of("#CHROM", "POS", "ID", "REF", "ALT", "QUAL", "FILTER", "INFO", "FORMAT");
  private static final int FIXED_BYTES = String.join("\t", FIXED_COLUMNS).length() + 1;

  static final VcfHeader EMPTY = new VcfHeader(new byte[0], 0, Sexes.UNKNOWN);

  private final byte[] line;
  private final int columns;
  private final Sexes sexes;
  private final long digest;
  private final int endingTabs;

  private VcfHeader(byte[] line, int columns, Sexes sexes) {
    this.sexes = sexes;
    this.line = line;
    this.columns = columns;
    endingTabs = 0;
    try {
      MessageDigest hash = MessageDigest.getInstance("SHA-256");
      if (!sexes.areUnknown()) {
        hash.update(sexes.write(new ByteWriter()).view().copy());
      }
      digest = ByteBuffer.wrap(hash.digest(line)).getLong();
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }

  private VcfHeader(VcfHeader plain, int endingTabs) {
    line = plain.line;
    columns = plain.columns;
    sexes = plain.sexes;
    digest = plain.digest;
    this.endingTabs = endingTabs;
  }

  /** Makes a header of a line. */
  interface Parser {
    VcfHeader parse(byte[] text, int from, int to) throws MalformedLine;
  }

  /** Reads a header that a map has already checked. */
  public static VcfHeader readChecked(Split file) throws IOException {
    return read(file, VcfHeader::of);
  }

  private static VcfHeader of(byte[] text, int from, int to) {
    return new VcfHeader(
        Arrays.copyOfRange(text, from, to), Fields.parts(text, from, to, '\t'), Sexes.UNKNOWN);
  }

  /** Reads the header from the top of a file. */
  static VcfHeader read(Split file, Parser parser) throws IOException {
    long line = 1;
    try (LineChunks top = LineChunks.borrow()) {
      top.openTop(file);
      while (top.next()) {
        byte[] text = top.array();
        for (int at = top.start(); at < top.end(); line++) {
          int newline = ByteSearch.first(text, at, top.end(), '\n');
          if (!VcfReader.isIgnored(text, at)) {
            return ofLine(text, at, newline, parser);
          }
          at = newline + 1;
        }
      }
    } catch (MalformedLine e) {
      throw new BadFile(0, line, "", e.problem());
    }
    throw BadFile.whole(
        file.fileSize() == 0
            ? "it has 0 bytes, not even a header, so its copy may have failed"
            : "it ends with no #CHROM line (lines must end with LF or CRLF)");
  }

  static VcfHeader ofLine(byte[] text, int from, int newline, Parser parser) throws MalformedLine {
    int end = endOf(text, from, newline);
    VcfHeader plain = parser.parse(text, from, end);
    int tabs = Fields.withoutReturn(text, from, newline) - end;
    return tabs == 0 ? plain : new VcfHeader(plain, tabs);
  }

  /** Where a header's text ends: before any tabs and the CR at the end of its line. */
  static int endOf(byte[] text, int from, int newline) {
    int end = Fields.withoutReturn(text, from, newline);
    while (end > from && text[end - 1] == '\t') {
      end--;
    }
    return end;
  }

  static VcfHeader parse(byte[] text, int from, int to) throws MalformedLine {
    if (!Fields.startsWith(text, from, to, "#CHROM")) {
      throw new MalformedLine("no #CHROM line comes before this one, so it is not VCF text");
    }
    if (ByteSearch.first(text, from, to, '\r') < to) {
      throw new MalformedLine("the header holds a lone CR (lines must end with LF or CRLF)");
    }
    List<String> columns = split(new Bytes().set(text, from, to - from));
    int fixed = Math.min(columns.size(), FIXED_COLUMNS.size());
    if (fixed < FIXED_COLUMNS.size() - 1
        || !columns.subList(0, fixed).equals(FIXED_COLUMNS.subList(0, fixed))) {
      throw new MalformedLine(
          "the header must start with %s, separated by tabs"
              .formatted(String.join(" ", FIXED_COLUMNS)));
    }
    Set<String> seen = HashSet.newHashSet(columns.size());
    for (String id : columns.subList(fixed, columns.size())) {
      if (id.isEmpty()) {
        throw new MalformedLine("the header has an empty sample id");
      }
      if (!seen.add(id)) {
        throw new MalformedLine("sample %s is in the header twice".formatted(Names.shown(id)));
      }
    }
    return of(text, from, to);
  }

  /** The header of a file whose samples have FIDs. No VCF has such a one. */
  static VcfHeader ofPairs(List<SampleName> samples, Sexes sexes) {
    byte[] line =
        Names.bytes(
                Stream.concat(FIXED_COLUMNS.stream(), samples.stream().map(SampleName::encode))
                    .collect(joining("\t")))
            .copy();
    return new VcfHeader(line, FIXED_COLUMNS.size() + samples.size(), sexes);
  }

  /** The {@link Names raw} strings between tabs, and none for no bytes. */
  public static List<String> split(Bytes ids) {
    String raw = Names.raw(ids.array(), ids.offset(), ids.offset() + ids.length());
    return raw.isEmpty() ? List.of() : Arrays.asList(raw.split("\t", -1));
  }

  public int samples() {
    return Math.max(0, columns - FIXED_COLUMNS.size());
  }

  /** The {@link SampleName#encode coded} names in column order, between tabs. */
  public Bytes sampleIds() {
    int from = Math.min(FIXED_BYTES, line.length);
    return new Bytes().set(line, from, line.length - from);
  }

  public Sexes sexes() {
    return sexes;
  }

  /** Names the list of samples, with their sexes, wherever the list itself would be too long. */
  public long digest() {
    return digest;
  }

  int columns() {
    return columns;
  }

  /** How many tabs follow the last column. */
  int endingTabs() {
    return endingTabs;
  }

  int bytes() {
    return line.length;
  }

  boolean hasText(byte[] text, int from, int to) {
    return Arrays.equals(line, 0, line.length, text, from, to);
  }

  MalformedLine inColumn(int column, MalformedLine cause) {
    return new MalformedLine(
        "for sample %s, %s"
            .formatted(SampleName.decode(split(sampleIds()).get(column)).shown(), cause.problem()));
  }
}
