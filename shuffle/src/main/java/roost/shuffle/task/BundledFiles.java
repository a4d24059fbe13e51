package roost.shuffle.task;

import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import roost.wire.FileRuns;
import roost.wire.MapInputs;
import roost.wire.proto.Bundle;
import roost.wire.proto.Extent;
import roost.wire.proto.FileData;
import roost.wire.proto.InputSplit;
import roost.wire.proto.NamedFile;

/** Packs files into a {@link Bundle}, and takes them out again. Their ranks are lost. */
public final class BundledFiles {
  private BundledFiles() {}

  /** There must be a split, and no run among them. */
  public static Bundle.Builder pack(List<InputSplit> splits) {
    Bundle.Builder bundle = Bundle.newBuilder();
    FileRuns.Packer run = null;
    for (InputSplit split : splits) {
      FileData data = split.getFile().getData();
      boolean fitsARun =
          data.getExtentsCount() == 1 && split.getEnd() - split.getStart() == data.getSize();
      Extent first = fitsARun ? data.getExtents(0) : Extent.getDefaultInstance();
      if (run != null && !(fitsARun && run.endsAt(first.getBlock(), first.getOffset()))) {
        bundle.addSplitsBuilder().setRun(run.build());
        run = null;
      }
      if (fitsARun) {
        run = run != null ? run : new FileRuns.Packer(first.getBlock(), first.getOffset());
        run.add(split.getFile().getPathBytes().toByteArray(), first.getLength());
      } else {
        InputSplit.Builder bare = split.toBuilder().clearFileIndex();
        bare.getFileBuilder()
            .setData(
                FileData.newBuilder().setSize(data.getSize()).addAllExtents(data.getExtentsList()));
        bundle.addSplits(bare);
      }
    }
    if (run != null) {
      bundle.addSplitsBuilder().setRun(run.build());
    }
    List<String> paths = splits.stream().map(split -> split.getFile().getPath() + "/").toList();
    return bundle
        .setFirstPath(Collections.min(paths))
        .setLastPath(Collections.max(paths))
        .setInput(MapInputs.sum(splits.stream().map(MapInputs::of).toList()));
  }

  /**
   * The bundle itself if all its files stay. Otherwise what is left of it, if anything is, without
   * its notes.
   */
  public static Optional<Bundle> retain(Bundle bundle, Predicate<NamedFile> stays)
      throws IOException {
    List<InputSplit> all = FileRuns.expand(bundle.getSplitsList());
    List<InputSplit> left = all.stream().filter(split -> stays.test(split.getFile())).toList();
    if (left.size() == all.size()) {
      return Optional.of(bundle);
    }
    return left.isEmpty() ? Optional.empty() : Optional.of(pack(left).build());
  }
}
