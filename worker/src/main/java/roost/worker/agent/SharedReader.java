package roost.worker.agent;

import java.io.IOException;
import java.util.List;
import roost.wire.proto.FileData;
import roost.wire.proto.GroupLocation;

/** Reads bytes that many machines want. */
public interface SharedReader {
  /** Fills the array, and returns how many bytes crossed racks for it. */
  long read(FileData file, List<GroupLocation> locations, long position, byte[] into)
      throws IOException;
}
