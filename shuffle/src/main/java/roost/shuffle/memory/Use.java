package roost.shuffle.memory;

/** What memory is leased for, by priority: no use takes the reserve of one before it. */
public enum Use {
  /** Maps' output at its source. Other workers' homes say when it may go, so it borrows nothing. */
  BATCHES(1 / 4.0, 1 / 4.0),

  /** What homes have pulled. It borrows all that is idle, since writing a run gives it back. */
  ARRIVALS(3 / 32.0),

  /** So that a small job's reducers needn't wait for a large one's. */
  SMALL_MERGES(1 / 32.0),

  /** Reducers' merges, which last as long as the reducers like. */
  MERGES(0),

  /** Merges of runs into fewer. Reducers wait for these, so these must not wait for reducers. */
  COMPACTIONS(0),

  /** Any work that holds long records or batches whole. In a small pool it takes turns. */
  LONG_RECORDS(0),

  /** Segments that late homes read together. */
  PASSES(0, 1 / 8.0),

  /** Arrivals that are in a run by now, but that a reducer began to read before. */
  STILL_READ(0);

  final double reservedShare;
  final double mostShare;

  Use(double reservedShare) {
    this(reservedShare, Double.POSITIVE_INFINITY);
  }

  Use(double reservedShare, double mostShare) {
    this.reservedShare = reservedShare;
    this.mostShare = mostShare;
  }
}
