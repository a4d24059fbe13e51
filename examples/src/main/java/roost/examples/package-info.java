/** Example jobs. */
@NullMarked
package roost.examples;

import org.jspecify.annotations.NullMarked;
