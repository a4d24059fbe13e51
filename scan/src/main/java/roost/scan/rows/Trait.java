package roost.scan.rows;

/**
 * A phenotype in the study.
 *
 * @param index its place in the table's list
 * @param usable its genotyped samples that have every covariate
 * @param rank the columns of its model without the genotype, if none is redundant
 * @param unit a residual of 1, on the phenotype's own scale
 */
record Trait(int index, String name, boolean linear, int usable, int rank, double unit) {}
