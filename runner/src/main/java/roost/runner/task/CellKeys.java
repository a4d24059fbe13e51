package roost.runner.task;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.SplittableRandom;
import roost.wire.proto.CellNotes;
import roost.wire.proto.TaskResult;

/**
 * A few of the keys that a cell gave, which stand for all its records. A kept pipeline's parts are
 * cut from these, so they are the same whether a cell is mapped or adopted. See
 * journal/parts-after-maps.md.
 */
record CellKeys(List<ByteString> keys, long weight) {
  private static final int FEWEST_KEYS = 8;

  /** The keys grow with the root of the output, since a worker keeps those of 170,000 cells. */
  private static final int ROOT_BYTES_PER_KEY = 48;

  /**
   * Beyond this it is a whole file that can't be split, whose keys stand for those of many cells.
   */
  private static final long MOST_USUAL_WEIGHT = 32 << 20;

  static CellKeys of(KeySample sample) {
    long most = (long) Math.sqrt((double) sample.weight()) / ROOT_BYTES_PER_KEY;
    return new CellKeys(
        sample.keys(Math.clamp(most, FEWEST_KEYS, KeySample.KEYS)), sample.weight());
  }

  static CellKeys of(CellNotes cell) {
    return new CellKeys(cell.getKeysList(), cell.getWeight());
  }

  /**
   * Gives each key with some chance. Nothing but the cell decides which, so the parts don't depend
   * on how the input is cut into maps.
   */
  void draw(double share, long seed, TaskResult.Builder into) {
    double chance = Math.min(1, share * Math.max(1, (double) weight / MOST_USUAL_WEIGHT));
    SplittableRandom random = new SplittableRandom(seed);
    for (ByteString key : keys) {
      if (random.nextDouble() < chance) {
        into.addSampledKeys(key).addKeyWeights(Math.round((double) weight / keys.size() / chance));
      }
    }
  }
}
