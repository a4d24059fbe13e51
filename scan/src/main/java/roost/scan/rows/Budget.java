package roost.scan.rows;

/**
 * How a task's heap is shared out, in bytes. Results depend on none of it. What the study holds is
 * shared by a machine's tasks, but must fit where there is only one.
 */
record Budget(long memory) {
  /** A part's buffers, in the runner and in the client. */
  static final int BYTES_PER_PART = 48 << 10;

  /** For the covariates. */
  long design() {
    return memory / 4;
  }

  /** For the phenotypes' values. If they need more, they go to a file. */
  long panels() {
    return memory / 4;
  }

  /** For the one panel that a reducer has fetched from that file. */
  long panel() {
    return memory / 8;
  }

  /** For the sums of sample lists. */
  long listSums() {
    return memory / 8;
  }

  /** For the genotypes of the variants that wait to be tested. */
  long block() {
    return memory / 8;
  }

  /** For a block's sums against one panel, and again for null models that were fitted anew. */
  long sums() {
    return memory / 32;
  }

  long parts() {
    return memory / 2;
  }
}
