package roost.shuffle;

import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import roost.shuffle.held.OutputId;
import roost.wire.proto.SliceSet;

/** The slices of each of these outputs for each of these partitions. Never changed once made. */
record Slices(List<OutputId> outputs, BitSet partitions) {

  static Slices from(SliceSet set) {
    BitSet partitions = new BitSet();
    set.getPartitionsList().forEach(partitions::set);
    return new Slices(
        IntStream.range(0, set.getMapsCount())
            .mapToObj(i -> new OutputId(set.getMaps(i), set.getDigests(i)))
            .toList(),
        partitions);
  }

  SliceSet toMessage(long job, String rack) {
    SliceSet.Builder set = SliceSet.newBuilder().setJob(job).setRack(rack);
    outputs.forEach(output -> set.addMaps(output.map()).addDigests(output.digest()));
    partitions.stream().forEach(set::addPartitions);
    return set.build();
  }
}
