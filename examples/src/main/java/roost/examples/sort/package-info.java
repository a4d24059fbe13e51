/** A total-order sort of 100-byte records, with a generator and a validator. */
@NullMarked
package roost.examples.sort;

import org.jspecify.annotations.NullMarked;
