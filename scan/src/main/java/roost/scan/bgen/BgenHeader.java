package roost.scan.bgen;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import roost.api.Split;
import roost.api.TaskContext;
import roost.formats.BinaryRecords;
import roost.scan.plink.SampleNames;
import roost.scan.text.Names;
import roost.scan.vcf.BadFile;
import roost.scan.vcf.HeaderCache;
import roost.scan.vcf.SideFileLines;
import roost.scan.vcf.VcfHeader;

/**
 * All that comes before a BGEN file's first variant.
 *
 * @param bytes where that variant starts
 */
record BgenHeader(long bytes, long variants, Compression compression, VcfHeader samples) {
  /** In the order of their codes. */
  enum Compression {
    NONE,
    ZLIB,
    ZSTD
  }

  private static final int LEAST_BLOCK_BYTES = 20;
  private static final int MAGIC = 'b' | 'g' << 8 | 'e' << 16 | 'n' << 24;
  private static final long HAS_IDS = 1L << 31;

  static BgenHeader read(TaskContext context, Split file, BinaryRecords top, HeaderCache headers)
      throws IOException {
    top.openTop(file);
    top.require(4 + LEAST_BLOCK_BYTES);
    long bytes = 4 + top.number(0, 4);
    long blockEnd = 4 + top.number(4, 4);
    long magic = top.number(16, 4);
    if ((magic != MAGIC && magic != 0) || blockEnd < 4 + LEAST_BLOCK_BYTES || blockEnd > bytes) {
      throw BadFile.whole("it doesn't start as BGEN does");
    }
    top.require(bytes);
    long flags = top.number((int) blockEnd - 4, 4);
    int compression = (int) flags & 3;
    if ((flags >>> 2 & 15) != 2 || compression == 3) {
      throw BadFile.whole(
          "it is not BGEN 1.2 or 1.3; convert it with qctool, or with plink2 --export bgen-1.2");
    }
    long samples = top.number(12, 4);
    List<String> ids =
        (flags & HAS_IDS) != 0
            ? ownIds(top, (int) blockEnd, bytes, samples)
            : idsBeside(context, file, samples);
    return new BgenHeader(
        bytes, top.number(8, 4), Compression.values()[compression], headers.ofSamples(ids));
  }

  private static List<String> ownIds(BinaryRecords top, int from, long end, long samples)
      throws IOException {
    List<String> ids = new ArrayList<>();
    int at = from + 8;
    while (ids.size() < samples && at + 2 <= end && at + 2 + top.number(at, 2) <= end) {
      int next = at + 2 + (int) top.number(at, 2);
      ids.add(Names.raw(top.array(), top.start() + at + 2, top.start() + next));
      at = next;
    }
    if (ids.size() < samples || top.number(from + 4, 4) != samples) {
      throw BadFile.whole("its list of samples is damaged");
    }
    return ids;
  }

  /** A .sample file has a line of names and a line of types. Newer ones have one column of ids. */
  private static List<String> idsBeside(TaskContext context, Split file, long samples)
      throws IOException {
    String name = BgenReader.sampleFileOf(SideFileLines.nameOf(file));
    Split list =
        context
            .sideFile(file, name)
            .orElseThrow(
                () -> BadFile.whole("it names no samples, and " + name + " is not beside it"));
    try (SideFileLines lines = new SideFileLines(list)) {
      lines.openAll();
      int column =
          lines.next() && lines.cells() > 1 && lines.text(1).equalsIgnoreCase("ID_2") ? 1 : 0;
      if (!lines.next() || !lines.texts().getFirst().equals("0")) {
        throw lines.fault("lacks its two header lines, of which the second starts with 0");
      }
      SampleNames names = new SampleNames();
      while (lines.next()) {
        lines.requireCells(column + 1);
        names.add(lines.text(0), lines.text(column));
      }
      List<String> ids = names.ids();
      if (ids.size() != samples) {
        throw lines.fault("has %d samples, and the genotypes %d".formatted(ids.size(), samples));
      }
      return ids;
    }
  }
}
