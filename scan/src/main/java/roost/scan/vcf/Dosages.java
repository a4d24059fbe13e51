package roost.scan.vcf;

import java.util.Arrays;
import roost.scan.text.Decimals;
import roost.scan.text.Names;

/** A record's DS values. They are parsed one ALT at a time, so many ALTs need no more memory. */
final class Dosages {
  private final Genotypes result = new Genotypes();

  /** Where each column's next value starts, and where its list ends. Both 0 if it has none. */
  private int[] starts = {};

  private int[] ends = {};
  private boolean[] haploid = {};
  private double[] values = {};

  void reset(int samples) {
    if (starts.length < samples) {
      starts = new int[samples];
      ends = new int[samples];
      haploid = new boolean[samples];
      values = new double[samples];
    }
    Arrays.fill(starts, 0, samples, 0);
    Arrays.fill(ends, 0, samples, 0);
  }

  /** Notes a column's DS, and returns whether it is of use: one value for each ALT. */
  boolean locate(byte[] text, int from, int fieldEnd, int column, int alts, boolean isHaploid) {
    int end = Fields.partEnd(text, from, fieldEnd, ':');
    int count = 0;
    for (int at = from; at <= end; at = Fields.partEnd(text, at, end, ',') + 1) {
      count++;
    }
    if (count != alts || isAbsent(text, from, end)) {
      return false;
    }
    starts[column] = from;
    ends[column] = end;
    haploid[column] = isHaploid;
    return true;
  }

  /** The next ALT's dosages, with its hard calls where there are none. */
  Genotypes nextAlt(byte[] text, VcfHeader header, Genotypes calls) throws MalformedLine {
    result.reset(header.samples());
    result.setDosages(values);
    for (int column = 0; column < header.samples(); column++) {
      int start = starts[column];
      int end = Fields.partEnd(text, start, ends[column], ',');
      starts[column] = end + 1;
      if (isAbsent(text, start, end)) {
        values[column] = calls.copies(column);
        if (calls.isMissing(column)) {
          result.setMissing(column);
        }
        continue;
      }
      values[column] = Decimals.parse(text, start, end) * (haploid[column] ? 2 : 1);
      if (!(values[column] >= 0 && values[column] <= 2)) {
        String range = haploid[column] ? "1, as a haploid call needs" : "2";
        throw header.inColumn(
            column,
            new MalformedLine(
                "DS '%s' is not a number from 0 to %s"
                    .formatted(Names.shown(text, start, end), range)));
      }
    }
    for (int column = 0; column < header.samples(); column++) {
      result.setCopies(column, values[column] > 0 ? 1 : 0);
    }
    return result;
  }

  private static boolean isAbsent(byte[] text, int from, int end) {
    return end == from || (end == from + 1 && text[from] == '.');
  }
}
