/** Streams verified frames to readers. */
@NullMarked
package roost.store.read;

import org.jspecify.annotations.NullMarked;
