/** Fetches from the nearest copy, and this worker's part of its rack's cache. */
@NullMarked
package roost.store.cache;

import org.jspecify.annotations.NullMarked;
