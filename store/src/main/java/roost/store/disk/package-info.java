/** Block files, buffers and pacing, as the rest of the store uses them. */
@NullMarked
package roost.store.disk;

import org.jspecify.annotations.NullMarked;
