package roost.worker.staging;

import java.io.IOException;
import roost.wire.proto.FileData;

/** Reads one job's files from the cluster. Thread-safe. */
public interface FileSource {
  /** Fills the array with the file's verified bytes from {@code position} on. */
  void read(FileData file, long position, byte[] into) throws IOException;
}
