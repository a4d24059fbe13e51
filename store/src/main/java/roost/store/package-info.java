/** The block store of a worker: pipeline, repair, scrubbing and rack cache. */
@NullMarked
package roost.store;

import org.jspecify.annotations.NullMarked;
