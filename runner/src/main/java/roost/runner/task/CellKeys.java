package roost.runner.task;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.ObjLongConsumer;
import roost.wire.proto.CellNotes;

/**
 * A few of the keys that a cell gave, which stand for all its records. A kept pipeline's parts are
 * cut from these, so they are the same whether a cell is mapped or adopted. See
 * journal/parts-after-maps.md.
 */
record CellKeys(List<ByteString> keys, long weight) {
  private static final int FEWEST_KEYS = 8;

  /**
   * Beyond this it is a whole file that can't be split, whose keys stand for those of many cells.
   */
  private static final long MOST_USUAL_WEIGHT = 32 << 20;

  static CellKeys of(KeySample sample) {
    return new CellKeys(
        sample.keys(Math.max(FEWEST_KEYS, sample.keysForWeight())), sample.weight());
  }

  static CellKeys of(CellNotes cell) {
    return new CellKeys(cell.getKeysList(), cell.getWeight());
  }

  /**
   * Gives each key with some chance. Nothing but the cell decides which, so the parts don't depend
   * on how the input is cut into maps.
   */
  void draw(double share, long seed, ObjLongConsumer<ByteString> into) {
    double cells = Math.max(1, (double) weight / MOST_USUAL_WEIGHT);
    // The share was reckoned for cells with few keys.
    double surplus = Math.max(1, (double) keys.size() / KeySample.KEYS);
    double chance = Math.min(1, share * cells / surplus);
    SplittableRandom random = new SplittableRandom(seed);
    for (ByteString key : keys) {
      if (random.nextDouble() < chance) {
        into.accept(key, Math.round((double) weight / keys.size() / chance));
      }
    }
  }
}
