package roost.scheduler.plan;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import roost.wire.EmptyFiles;
import roost.wire.MapInputs;
import roost.wire.proto.Carry;
import roost.wire.proto.InputSplit;
import roost.wire.proto.SameFile;

/** A map or sample task: splits of one group, in block order. Thread-safe. */
public final class PlannedTask {
  /** The group of a task that has no stored bytes to be near. */
  public static final int NO_GROUP = MapInputs.NO_GROUP;

  private static final int BYTES_FOR_AN_INPUT = 300;

  private final int group;
  private final FileStarts starts;
  private final long cost;
  private final String label;
  private volatile Spool.Stored pieces;
  private @Nullable Supplier<Carry> carry;
  private final List<SameFile> twins = new ArrayList<>();

  PlannedTask(int group, FileStarts starts, long cost, String label, Spool.Stored pieces) {
    this.label = label;
    this.group = group;
    this.starts = starts;
    this.cost = cost;
    this.pieces = pieces;
  }

  static PlannedTask withoutInput(long cost) {
    return withoutInput(NO_GROUP, cost);
  }

  /** A task that has no splits, but should run where this group is. */
  static PlannedTask withoutInput(int group, long cost) {
    return new PlannedTask(group, new FileStarts(), cost, "", () -> ByteString.EMPTY);
  }

  /** The same in a plan of changes, where it also carries input of this cost forward. */
  PlannedTask carrying(long carriedCost, Supplier<Carry> earlier) {
    PlannedTask both = new PlannedTask(group, starts, cost + carriedCost, label, pieces);
    both.carry = earlier;
    return both;
  }

  /** What it takes over from its job's base. Empty in a plan of the whole input. */
  public Optional<Carry> carry() {
    return Optional.ofNullable(carry).map(Supplier::get);
  }

  /** Only while its plan is being made. */
  void addTwins(SameFile file) {
    twins.add(file);
  }

  /** Its share of the input's {@link Twins}. */
  public List<SameFile> twins() {
    return twins;
  }

  public int group() {
    return group;
  }

  /** About what its input takes of the heap. */
  public long heldBytes() {
    return label.isEmpty() ? 0 : BYTES_FOR_AN_INPUT + label.length() + pieces.heldBytes();
  }

  /** Reads its splits from the same task of a second plan from now on. */
  public void readFrom(PlannedTask twin) {
    pieces = twin.pieces;
  }

  FileStarts starts() {
    return starts;
  }

  /** The split with the start of the file at this address, if this task has it. */
  @Nullable InputSplit findFile(long block, long offset) throws IOException {
    for (Piece piece :
        starts.mayInclude(block, offset) ? Piece.unpack(pieces.read()) : List.<Piece>of()) {
      Piece file = piece.findFile(block, offset);
      if (file != null) {
        return file.toSplit();
      }
    }
    return null;
  }

  /** The same for an empty file whose id is a hash of its path. */
  @Nullable InputSplit findEmptyFile(long hash) throws IOException {
    return splits().stream()
        .filter(split -> split.hasFile() && split.getEnd() == 0)
        .filter(split -> EmptyFiles.offsetOf(split.getFile().getPath()) == hash)
        .findAny()
        .orElse(null);
  }

  /** Its bytes, and an allowance for each file. */
  public long cost() {
    return cost;
  }

  /** Names its first files, for people. */
  public String label() {
    return label;
  }

  /**
   * Its splits, with runs of files still packed. This may read the scratch folder, so the core
   * never calls it.
   */
  public List<InputSplit> splits() throws IOException {
    List<InputSplit> splits = new ArrayList<>();
    for (Piece piece : Piece.unpack(pieces.read())) {
      splits.add(piece.toSplit());
    }
    return splits;
  }
}
