package roost.worker.agent;

import java.io.IOException;
import java.util.List;
import roost.wire.proto.FileData;
import roost.wire.proto.GroupLocation;

/** Reads a job's staged files. */
public interface SharedReader {
  /**
   * Fills the array, and returns how many bytes crossed racks for it.
   *
   * @param shared whether many machines want them
   */
  long read(
      FileData file, List<GroupLocation> locations, boolean shared, long position, byte[] into)
      throws IOException;
}
