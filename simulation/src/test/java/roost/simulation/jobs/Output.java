package roost.simulation.jobs;

import com.google.protobuf.ByteString;
import java.util.List;
import roost.simulation.store.Place;
import roost.wire.proto.InputSplit;
import roost.wire.proto.OutputEnd;

/**
 * What one attempt of a map made, in one batch.
 *
 * @param cells the frames that it read itself, which a later map may adopt if the job is kept
 * @param inventory all its map's splits
 */
record Output(
    long id,
    OutputEnd end,
    List<Output.Entry> entries,
    List<Place> cells,
    long salt,
    List<InputSplit> inventory) {
  /** A record, or a notice, which has no cell. */
  record Entry(int partition, ByteString key, long value, int cell) {}
}
