/** The shuffle, which owns a record from {@code emit} to the reducer. See docs/shuffle.md. */
@NullMarked
package roost.shuffle;

import org.jspecify.annotations.NullMarked;
