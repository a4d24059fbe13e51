/** Turns the phenotype and covariate table into a model for each phenotype. */
@NullMarked
package roost.scan.table;

import org.jspecify.annotations.NullMarked;
