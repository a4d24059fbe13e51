/** Commands for made-up cohorts: generating one, checking its scan, and the demo. */
@NullMarked
package roost.cli.cohorts;

import org.jspecify.annotations.NullMarked;
