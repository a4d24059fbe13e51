package roost.runner.input;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import roost.shuffle.records.BitSets;
import roost.shuffle.task.BundledFiles;
import roost.wire.proto.Bundle;
import roost.wire.proto.BundleNotes;
import roost.wire.proto.InputSplit;

/** Adds up what some neighbouring files of a map give, for its inventory. Thread-safe. */
public final class BundleDraft {
  /** If one of its files goes, all the others are adopted one by one. */
  private static final int MOST_FILES = 256;

  /** Folders tend to go whole, so each has bundles of its own unless those would be too many. */
  private static final int FEWEST_FILES = 16;

  private static final long FEWEST_BYTES = 16 << 20;

  /** A worker holds them in memory. */
  private static final int MOST_NOTES_BYTES = 256 << 10;

  private final List<InputSplit> splits = new ArrayList<>();
  private final Map<String, Long> counts = new LinkedHashMap<>();
  private final Map<ByteString, Poster> notices = new LinkedHashMap<>();
  private final Map<Long, BitSet> cells = new LinkedHashMap<>();
  private final BundleNotes.Builder notes = BundleNotes.newBuilder();
  private long bytes;
  private long cellBytes;
  private boolean lasting = true;

  /** For each of a map's splits, in order, the draft that it is in. */
  public static List<BundleDraft> ofEach(List<InputSplit> splits) {
    List<BundleDraft> drafts = new ArrayList<>();
    for (InputSplit split : splits) {
      BundleDraft draft =
          drafts.isEmpty() || drafts.getLast().endsBefore(split)
              ? new BundleDraft()
              : drafts.getLast();
      draft.splits.add(split);
      draft.bytes += split.getEnd() - split.getStart();
      drafts.add(draft);
    }
    return drafts;
  }

  private boolean endsBefore(InputSplit next) {
    boolean enough = splits.size() >= FEWEST_FILES || bytes >= FEWEST_BYTES;
    return splits.size() == MOST_FILES
        || (enough && !folderOf(next).equals(folderOf(splits.getLast())));
  }

  private static String folderOf(InputSplit split) {
    String path = split.getFile().getPath();
    return path.substring(0, path.lastIndexOf('/') + 1);
  }

  public synchronized void count(String counter, long amount) {
    counts.merge(counter, amount, Long::sum);
  }

  public synchronized void post(ByteString notice, Poster file) {
    notices.merge(notice, file, Poster.LEAST);
  }

  public synchronized void addKey(ByteString key, long weight) {
    notes.addSampledKeys(key).addKeyWeights(weight);
  }

  public synchronized void addDigest(long digest) {
    notes.setDigest(notes.getDigest() + digest);
  }

  /** The cell's records lie in this output, under this number. */
  public synchronized void addCell(Cell cell, long output, int number) {
    cells.computeIfAbsent(output, _ -> new BitSet()).set(number);
    cellBytes += cell.bytes();
  }

  /** What one of its files gave may change while the file itself does not, or is not kept. */
  public synchronized void expire() {
    lasting = false;
  }

  public synchronized Bundle build() {
    Bundle.Builder bundle = BundledFiles.pack(splits);
    bundle.getInputBuilder().setCellBytes(cellBytes);
    counts.forEach((name, count) -> notes.addCountersBuilder().setName(name).setValue(count));
    notices.forEach((notice, file) -> notes.addNotices(file.posting(notice)));
    cells.forEach(
        (output, numbers) ->
            notes.addClaimsBuilder().setOutput(output).addAllCells(BitSets.ranges(numbers)));
    BundleNotes whole = notes.build();
    return (lasting && whole.getSerializedSize() <= MOST_NOTES_BYTES
            ? bundle.setNotes(whole)
            : bundle)
        .build();
  }
}
