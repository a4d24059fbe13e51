/** What the tests of several modules share. */
@NullMarked
package roost.testing;

import org.jspecify.annotations.NullMarked;
