/**
 * Keeps covariates that a scan has added to its model's from giving false hits. See
 * journal/added-covariates.md.
 */
@NullMarked
package roost.scan.added;

import org.jspecify.annotations.NullMarked;
