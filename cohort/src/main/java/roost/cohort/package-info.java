/** Made-up cohorts, and an independent check of a scan. */
@NullMarked
package roost.cohort;

import org.jspecify.annotations.NullMarked;
