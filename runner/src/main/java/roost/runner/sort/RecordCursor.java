package roost.runner.sort;

import java.io.IOException;
import roost.api.Bytes;

/**
 * Walks records. A record's bytes stay intact through one further call of {@link #next}, so that a
 * caller can look ahead without copying.
 */
public abstract class RecordCursor {
  int partition;
  Bytes key = new Bytes();
  Bytes value = new Bytes();

  /** Moves to the next record, if there is one. */
  public abstract boolean next() throws IOException;

  public final int partition() {
    return partition;
  }

  public final Bytes key() {
    return key;
  }

  public final Bytes value() {
    return value;
  }

  /** Orders equal keys, before their arrival does. See {@link ExternalSorter#from}. */
  abstract int origin();

  public final void drainTo(RecordSink sink) throws IOException {
    while (next()) {
      sink.accept(partition, key, value);
    }
  }
}
