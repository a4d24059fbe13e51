package roost.scan.vcf;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.zip.DeflaterInputStream;
import org.jspecify.annotations.Nullable;
import roost.api.Bytes;
import roost.scan.text.Names;

/** A #CHROM line. Immutable. */
public final class VcfHeader {
  private static final List<String> FIXED_COLUMNS =
      List.of("#CHROM", "POS", "ID", "REF", "ALT", "QUAL", "FILTER", "INFO", "FORMAT");

  static final VcfHeader EMPTY = new VcfHeader(new byte[0], 0);

  private final byte[] line;
  private final int columns;
  private final int samples;
  private volatile @Nullable Bytes deflated;

  private VcfHeader(byte[] line, int columns) {
    this.line = line;
    this.columns = columns;
    this.samples = Math.max(0, columns - FIXED_COLUMNS.size());
  }

  static VcfHeader parse(byte[] text, int from, int to) throws MalformedLine {
    byte[] line = Arrays.copyOfRange(text, from, to);
    List<String> columns = split(line);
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
        throw new MalformedLine("the header has an empty sample id, or ends with a tab");
      }
      if (!seen.add(id)) {
        throw new MalformedLine("sample %s is in the header twice".formatted(Names.shown(id)));
      }
    }
    return new VcfHeader(line, columns.size());
  }

  private static List<String> split(byte[] line) {
    return Arrays.asList(Names.raw(line, 0, line.length).split("\t", -1));
  }

  public int samples() {
    return samples;
  }

  /** The ids in column order, as {@link Names raw} strings. Made afresh by each call. */
  public List<String> sampleIds() {
    return split(line).subList(columns - samples, columns);
  }

  /** Each file's kept form repeats its header, which can outweigh a small file's genotypes. */
  Bytes deflated() {
    Bytes known = deflated;
    if (known == null) {
      try (InputStream in = new DeflaterInputStream(new ByteArrayInputStream(line))) {
        known = Bytes.of(in.readAllBytes());
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      deflated = known;
    }
    return known;
  }

  boolean deflatesTo(byte[] bytes, int from, int to) {
    Bytes own = deflated();
    return Arrays.equals(own.array(), 0, own.length(), bytes, from, to);
  }

  int columns() {
    return columns;
  }

  int bytes() {
    return line.length;
  }

  boolean hasText(byte[] text, int from, int to) {
    return Arrays.equals(line, 0, line.length, text, from, to);
  }

  MalformedLine inColumn(int column, MalformedLine cause) {
    return new MalformedLine(
        "for sample %s, %s".formatted(Names.shown(sampleIds().get(column)), cause.getMessage()));
  }
}
