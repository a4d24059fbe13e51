/** The JVM that runs tasks: input, sort, merge and output. */
@NullMarked
package roost.runner;

import org.jspecify.annotations.NullMarked;
