package roost.simulation.jobs;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import roost.shuffle.records.BitSets;
import roost.simulation.store.Place;
import roost.wire.Frames;
import roost.wire.proto.Claim;
import roost.wire.proto.FileStart;
import roost.wire.proto.KeptHolding;
import roost.wire.proto.KeptLayout;

/** What a worker has of one kept shuffle. It lasts as long as the worker's process. */
final class Kept {
  final String form;
  final KeptLayout layout;
  final Map<Long, Output> outputs = new LinkedHashMap<>();
  final Map<Long, Long> jobByOutput = new HashMap<>();
  final List<Lot> lots = new ArrayList<>();

  Kept(String form, KeptLayout layout) {
    this.form = form;
    this.layout = layout;
  }

  KeptHolding holding(List<FileStart> probes) {
    Set<Place> cells = new HashSet<>();
    outputs.values().forEach(output -> cells.addAll(output.cells()));
    BitSet found = new BitSet();
    for (int i = 0; i < probes.size(); i++) {
      found.set(i, cells.contains(new Place(probes.get(i).getBlock(), probes.get(i).getOffset())));
    }
    KeptHolding.Builder holding =
        KeptHolding.newBuilder().setLayout(layout).setProbes(BitSets.bytes(found));
    for (Lot lot : lots) {
      lot.partitions.forEach(partition -> holding.putOutputsByPartition(partition, lot.outputs()));
    }
    outputs.values().stream()
        .flatMap(output -> output.cells().stream())
        .forEach(
            cell ->
                holding.putInputBytesByGroup(
                    cell.group(),
                    holding.getInputBytesByGroupOrDefault(cell.group(), 0) + Frames.DATA_BYTES));
    outputs.values().stream()
        .flatMap(output -> Mapping.inputOf(output.inventory()).getGroupsList().stream())
        .forEach(
            group ->
                holding.putInputBytesByGroup(
                    group, holding.getInputBytesByGroupOrDefault(group, 0)));
    return holding.build();
  }

  /** Claims what other jobs made of these frames, and takes those from the set. */
  List<Claim> claim(String source, long job, Set<Place> wanted) {
    List<Claim> claims = new ArrayList<>();
    for (Output output : outputs.values()) {
      BitSet cells = new BitSet();
      for (int cell = 0;
          jobByOutput.get(output.id()) != job && cell < output.cells().size();
          cell++) {
        cells.set(cell, wanted.remove(output.cells().get(cell)));
      }
      if (!cells.isEmpty()) {
        Claim.Builder claim = Claim.newBuilder().setOutput(output.id()).setSource(source);
        claims.add(claim.addAllCells(BitSets.ranges(cells)).build());
      }
    }
    return claims;
  }
}
