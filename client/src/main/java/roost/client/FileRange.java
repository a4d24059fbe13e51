package roost.client;

import roost.wire.proto.FileData;

/** The bytes in [start, end) of a file. */
public record FileRange(FileData data, long start, long end) {
  public static FileRange whole(FileData data) {
    return new FileRange(data, 0, data.getSize());
  }
}
