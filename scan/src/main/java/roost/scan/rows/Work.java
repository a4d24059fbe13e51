package roost.scan.rows;

/**
 * What a scan's buffers may take for now, in bytes. Results depend on none of it.
 *
 * @param unit a slot's heap, or less if the heap is short. The shares are of this
 * @param cores how many may work at once
 */
record Work(long unit, int cores) {
  /** A reducer's shares together take this part of a unit. Its rows and genotypes peak apart. */
  static final double OF_A_TASK = 1.0 / 6;

  /** A core's do. Its {@link #exactRows} mostly lie in the room that it has for a whole fit. */
  static final double OF_A_CORE = 1.0 / 3;

  /** For the one panel that a core has fetched from a file. */
  long panel() {
    return unit / 8;
  }

  /** For the case/control rows that one core fits together. */
  long exactRows() {
    return unit / 6;
  }

  /** For the genotypes of the variants that wait to be tested. */
  long block() {
    return unit / 8;
  }

  /** For a pass's sums against one panel. Its spans' and its lists' may each take as much. */
  long sums() {
    return Math.max(1, unit / 16);
  }

  /** For the cells in which a pass's carriers gather. */
  long cells() {
    return unit / 64;
  }

  /** For the rows that wait for their block's end. */
  long rows() {
    return unit / 12;
  }
}
