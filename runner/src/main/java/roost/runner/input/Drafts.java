package roost.runner.input;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.stream.Stream;
import roost.api.InputFormat;
import roost.api.TaskContext;
import roost.runner.attempt.Attempt;
import roost.runner.attempt.InputFiles;
import roost.runner.attempt.InputSelection;
import roost.wire.proto.Bundle;
import roost.wire.proto.InputSplit;

/**
 * The files that a kept pipeline's map takes one by one: their cells, and the bundles that they
 * make.
 */
public final class Drafts {
  private final InputFiles files;
  private final List<BundleDraft> all;
  private final List<Cell> cells = new ArrayList<>();
  private final IdentityHashMap<InputSplit, BundleDraft> bySplit = new IdentityHashMap<>();
  private final IdentityHashMap<Cell, BundleDraft> byCell = new IdentityHashMap<>();

  public Drafts(Attempt attempt, InputFormat<?> format) throws IOException {
    files = attempt.inputFiles();
    List<InputSplit> splits = attempt.allSplits();
    List<BundleDraft> ofEach = BundleDraft.ofEach(splits);
    for (int i = 0; i < splits.size(); i++) {
      bySplit.put(splits.get(i), ofEach.get(i));
    }
    all = ofEach.stream().distinct().toList();
    // As the attempt has counted them.
    all.forEach(draft -> draft.count(TaskContext.FILES_READ, 0));
    all.forEach(draft -> draft.count(TaskContext.FILES_SKIPPED, 0));
    attempt.skipped().forEach(file -> of(file).count(TaskContext.FILES_SKIPPED, 1));
    for (InputSplit split : attempt.splits()) {
      BundleDraft draft = requireNonNull(bySplit.get(split));
      draft.count(TaskContext.FILES_READ, split.getStart() == 0 ? 1 : 0);
      long lookUps = files.sideLookUps();
      long reading = files.reading(split.getFile().getPath(), format);
      expireIfSideFilesMattered(draft, lookUps);
      for (Cell cell : Cell.of(split, format.splittable())) {
        cells.add(cell.withReading(reading));
        byCell.put(cells.getLast(), draft);
      }
    }
  }

  /** Of the files that the format accepts. */
  public List<Cell> cells() {
    return cells;
  }

  public BundleDraft of(Cell cell) {
    return requireNonNull(byCell.get(cell));
  }

  public BundleDraft of(InputSelection.Skipped file) {
    return requireNonNull(bySplit.get(file.split()));
  }

  /** No later job would hear that a side file has come or gone. */
  public void expireIfSideFilesMattered(BundleDraft draft, long lookUpsBefore) {
    if (files.sideLookUps() != lookUpsBefore) {
      draft.expire();
    }
  }

  public Stream<Bundle> build() {
    return all.stream().map(BundleDraft::build);
  }
}
