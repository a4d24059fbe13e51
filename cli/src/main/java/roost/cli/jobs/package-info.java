/** Commands that start and follow jobs. */
@NullMarked
package roost.cli.jobs;

import org.jspecify.annotations.NullMarked;
