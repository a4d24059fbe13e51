package roost.simulation.store;

import java.util.ArrayList;
import java.util.List;
import roost.wire.Frames;

/** Stands for the bytes of a file from {@code position} on. {@code content} stands for the file. */
public record Frame(long content, long position, long length) {
  /** A whole file. */
  public static List<Frame> of(long content, long size) {
    List<Frame> frames = new ArrayList<>();
    for (long position = 0; position < size; position += Frames.DATA_BYTES) {
      frames.add(new Frame(content, position, Math.min(Frames.DATA_BYTES, size - position)));
    }
    return frames;
  }

  long storedLength() {
    return Frames.storedLength(length);
  }
}
