/** The sums that add across batches, and the tests that are made from them. */
@NullMarked
package roost.scan.stats;

import org.jspecify.annotations.NullMarked;
