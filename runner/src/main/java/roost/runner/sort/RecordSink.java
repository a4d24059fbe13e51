package roost.runner.sort;

import java.io.IOException;
import roost.api.Bytes;

/** Takes records, and copies what it keeps. */
@FunctionalInterface
public interface RecordSink {
  void accept(int partition, Bytes key, Bytes value) throws IOException;
}
