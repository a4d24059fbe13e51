package roost.scan.fit;

import static roost.scan.fit.Places.TILE;
import static roost.scan.fit.Ridge.FOLDS;
import static roost.scan.fit.Ridge.SHARES;

import roost.api.BadInputException;
import roost.api.JobHeap;
import roost.scan.table.Table;

/** What a fit holds in a machine's heap, in bytes. See journal/heap-account.md. */
public final class FitAccount {
  /** Its places, folds and rows, and the values of the phenotypes that are being scaled. */
  private static final int BYTES_PER_SAMPLE = 64;

  /** The targets may take this share of a machine's heap, and then lie in files. */
  private static final int TARGETS_SHARE = 4;

  private final long heap = Runtime.getRuntime().maxMemory();
  private final int slots = Runtime.getRuntime().availableProcessors();
  private final Places places;
  private final int phenotypes;
  private final int covariates;
  private final long shared;
  private final int largestBlock;

  public FitAccount(Table table, Places places, CallFiles calls) {
    this.places = places;
    phenotypes = table.phenotypes().size();
    covariates = 1 + table.covariates().columns();
    shared =
        table.heapBytes()
            + (BYTES_PER_SAMPLE + 2L * Double.BYTES * covariates) * places.size()
            + (long) phenotypes * table.rows() / Byte.SIZE;
    largestBlock = calls.blocks().stream().mapToInt(CallFiles.Block::size).max().orElse(0);
  }

  /** What level 0 takes for a block of so many variants. */
  long ofBlock(long variants) {
    int probes = Probes.countFor(places);
    long targets = Math.min(LevelZero.GROUP, (long) phenotypes * (1 + probes) + probes);
    long triangle = Double.BYTES * variants * variants / 2;
    long cross = Double.BYTES * variants * targets;
    long weights = Float.BYTES * (variants + covariates) * SHARES * targets;
    // A fold that is being solved has two more of both. The predictions come afterwards.
    long solving = 2L * Math.min(FOLDS, slots) * (triangle + cross);
    long predictions = LevelZero.TILES_AT_ONCE * targets * SHARES * TILE * Float.BYTES;
    return variants * CallFiles.recordBytes(places)
        + Probes.bytesFor(places)
        + FOLDS * (triangle + cross + weights)
        + Math.max(solving, predictions);
  }

  /** For the targets that are kept on the heap. */
  long forTargets() {
    long left = JobHeap.capacityOf(heap) - shared - forBlocks();
    return Math.clamp(
        left, 0, Math.min(heap / TARGETS_SHARE, (long) Double.BYTES * places.size() * phenotypes));
  }

  public long reservation() {
    return shared + forBlocks() + forTargets();
  }

  /** Refuses a fit that doesn't fit even with one block at a time. */
  public void check() throws BadInputException {
    long least = shared + ofBlock(largestBlock);
    if (least > JobHeap.capacityOf(heap)) {
      throw new BadInputException(
          "A fit of %d phenotypes and %d samples needs %d MiB for a worker's tasks, and there is room for %d. Split the phenotypes over several fits, or give the workers more --memory."
              .formatted(
                  phenotypes,
                  places.samples(),
                  Math.ceilDiv(least, 1 << 20),
                  JobHeap.capacityOf(heap) >> 20));
    }
  }

  private long forBlocks() {
    long one = ofBlock(largestBlock);
    return Math.max(one, Math.min(slots * one, Room.BYTES));
  }
}
