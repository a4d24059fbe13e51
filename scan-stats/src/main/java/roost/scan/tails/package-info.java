/**
 * The P of a linear row whose residuals are not normal, or differ in spread between samples.
 *
 * <p>A row's P is the chance that its score Σg̃r is as far from 0 when each r is drawn anew from a
 * pool. That is worked out twice, and the larger stands: with the phenotype's {@link
 * roost.scan.tails.Strata} of like variance as the pools, and with the groups in which the row's
 * own carriers gather. See journal/skewed-phenotypes.md and journal/pools-by-genotype.md.
 */
@NullMarked
package roost.scan.tails;

import org.jspecify.annotations.NullMarked;
