package roost.simulation.jobs;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import roost.shuffle.records.BitSets;
import roost.shuffle.records.Origin;
import roost.simulation.store.Frame;
import roost.simulation.store.Place;
import roost.simulation.world.RarePath;
import roost.wire.Layout;
import roost.wire.MapInputs;
import roost.wire.proto.Claim;
import roost.wire.proto.InputSplit;
import roost.wire.proto.Launch;
import roost.wire.proto.MapInput;
import roost.wire.proto.OutputEnd;
import roost.wire.proto.WorkerInfo;

/** What one attempt of a map adopts, what is left for it to read, and the output of both. */
final class Mapping {
  private final Agent agent;
  private final HostedJob job;
  private final int map;
  private final int records;
  private final Set<Place> toRead;
  private final List<Claim> claims = new ArrayList<>();
  private final List<InputSplit> splits;
  private long adoptedDigest;

  /** Sources answer at once, or not at all. */
  Mapping(Agent agent, HostedJob job, Launch launch, List<InputSplit> splits, List<Place> input) {
    this.splits = splits;
    this.agent = agent;
    this.job = job;
    map = launch.getAttempt().getTask();
    records = input.size();
    toRead = new LinkedHashSet<>(input);
    for (WorkerInfo source : launch.getKeptSourcesList()) {
      Kept kept = agent.agents.get(source.getName()).kept.get(job.kept().layout.getId());
      if (kept != null && !launch.getAdoptsNothing() && agent.node.world.chance(0.9)) {
        for (Claim claim : kept.claim(source.getName(), job.id(), toRead)) {
          Output earlier = kept.outputs.get(claim.getOutput());
          claims.add(claim);
          adoptedDigest +=
              digest(
                  BitSets.ofRanges(claim.getCellsList()).stream()
                      .mapToObj(earlier.cells()::get)
                      .toList(),
                  earlier.salt());
        }
      }
    }
  }

  /** The launch's own and those that it carries forward. Null if an inventory is missing. */
  static List<InputSplit> splitsOf(Agent agent, HostedJob job, Launch launch) {
    List<InputSplit> splits = new ArrayList<>(launch.getSplitsList());
    for (long id : launch.getCarry().getOutputsList()) {
      Optional<Output> earlier =
          launch.getKeptSourcesList().stream()
              .flatMap(
                  source ->
                      Stream.ofNullable(
                          agent.agents.get(source.getName()).kept.get(job.kept().layout.getId())))
              .flatMap(kept -> Stream.ofNullable(kept.outputs.get(id)))
              .findAny();
      if (earlier.isEmpty()) {
        return null;
      }
      agent.node.world.reach(RarePath.INVENTORY_CARRIED);
      earlier.get().inventory().stream()
          .filter(
              split ->
                  launch.getCarry().getGoneList().stream()
                      .noneMatch(gone -> (split.getFile().getPath() + "/").startsWith(gone + "/")))
          .forEach(splits::add);
    }
    return splits;
  }

  static MapInput inputOf(List<InputSplit> splits) {
    MapInput input = MapInputs.sum(splits.stream().map(MapInputs::of).toList());
    return input.getGroupsCount() > 0
        ? input
        : input.toBuilder().addGroups(MapInputs.NO_GROUP).build();
  }

  /** As in a runner, a sum over the cells. */
  private static long digest(List<Place> cells, long salt) {
    return cells.stream()
        .mapToLong(cell -> Sums.hash(List.of(cell.block(), (long) cell.hashCode(), salt, 0L)))
        .sum();
  }

  int records() {
    return records;
  }

  List<Place> toRead() {
    return List.copyOf(toRead);
  }

  /** Its one notice is the number of its records. */
  Output output(List<Frame> read, long salt) {
    Layout layout = job.layout();
    boolean ranged = job.setup.getJob().getSpec().getRangePartitioned();
    List<Output.Entry> entries = new ArrayList<>();
    for (Frame record : read) {
      ByteString key = Sums.key(record, salt);
      int partition = Sums.partOf(key, ranged ? layout.partitionKeys() : null, layout.notices());
      entries.add(new Output.Entry(partition, key, Sums.value(record), entries.size()));
    }
    entries.add(new Output.Entry(layout.notices(), ByteString.EMPTY, records, Origin.NO_CELL));
    if (!claims.isEmpty()) {
      agent.node.world.reach(RarePath.KEPT_OUTPUT_ADOPTED);
    }
    OutputEnd.Builder end =
        OutputEnd.newBuilder().setMap(map).setDigest(adoptedDigest + digest(toRead(), salt));
    end.setBatches(1).addAllClaims(claims);
    return new Output(
        agent.node.world.random.nextLong(), end.build(), entries, toRead(), salt, splits);
  }
}
