package roost.shuffle.records;

import java.io.IOException;
import java.util.List;
import roost.api.Bytes;

/** Walks records in the order of their keys, and then of their origins. */
public abstract class RecordCursor {
  Bytes key = new Bytes();
  Bytes value = new Bytes();
  int origin;

  /** Moves to the next record, if there is one. The last one's bytes may then be overwritten. */
  public abstract boolean next() throws IOException;

  /** All that the records may have, each once and in order. */
  public abstract List<Origin> origins();

  public final Bytes key() {
    return key;
  }

  public final Bytes value() {
    return value;
  }

  public final Origin origin() {
    return origins().get(origin);
  }
}
