package roost.runner.input;

import java.io.IOException;
import java.time.Duration;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import roost.runner.attempt.Attempt;
import roost.runner.attempt.Machine;
import roost.shuffle.records.BitSets;
import roost.wire.methods.RunnerMethods;
import roost.wire.proto.Claim;
import roost.wire.proto.FindKept;
import roost.wire.proto.FoundOutput;
import roost.wire.proto.KeptCell;

/** The cells of a map that earlier jobs have mapped, and whose kept output it takes over. */
public final class Adoption {
  /** The worker asks the sources, and gives up on a silent one long before this. */
  private static final Duration PATIENCE = Duration.ofMinutes(5);

  /**
   * A cell that only a mirror stands for has one copy left. Each map decodes such cells again, up
   * to this fraction of its input, so a death is mended in a few nights and delays none of them
   * much.
   */
  private static final int SHARE_TO_MEND = 16;

  private record Address(long block, long offset, int check, long bytes) {}

  /** A cell in an earlier output. */
  public record Earlier(FoundOutput output, KeptCell cell) {}

  private final Map<Address, Earlier> found = new HashMap<>();
  private final Map<Long, BitSet> claimed = new LinkedHashMap<>();
  private final Map<Long, FoundOutput> outputsById = new HashMap<>();
  private long bytesToMend;

  private Adoption(List<FoundOutput> outputs, List<Cell> cells) {
    bytesToMend = cells.stream().mapToLong(Cell::bytes).sum() / SHARE_TO_MEND;
    // Where two have a cell, the homes are surer to have the newer.
    for (FoundOutput output :
        outputs.stream()
            .sorted(
                Comparator.<FoundOutput, Boolean>comparing(each -> !each.getMirror())
                    .thenComparingLong(FoundOutput::getMadeMillis)
                    .thenComparingLong(FoundOutput::getOutput))
            .toList()) {
      for (KeptCell cell : output.getCells().getCellsList()) {
        found.put(
            new Address(cell.getBlock(), cell.getOffset(), cell.getCheck(), cell.getBytes()),
            new Earlier(output, cell));
      }
    }
  }

  /** Asks the launch's kept sources, if there are any. */
  public static Adoption find(Attempt attempt, List<Cell> cells) throws IOException {
    if (attempt.launch().getKeptSourcesCount() == 0 || cells.isEmpty()) {
      return new Adoption(List.of(), cells);
    }
    FindKept request =
        FindKept.newBuilder()
            .setShuffle(attempt.job().setup().getJob().getBoundaries().getKept().getId())
            .addAllBlocks(cells.stream().map(Cell::block).distinct().toList())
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
    Earlier earlier =
        found.isEmpty()
            ? null
            : found.get(new Address(cell.block(), cell.offset(), cell.check(), cell.bytes()));
    if (earlier != null && earlier.output.getMirror() && bytesToMend > 0) {
      bytesToMend -= cell.bytes();
      return null;
    }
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
