package roost.shuffle.records;

import java.nio.ByteBuffer;
import roost.api.FileId;

/**
 * Where records came from. Equal keys reach a reducer in the order of their origins.
 *
 * @param output the id of the attempt's output
 * @param cell its number in that output
 * @param major with {@code minor}, the file's id in a kept pipeline; otherwise the map's number
 * @param label what the mapper said of all the cell's records
 * @param start where the cell starts in its file
 */
public record Origin(long output, int cell, long major, long minor, long start, long label)
    implements Comparable<Origin> {
  /** Of what no later job can adopt. */
  public static final int NO_CELL = -1;

  /** Without the output, which a slice leaves to its batch. */
  static final int BYTES = Integer.BYTES + 4 * Long.BYTES;

  public static Origin ofMap(long output, int map) {
    return new Origin(output, NO_CELL, map, 0, 0, 0);
  }

  public static Origin ofCell(long output, int cell, FileId file, long start) {
    return new Origin(output, cell, file.block(), file.offset(), start, 0);
  }

  public Origin labelled(long with) {
    return new Origin(output, cell, major, minor, start, with);
  }

  public FileId file() {
    return new FileId(major, minor);
  }

  static Origin read(long output, ByteBuffer in) {
    return new Origin(output, in.getInt(), in.getLong(), in.getLong(), in.getLong(), in.getLong());
  }

  void write(ByteBuffer out) {
    out.putInt(cell).putLong(major).putLong(minor).putLong(start).putLong(label);
  }

  @Override
  public int compareTo(Origin other) {
    int order = Long.compare(major, other.major);
    order = order != 0 ? order : Long.compare(minor, other.minor);
    order = order != 0 ? order : Long.compare(start, other.start);
    order = order != 0 ? order : Long.compare(output, other.output);
    order = order != 0 ? order : Integer.compare(cell, other.cell);
    return order != 0 ? order : Long.compare(label, other.label);
  }
}
