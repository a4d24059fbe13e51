package roost.runner.input;

import com.google.protobuf.InvalidProtocolBufferException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import roost.runner.attempt.Attempt;
import roost.shuffle.records.BitSets;
import roost.shuffle.task.BlockRanges;
import roost.shuffle.task.NotesInput;
import roost.wire.methods.RunnerMethods;
import roost.wire.proto.CellNotes;
import roost.wire.proto.Claim;
import roost.wire.proto.FindKept;
import roost.wire.proto.FoundOutput;
import roost.wire.proto.KeptCell;
import roost.wire.proto.KeptCells;
import roost.wire.proto.Launch;
import roost.wire.proto.ReadNotes;
import roost.wire.rpc.Exchange;

/** The cells of a map that earlier jobs have mapped, and whose kept output it takes over. */
public final class Adoption {

  /**
   * Each map decodes up to this fraction of its input again, which delays no night much: first what
   * only a mirror stands for, since that has one copy left, and then its smallest outputs. For
   * Roost's own jobs, one that mends has usually left no such mirror.
   */
  private static final int SHARE_TO_MEND = 16;

  /** A disk reads this in about 8 s. */
  private static final long MOST_BYTES_TO_MEND = 1500L << 20;

  /** Each night adds an output, which every home has to know of for as long as a map adopts it. */
  static final int MOST_OUTPUTS = 40;

  private record Address(long block, long offset, int check, long bytes, long reading) {
    static Address of(Cell cell) {
      return new Address(cell.block(), cell.offset(), cell.check(), cell.bytes(), cell.reading());
    }
  }

  /** A cell in an earlier output. */
  record Earlier(FoundOutput output, KeptCell cell) {}

  /** Does for an adopted cell what mapping it did, apart from its records. */
  public interface Repeater {
    void repeat(Cell cell, long output, int number, CellNotes notes) throws IOException;
  }

  private final Map<Address, Earlier> found = new HashMap<>();
  private final Map<Long, BitSet> claimed = new LinkedHashMap<>();
  private final Map<Long, FoundOutput> outputsById = new HashMap<>();

  Adoption(List<FoundOutput> outputs) throws InvalidProtocolBufferException {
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
            new Address(
                cell.getBlock(),
                cell.getOffset(),
                cell.getCheck(),
                cell.getBytes(),
                cell.getReading()),
            new Earlier(output, cell));
      }
    }
  }

  /** The map has {@code otherBytes} of input besides these cells. */
  Adoption leaveSomeToMend(List<Cell> cells, long otherBytes) {
    Map<Long, List<Address>> byOutput = new HashMap<>();
    List<Address> toMend = new ArrayList<>();
    for (Cell cell : cells) {
      Earlier earlier = earlier(cell);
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
    long bytes = otherBytes + cells.stream().mapToLong(Cell::bytes).sum();
    long left = Math.min(MOST_BYTES_TO_MEND, bytes / SHARE_TO_MEND);
    for (Iterator<Address> each = toMend.iterator(); left > 0 && each.hasNext(); ) {
      Address address = each.next();
      found.remove(address);
      left -= address.bytes;
    }
    return this;
  }

  /** Asks the launch's kept sources, if there are any. */
  public static Adoption find(Attempt attempt, List<Cell> cells, long otherBytes)
      throws IOException {
    Launch launch = attempt.launch();
    if (launch.getKeptSourcesCount() == 0 || launch.getAdoptsNothing() || cells.isEmpty()) {
      return new Adoption(List.of());
    }
    BlockRanges ranges = new BlockRanges();
    cells.forEach(cell -> ranges.add(cell.block(), cell.offset()));
    boolean noMirrors =
        launch.getNoMirrors() || attempt.job().setup().getJob().getSpec().hasMends();
    FindKept.Builder question =
        FindKept.newBuilder()
            .addAllRanges(ranges.toList())
            .setBytesAtStake(cells.stream().mapToLong(Cell::bytes).sum());
    Adoption all =
        new Adoption(
            KeptSources.ask(attempt, question).stream()
                .filter(output -> !output.getMirror() || !noMirrors)
                .toList());
    return launch.getMendsNothing() ? all : all.leaveSomeToMend(cells, otherBytes);
  }

  /** Adopts the cells whose notes their sources give. Returns the others, which must be mapped. */
  public List<Cell> adopt(Attempt attempt, List<Cell> cells, Repeater repeater) throws IOException {
    Map<Long, Map<Integer, Integer>> placesByOutput = new LinkedHashMap<>();
    for (int place = 0; place < cells.size(); place++) {
      Earlier earlier = earlier(cells.get(place));
      if (earlier != null) {
        placesByOutput
            .computeIfAbsent(earlier.output.getOutput(), _ -> new HashMap<>())
            .put(earlier.cell.getNumber(), place);
      }
    }
    BitSet adopted = new BitSet();
    for (Map<Integer, Integer> places : placesByOutput.values()) {
      Earlier any = Objects.requireNonNull(earlier(cells.get(places.values().iterator().next())));
      long bytes = places.values().stream().mapToLong(place -> cells.get(place).bytes()).sum();
      try (Exchange worker =
          attempt.faults().ofShuffle().call(() -> openNotes(attempt, any.output, bytes))) {
        NotesInput input = new NotesInput(worker, attempt.job().layout());
        for (Optional<NotesInput.Noted> next = next(attempt, input);
            next.isPresent();
            next = next(attempt, input)) {
          Integer place = places.get(next.get().cell());
          if (place != null && !adopted.get(place)) {
            adopted.set(place);
            claim(Objects.requireNonNull(earlier(cells.get(place))));
            repeater.repeat(
                cells.get(place), any.output.getOutput(), next.get().cell(), next.get().notes());
          }
        }
      }
    }
    return IntStream.range(0, cells.size())
        .filter(place -> !adopted.get(place))
        .mapToObj(cells::get)
        .toList();
  }

  private static Exchange openNotes(Attempt attempt, FoundOutput output, long bytesAtStake)
      throws IOException {
    ReadNotes request =
        ReadNotes.newBuilder()
            .setJob(attempt.id().getJob())
            .setSource(output.getSource())
            .setOutput(output.getOutput())
            .setBytesAtStake(bytesAtStake)
            .build();
    return attempt.machine().openShuffle(RunnerMethods.READ_NOTES, request);
  }

  private static Optional<NotesInput.Noted> next(Attempt attempt, NotesInput input)
      throws IOException {
    attempt.progress().step();
    return attempt.faults().ofShuffle().call(() -> Optional.ofNullable(input.next()));
  }

  /** Null if the cell has to be mapped. */
  @Nullable Earlier earlier(Cell cell) {
    return found.isEmpty() ? null : found.get(Address.of(cell));
  }

  void claim(Earlier earlier) {
    claimed
        .computeIfAbsent(earlier.output.getOutput(), _ -> new BitSet())
        .set(earlier.cell.getNumber());
    outputsById.put(earlier.output.getOutput(), earlier.output);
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
