package roost.scan.rows;

/**
 * How a task's heap is shared out, in bytes. Results depend on none of it. What the study holds is
 * shared by a machine's tasks, but must fit where there is only one.
 */
record Budget(long memory) {
  /** For the covariates. */
  long design() {
    return memory / 4;
  }

  /** For the phenotypes. Panels and the sums of sample lists share what their rows leave. */
  long phenotypes() {
    return memory * 3 / 8;
  }

  /** For the one panel that a reducer has fetched from a file. */
  long panel() {
    return memory / 8;
  }

  /** For the genotypes of the variants that wait to be tested. */
  long block() {
    return memory / 8;
  }

  /** For their sums against one panel. */
  long sums() {
    return memory / 16;
  }

  /** For null models that were fitted anew. */
  long fits() {
    return memory / 64;
  }
}
