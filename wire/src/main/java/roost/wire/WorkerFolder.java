package roost.wire;

import java.nio.file.Path;

/** Where a worker keeps what. Its runners open block files and the disk budget directly. */
public record WorkerFolder(Path root) {
  public Path blocks() {
    return root.resolve("blocks");
  }

  public Path group(int group) {
    return blocks().resolve(Integer.toString(group));
  }

  /** The block's frames at their own offsets, with holes where space was given back. */
  public Path block(long block) {
    return group(Frames.group(block)).resolve(Frames.blockName(block));
  }

  /** What jobs have decoded from the blocks. It may be removed at any time. */
  public Path kept() {
    return root.resolve("kept");
  }

  public Path kept(int group) {
    return kept().resolve(Integer.toString(group));
  }

  public Path diskBudget() {
    return root.resolve("disk.budget");
  }

  /** How far the scrubber has got. */
  public Path scrubCursor() {
    return root.resolve("scrub.cursor");
  }

  /** Recomputable data, which is cleared at each start. */
  public Path scratch() {
    return root.resolve("scratch");
  }
}
