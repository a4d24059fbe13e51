package roost.scan.exact;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;
import roost.scan.stats.CaseControlTest;
import roost.scan.stats.Result.Tier;
import roost.scan.support.DoubleStore;

/** Fits rows on all of their samples. Not thread-safe. */
public final class ExactTester {
  /** More rows that share each pass save little more of the wait for memory. */
  private static final int MOST_TOGETHER = 6;

  /** Floats pass over all slots, so a row that has one in so many is quicker in doubles. */
  private static final int FEW = 64;

  private final Tiles tiles;
  private final Runnable progress;
  private final Sweeper sweeper;
  private final Tilts tilts = new Tilts();
  private final List<DoubleStore.Buffer> buffers =
      Stream.generate(DoubleStore.Buffer::new).limit(MOST_TOGETHER).toList();
  private final List<FitSamples> spare = new ArrayList<>();

  public ExactTester(Tiles tiles, Runnable progress) {
    this.tiles = tiles;
    this.progress = progress;
    sweeper = new Sweeper(tiles, progress);
  }

  /** How many rows a tester should get at once, with so much heap. No result depends on it. */
  public static int together(Tiles tiles, long bytes) {
    long bytesEach = FitSamples.bytes(tiles) + (long) Float.BYTES * tiles.design.slots();
    return tiles.areUsable() ? Math.clamp(bytes / bytesEach, 1, MOST_TOGETHER) : 1;
  }

  /** Takes no more than go {@link #together}. */
  public void test(List<ExactRow> rows) {
    long start = System.nanoTime();
    List<FloatRow> fits = new ArrayList<>();
    for (ExactRow row : rows) {
      row.isInDoubles = true;
      if (!tiles.areUsable()) {
        continue;
      }
      DiseaseFit disease = row.disease.apply(buffers.get(fits.size()));
      BitSet called = row.genotypes.calledSlots();
      if (Math.min(called.cardinality(), disease.trait().usable()) > tiles.design.slots() / FEW) {
        if (spare.size() == fits.size()) {
          spare.add(new FitSamples(tiles));
        }
        fits.add(new FloatRow(row, disease, called, spare.get(fits.size()), progress));
      }
    }
    climb(fits);
    fits.forEach(fit -> fit.afterNullFit(tilts, sweeper));
    climb(fits);
    for (FloatRow fit : fits) {
      fit.afterFirth();
      fit.row.isInDoubles = !fit.isDone();
    }
    fits.clear();
    long inFloats = System.nanoTime() - start;
    for (ExactRow row : rows) {
      row.nanosInFloats = inFloats / rows.size();
      row.result.setTier(Tier.FULL);
      if (row.isInDoubles) {
        long since = System.nanoTime();
        spare.clear(); // The doubles need the room.
        CaseControlTest test = new CaseControlTest(tiles.raw, row.maxLog10P, progress);
        row.outcome =
            row.genotypes.testWith(test, row.disease.apply(buffers.getFirst()), row.result);
        row.nanosInDoubles = System.nanoTime() - since;
      }
    }
  }

  private void climb(List<FloatRow> fits) {
    Climb.runTogether(fits.stream().flatMap(fit -> fit.climb().stream()).toList(), sweeper);
  }
}
