package roost.scheduler.plan;

import roost.wire.FileRuns;
import roost.wire.proto.Extent;
import roost.wire.proto.FileRun;
import roost.wire.proto.NamedFile;

/** Gathers whole files that lie side by side into one {@link Piece}. */
final class RunBuilder {
  private final FileRuns.Packer packer;
  private final long firstIndex;
  private int files;
  private long bytes;
  private int weight;

  /** For files from this rank and this address on. */
  RunBuilder(long firstIndex, long block, long offset) {
    this.firstIndex = firstIndex;
    packer = new FileRuns.Packer(block, offset);
  }

  boolean endsAt(long block, long offset) {
    return packer.endsAt(block, offset);
  }

  void add(byte[] path, long length) {
    packer.add(path, length);
    files++;
    bytes += length;
    weight += Piece.weightOf(path.length, 1);
  }

  int files() {
    return files;
  }

  long cost() {
    return Piece.costOf(bytes, files);
  }

  int weight() {
    return weight;
  }

  Extent lastPlace() {
    return packer.lastFile().getData().getExtents(0);
  }

  /** It must have a file. */
  Piece build() {
    if (files == 1) {
      NamedFile file = packer.lastFile();
      return Piece.of(file, firstIndex, file.getData().getExtents(0));
    }
    FileRun run = packer.build();
    return new Piece(
        run.getBlock(), run.getOffset(), firstIndex, 0, bytes, files, weight, run.getFiles());
  }
}
