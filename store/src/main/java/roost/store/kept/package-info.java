/** Keeps what input formats decoded from this worker's blocks, for later jobs to reuse. */
@NullMarked
package roost.store.kept;

import org.jspecify.annotations.NullMarked;
