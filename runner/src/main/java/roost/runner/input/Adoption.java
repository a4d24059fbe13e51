package roost.runner.input;

import com.google.protobuf.InvalidProtocolBufferException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import roost.runner.attempt.Attempt;
import roost.runner.attempt.Machine;
import roost.shuffle.records.BitSets;
import roost.shuffle.task.BlockRanges;
import roost.wire.methods.RunnerMethods;
import roost.wire.proto.Claim;
import roost.wire.proto.FindKept;
import roost.wire.proto.FoundOutput;
import roost.wire.proto.KeptCell;
import roost.wire.proto.KeptCells;

/** The cells of a map that earlier jobs have mapped, and whose kept output it takes over. */
public final class Adoption {
  /** The worker asks the sources, and gives up on a silent one long before this. */
  private static final Duration PATIENCE = Duration.ofMinutes(5);

  /**
   * Each map decodes up to this fraction of its input again, which delays no night much: first what
   * only a mirror stands for, since that has one copy left, and then its smallest outputs.
   */
  private static final int SHARE_TO_MEND = 16;

  /** Each night adds an output, which every home has to know of for as long as a map adopts it. */
  private static final int MOST_OUTPUTS = 40;

  private record Address(long block, long offset, int check, long bytes) {
    static Address of(Cell cell) {
      return new Address(cell.block(), cell.offset(), cell.check(), cell.bytes());
    }
  }

  /** A cell in an earlier output. */
  public record Earlier(FoundOutput output, List<String> counters, KeptCell cell) {}

  private final Map<Address, Earlier> found = new HashMap<>();
  private final Map<Long, BitSet> claimed = new LinkedHashMap<>();
  private final Map<Long, FoundOutput> outputsById = new HashMap<>();

  Adoption(List<FoundOutput> outputs, List<Cell> cells) throws InvalidProtocolBufferException {
    // Where two have a cell, the homes are surer to have the newer.
    for (FoundOutput output :
        outputs.stream()
            .sorted(
                Comparator.<FoundOutput, Boolean>comparing(each -> !each.getMirror())
                    .thenComparingLong(FoundOutput::getMadeMillis)
                    .thenComparingLong(FoundOutput::getOutput))
            .toList()) {
      KeptCells kept = KeptCells.parseFrom(output.getCells());
      // The form names only the submitter's build, and workers are upgraded one by one.
      if (!kept.getBuild().equals(Build.id())) {
        continue;
      }
      for (KeptCell cell : kept.getCellsList()) {
        found.put(
            new Address(cell.getBlock(), cell.getOffset(), cell.getCheck(), cell.getBytes()),
            new Earlier(output, kept.getCountersList(), cell));
      }
    }
    if (!found.isEmpty()) {
      leaveSomeToMend(cells);
    }
  }

  private void leaveSomeToMend(List<Cell> cells) {
    Map<Long, List<Address>> byOutput = new HashMap<>();
    List<Address> toMend = new ArrayList<>();
    for (Cell cell : cells) {
      Earlier earlier = found.get(Address.of(cell));
      if (earlier != null) {
        (earlier.output.getMirror()
                ? toMend
                : byOutput.computeIfAbsent(earlier.output.getOutput(), _ -> new ArrayList<>()))
            .add(Address.of(cell));
      }
    }
    byOutput.values().stream()
        .sorted(Comparator.comparingLong(some -> some.stream().mapToLong(Address::bytes).sum()))
        .limit(Math.max(0, byOutput.size() - MOST_OUTPUTS))
        .forEach(toMend::addAll);
    long left = cells.stream().mapToLong(Cell::bytes).sum() / SHARE_TO_MEND;
    for (Iterator<Address> each = toMend.iterator(); left > 0 && each.hasNext(); ) {
      Address address = each.next();
      found.remove(address);
      left -= address.bytes;
    }
  }

  /** Asks the launch's kept sources, if there are any. */
  public static Adoption find(Attempt attempt, List<Cell> cells) throws IOException {
    if (attempt.launch().getKeptSourcesCount() == 0 || cells.isEmpty()) {
      return new Adoption(List.of(), cells);
    }
    BlockRanges ranges = new BlockRanges();
    cells.forEach(cell -> ranges.add(cell.block(), cell.offset()));
    FindKept request =
        FindKept.newBuilder()
            .setShuffle(attempt.job().setup().getJob().getBoundaries().getKept().getId())
            .addAllRanges(ranges.toList())
            .addAllSources(attempt.launch().getKeptSourcesList())
            .build();
    Machine machine = attempt.machine();
    return new Adoption(
        attempt
            .faults()
            .call(
                () ->
                    machine
                        .rpc()
                        .call(machine.workerAddress(), RunnerMethods.FIND_KEPT, request, PATIENCE))
            .getOutputsList()
            .stream()
            .filter(output -> !output.getMirror() || !attempt.launch().getNoMirrors())
            .toList(),
        cells);
  }

  /** Null if the cell has to be mapped. */
  public @Nullable Earlier adopt(Cell cell) {
    Earlier earlier = found.isEmpty() ? null : found.get(Address.of(cell));
    if (earlier != null) {
      claimed
          .computeIfAbsent(earlier.output.getOutput(), _ -> new BitSet())
          .set(earlier.cell.getNumber());
      outputsById.put(earlier.output.getOutput(), earlier.output);
    }
    return earlier;
  }

  public List<Claim> claims() {
    return outputsById.values().stream()
        .map(
            output ->
                Claim.newBuilder()
                    .setOutput(output.getOutput())
                    .setSource(output.getSource())
                    .setMirror(output.getMirror())
                    .addAllCells(
                        BitSets.ranges(Objects.requireNonNull(claimed.get(output.getOutput()))))
                    .build())
        .toList();
  }
}
