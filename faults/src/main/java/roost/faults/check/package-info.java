/** Checks a record against the promises in docs/guarantees.md. */
@NullMarked
package roost.faults.check;

import org.jspecify.annotations.NullMarked;
